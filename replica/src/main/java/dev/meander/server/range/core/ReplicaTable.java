package dev.meander.server.range.core;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeDescriptor;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicas on one server, which never overlap. Query threads read it too, under the layout's lock. */
public final class ReplicaTable {
    private final Services services;
    private final Map<Long, Replica> byId = new HashMap<>();

    private final TreeMap<Key, Replica> byStart = new TreeMap<>();

    /** A copy of {@link #byStart}, in which a search for a key misses the cache twice and not twice for each level. */
    private volatile Starts starts = new Starts(byStart);

    /** The last replica id of each range that has been removed from here, so that no late message revives it. */
    private final Map<Long, Long> removed;

    public ReplicaTable(Services services, Map<Long, Long> removed) {
        this.services = services;
        this.removed = removed;
    }

    public @Nullable Replica get(long range) {
        return byId.get(range);
    }

    /** In key order. A view. */
    public Collection<Replica> all() {
        return byStart.values();
    }

    public @Nullable Replica owning(Key key) {
        Replica first = ceiling(key);
        return first != null && first.span().contains(key) ? first : null;
    }

    /** The first replica that ends after the key. Without the layout's lock, it may be out of date. */
    public @Nullable Replica ceiling(Key key) {
        return starts.ceiling(key);
    }

    /** In key order. A view. */
    public Collection<Replica> overlapping(Span span) {
        Replica first = owning(span.start());
        return byStart.subMap(first == null ? span.start() : first.span().start(), span.end())
                .values();
    }

    /** The answer to a request for a key that no replica here owns. */
    public Failure notHere(Key key) {
        Failure.Builder failure = Wire.failure(Failure.Code.MISROUTED, "the range is not on this server").toBuilder();
        ClusterMap.Route route = services.map().route(key);
        return (route == null ? failure : failure.addHints(route.hint())).build();
    }

    public boolean wasRemoved(long range, long replica) {
        return replica <= removed.getOrDefault(range, 0L);
    }

    /** Only once something stands in for the mark: the very replica that was removed last, or the saved descriptor of an absorber. */
    public void forgetRemoval(long range) {
        removed.remove(range);
    }

    /** Whether the map shows that this replica has left its range, or that the range is no more. */
    public boolean isSuperseded(RangeDescriptor range, long replica) {
        ClusterMap.Route route = services.map().route(Wire.span(range).start());
        return route != null
                && route.generation() >= range.getGeneration()
                && (route.id() != range.getId() || !Wire.isMember(route.range(), replica));
    }

    public void add(Replica replica) {
        checkState(overlapping(replica.span()).isEmpty(), "range %s overlaps another replica", replica.id());
        services.layout().write(() -> {
            byId.put(replica.id(), replica);
            byStart.put(replica.span().start(), replica);
            starts = new Starts(byStart);
        });
    }

    public void remove(Replica replica) {
        services.layout().write(() -> {
            byId.remove(replica.id());
            byStart.remove(replica.span().start());
            starts = new Starts(byStart);
        });
        removed.put(replica.id(), replica.self());
    }

    private static final class Starts {
        private final long[] cells;
        private final long[] hashes;
        private final Replica[] replicas;

        Starts(SortedMap<Key, Replica> byStart) {
            cells = byStart.keySet().stream().mapToLong(Key::cell).toArray();
            hashes = byStart.keySet().stream().mapToLong(Key::hash).toArray();
            replicas = byStart.values().toArray(Replica[]::new);
        }

        @Nullable
        Replica ceiling(Key key) {
            int after = 0;
            for (int high = cells.length; after < high; ) {
                int middle = (after + high) >>> 1;
                if (cells[middle] < key.cell() || (cells[middle] == key.cell() && hashes[middle] <= key.hash())) {
                    after = middle + 1;
                } else {
                    high = middle;
                }
            }
            int at = after > 0 && key.isBefore(replicas[after - 1].span().end()) ? after - 1 : after;
            return at < replicas.length ? replicas[at] : null;
        }
    }
}
