package dev.meander.client.internal.routing;

/**
 * How many reads and pings may be in flight to a server that is loading. Such a server refuses no backlog, so its queue
 * would grow until every answer came too late. The window follows the delay. See journal/restarts.md.
 */
final class LoadingWindow {
    private static final int LEAST = 8;
    private static final long TIMELY_NANOS = 200_000_000;

    private int size = LEAST;

    boolean hasRoom(int inFlight) {
        return inFlight < size;
    }

    /** A window that is not used does not grow, since it would say nothing of the server. */
    void answered(long tookNanos, int inFlight) {
        if (tookNanos > TIMELY_NANOS) {
            size = Math.max(LEAST, size - 1);
        } else if (2 * inFlight >= size) {
            size++;
        }
    }

    void reset() {
        size = LEAST;
    }
}
