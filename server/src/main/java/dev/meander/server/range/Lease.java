package dev.meander.server.range;

import java.util.ArrayDeque;

/**
 * A replica's right to answer: grants, each good once its index is applied and until one term after it was asked for.
 */
final class Lease {
    private static final int MAX_WAITING = 16;

    private record Waiting(long index, long endNanos) {}

    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

    /** Query threads read it, so it rises only once the rows that it vouches for are there. */
    private volatile long endNanos;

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

    /** By this server's clock; 0 if it holds none. */
    long endNanos() {
        return endNanos;
    }

    long remainingNanos(long nowNanos) {
        return endNanos - nowNanos;
    }

    /** For the new part of a split: only what was usable before the split entry, never a grant that still waits. */
    void inherit(Lease parent) {
        endNanos = parent.endNanos;
    }
}
