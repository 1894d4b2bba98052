package dev.meander.client.internal.routing;

import dev.meander.protocol.ClusterMap.Route;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link Window} for each range whose reads are being refused by servers that have time for others. */
public final class Crowds {
    /** A pause of the servers refuses every read for a moment, and says nothing of what they can do. */
    private static final long PATIENCE_NANOS = 500_000_000;

    private static final long FORGET_NANOS = 200_000_000;

    private static final class Crowd {
        final Window window;
        final long sinceNanos;
        long refusedNanos;

        Crowd(Window window, long sinceNanos) {
            this.window = window;
            this.sinceNanos = sinceNanos;
        }
    }

    private final Map<Long, Crowd> byRange = new HashMap<>();
    private long sweptNanos;

    /** The range's window, if it has one now. */
    public @Nullable Window window(Route route, long now) {
        Crowd crowd = current(route, now);
        return crowd == null ? null : crowd.window;
    }

    /** Whatever the pace, one read goes before the crowd is forgotten. */
    public boolean hasRoom(Route route, long now) {
        Crowd crowd = current(route, now);
        return crowd == null
                || crowd.window.hasRoom(now)
                || (now - crowd.refusedNanos > FORGET_NANOS / 2 && crowd.window.inFlight(now) == 0);
    }

    boolean hasLasted(Route route, long now) {
        Crowd crowd = current(route, now);
        return crowd != null && now - crowd.sinceNanos >= PATIENCE_NANOS;
    }

    /** This server has refused a read of the range. Returns whether that is news. */
    public boolean refused(Route route, Peer peer, long sentNanos, long now) {
        Crowd crowd = current(route, now);
        boolean news = crowd == null;
        if (crowd == null) {
            int first = (int) peer.reads.inFlight(now) + 1;
            crowd = new Crowd(new Window(first, Peer.MOST_READS, Peer.READ_PERIOD_NANOS), now);
            byRange.put(route.range().getId(), crowd);
        } else if (sentNanos >= crowd.sinceNanos) {
            crowd.window.refused(1, sentNanos, now);
        }
        crowd.refusedNanos = now;
        return news;
    }

    private @Nullable Crowd current(Route route, long now) {
        if (byRange.isEmpty()) {
            return null;
        }
        if (now - sweptNanos > FORGET_NANOS / 8) {
            sweptNanos = now;
            byRange.values().removeIf(crowd -> now - crowd.refusedNanos > FORGET_NANOS);
        }
        return byRange.get(route.range().getId());
    }
}
