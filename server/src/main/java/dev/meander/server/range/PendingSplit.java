package dev.meander.server.range;

import com.google.common.collect.Iterables;
import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.wire.RangeDescriptor;
import java.util.List;

/**
 * A replica that has logged a split and not applied it may be one of only two copies of the new ranges. A snapshot of
 * what is left of its range, or its removal from that, would delete their rows. So it applies the split first.
 */
final class PendingSplit {
    private PendingSplit() {}

    /**
     * Whether the replica must first apply a split, or wait for the map to show whether it has to. Marks the split as
     * committed if the map proves that: the ids of its parts are random, and appear in no other entry.
     *
     * @param own the replica's descriptor, as of {@code applied}
     * @param newer a later descriptor of its first key
     */
    static boolean comesFirst(Raft raft, long applied, RangeDescriptor own, RangeDescriptor newer, ClusterMap map) {
        Key end = Wire.span(newer).end();
        if (!end.isBefore(Wire.span(own).end())) {
            return false;
        }
        boolean logged = false;
        for (long index = applied + 1; index <= raft.lastIndex(); index++) {
            List<RangeDescriptor> parts =
                    Commands.of(raft.entry(index)).getSplit().getPartsList();
            logged |= !parts.isEmpty();
            if (!parts.isEmpty()
                    && (index <= raft.commit() || Iterables.any(Iterables.skip(parts, 1), part -> exists(part, map)))) {
                raft.learnCommit(index);
                return true;
            }
        }
        ClusterMap.Route next = map.route(end);
        return logged && (next == null || next.range().getGeneration() <= own.getGeneration());
    }

    private static boolean exists(RangeDescriptor part, ClusterMap map) {
        ClusterMap.Route route = map.route(Wire.span(part).start());
        return route != null && route.range().getId() == part.getId();
    }
}
