package dev.meander.server.range.store;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Protos;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.storage.Changes;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Saves a mark for each removed replica, so that a peer that has been away cannot bring it back. Ranges that split and
 * merge again would leave marks without end. So once a range has been absorbed, its mark makes way for the descriptor of
 * its <em>absorber</em>. The map starts with those, and refuses the copy of any older range at their keys.
 */
final class RemovalMarks {
    private static final int CHECKS_PER_SWEEP = 32;

    private final ClusterMap map;
    private final ReplicaTable table;
    /** The id, span and generation of each marked range, in the order in which they are checked. */
    private final SequencedMap<Long, RangeDescriptor> marked = new LinkedHashMap<>();

    private final ClusterMap absorbers = new ClusterMap(0);
    private long savedPosition;

    RemovalMarks(ClusterMap map, ReplicaTable table, SavedState saved) {
        this.map = map;
        this.table = table;
        saved.marked().forEach(range -> marked.put(range.getId(), range));
        saved.servers().getRangesList().forEach(absorbers::learn);
    }

    /** Empty for the mark of a sealed replica, and for one of 0.4.0 or before. Those stay. */
    static Optional<RangeDescriptor> rangeIn(byte[] mark) {
        return mark.length == Long.BYTES
                ? Optional.empty()
                : Optional.of(
                        Protos.parse(RangeDescriptor.parser(), Arrays.copyOfRange(mark, Long.BYTES, mark.length)));
    }

    /** Earlier releases read only the replica's id, which comes first. */
    void add(Replica replica, Changes changes) {
        RangeDescriptor range = RangeDescriptor.newBuilder()
                .setId(replica.id())
                .setSpan(replica.descriptor().getSpan())
                .setGeneration(replica.descriptor().getGeneration())
                .build();
        marked.put(range.getId(), range);
        if (!absorbers.routes(replica.span()).isEmpty()) {
            // Or the next start would take this server for a member still.
            map.routes(replica.span()).forEach(absorbers::learn);
        }
        changes.putRecord(-range.getId(), Bytes.concat(Longs.toByteArray(replica.self()), range.toByteArray()));
    }

    /** Checks the next few marks. If it returns true, the {@link #absorbers} must be saved with these changes. */
    boolean sweep(Changes changes) {

        for (int left = Math.min(CHECKS_PER_SWEEP, marked.size()); left > 0; left--) {
            RangeDescriptor range = marked.pollFirstEntry().getValue();
            ClusterMap.Route route = map.route(Wire.span(range).start());
            if (route != null
                    && route.id() != range.getId()
                    && route.generation() > range.getGeneration()
                    && table.get(range.getId()) == null) {
                absorbers.learn(route);
                table.forgetRemoval(range.getId());
                changes.deleteRecord(-range.getId());
            } else {
                marked.put(range.getId(), range);
            }
        }
        boolean changed = savedPosition != absorbers.position();
        savedPosition = absorbers.position();
        return changed;
    }

    List<RangeHint> absorbers() {
        return absorbers.routes(Span.ALL).stream().map(ClusterMap.Route::peek).toList();
    }
}
