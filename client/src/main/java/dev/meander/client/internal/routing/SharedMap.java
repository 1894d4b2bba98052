package dev.meander.client.internal.routing;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.wire.MapRequest;
import dev.meander.wire.WireKey;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The one map of a client's threads, and how far they have read its source. Each thread's {@link MapFeed} reads on from there. */
public final class SharedMap {
    /**
     * The map has all that a source had at one position.
     *
     * @param source its index among the {@code sources}
     * @param next asks it for the rest
     * @param more the rest is known not to be empty
     * @param version its cluster version
     */
    record Cursor(List<String> sources, int source, MapRequest next, boolean more, int version) {}

    /** Its id: 0 until a thread has found it out, and then the same for good. No call is made before it is known. */
    public final AtomicLong cluster = new AtomicLong();

    /** Null until a source has answered. Changed under this object's lock, like {@link #told}. */
    volatile @Nullable Cursor cursor;

    /** All that the source has said, for as long as that may be behind the map: see {@link RestoreDetector}. */
    @Nullable
    ClusterMap told;

    private final Set<Key> missed = new ConcurrentSkipListSet<>();
    final ClusterMap map = new ClusterMap(0, this::missed);

    /** Whether some call waits for a route. */
    boolean hasMissed() {
        missed.removeIf(key -> map.route(key) != null);
        return !missed.isEmpty();
    }

    /** The keys that calls have found no route for since the last time, and that still have none. */
    List<WireKey> takeMissed() {
        List<WireKey> keys = hasMissed() ? missed.stream().map(Wire::of).toList() : List.of();
        missed.clear();
        return keys;
    }

    private void missed(Key key) {
        if (missed.size() < ClusterMap.MAX_WANTED_KEYS) {
            missed.add(key);
        }
    }
}
