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
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicas on one server, which never overlap. Query threads read it too, under the layout's lock. */
public final class ReplicaTable {
    private final Services services;
    private final Map<Long, Replica> byId = new HashMap<>();

    private final TreeMap<Key, Replica> byStart = new TreeMap<>();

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
        Map.Entry<Key, Replica> entry = byStart.floorEntry(key);
        return entry != null && entry.getValue().span().contains(key) ? entry.getValue() : null;
    }

    /** The first replica that ends after the key. */
    public @Nullable Replica ceiling(Key key) {
        Replica owner = owning(key);
        Map.Entry<Key, Replica> next = owner == null ? byStart.higherEntry(key) : null;
        return next == null ? owner : next.getValue();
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
        });
    }

    public void remove(Replica replica) {
        services.layout().write(() -> {
            byId.remove(replica.id());
            byStart.remove(replica.span().start());
        });
        removed.put(replica.id(), replica.self());
    }
}
