package dev.meander.server.drop;

import dev.meander.protocol.Loop;
import dev.meander.server.range.core.Leadership;
import dev.meander.wire.Drop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The places that overtaken callers keep for their new drops, so that nearer callers cannot overtake them for ever. While
 * a drop has its place, no later drop of the layer is reported as done. A place holds for one term of one leader.
 */
final class Reservations {
    /** For the new name to reach its caller and come back. */
    private static final long KEPT_NANOS = 1_000_000_000L;

    private static final int MOST = 1024;

    private record Place(Leadership leader, long untilNanos) {}

    private final Loop loop;
    private final Map<Drop, Place> places = new HashMap<>();

    Reservations(Loop loop) {
        this.loop = loop;
    }

    void reserve(Drop drop, Leadership leader) {
        places.values().removeIf(place -> place.untilNanos < loop.nanos());
        if (places.size() < MOST) {
            places.put(drop, new Place(leader, loop.nanos() + KEPT_NANOS));
        }
    }

    /** If the drop has its place, keeps that until {@link #release}, and returns true. */
    boolean take(Drop drop, Leadership leader) {
        boolean has = holds(places.get(drop), leader);
        if (has) {
            places.put(drop, new Place(leader, Long.MAX_VALUE));
        }
        return has;
    }

    /** Its first cut is logged, or will not be. */
    void release(Drop drop) {
        places.remove(drop);
    }

    boolean hasAny(String layer, long namedBy, Leadership leader) {
        return places.entrySet().stream()
                .anyMatch(place -> place.getKey().getLayer().equals(layer)
                        && place.getKey().getStamp() <= namedBy
                        && holds(place.getValue(), leader));
    }

    @SuppressWarnings("ReferenceEquality") // the very same term
    private boolean holds(@Nullable Place place, Leadership leader) {
        return place != null && place.leader == leader && loop.nanos() <= place.untilNanos;
    }
}
