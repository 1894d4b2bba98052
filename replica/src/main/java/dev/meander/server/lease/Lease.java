package dev.meander.server.lease;

import java.util.ArrayDeque;

/** A replica's right to answer: its grants, each good from when its index is applied until its end. */
final class Lease {
    private static final int MAX_WAITING = 16;

    private record Waiting(long index, long endNanos) {}

    /** Grants whose index has yet to be applied, oldest first. Dropping one only shortens the lease. */
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

    /** By this server's clock; 0 if it holds none. Query threads read it, so it rises only once the rows that it vouches for are there. */
    volatile long endNanos;

    void granted(long index, long endNanos) {
        if (waiting.size() == MAX_WAITING) {
            waiting.poll();
        }
        waiting.add(new Waiting(index, endNanos));
    }

    void applied(long index) {
        while (!waiting.isEmpty() && waiting.element().index <= index) {
            long granted = waiting.remove().endNanos;
            if (granted > endNanos) {
                endNanos = granted;
            }
        }
    }

    void giveUp() {
        waiting.clear();
        endNanos = 0;
    }
}
