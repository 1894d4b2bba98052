package dev.meander.client.internal.routing;

/**
 * Limits the reads that one thread has at the servers, so that a backlog waits in the client, where it costs nothing and
 * is cheap to refuse. A read counts until it is answered, but for two periods at most: one that takes longer is held up by
 * a stalled server, a disk or a long way, and must not keep others from starting.
 */
final class ReadWindow {
    /** Enough to keep a thread busy over a round trip of 20 ms. */
    private static final int SIZE = 1024;

    private static final long PERIOD_NANOS = 50_000_000;

    private long period = Long.MIN_VALUE;
    private int sentInPeriod;
    private int sentInLastPeriod;

    boolean hasRoom(long nowNanos) {
        advance(nowNanos);
        return sentInPeriod + sentInLastPeriod < SIZE;
    }

    void sent(long nowNanos) {
        advance(nowNanos);
        sentInPeriod++;
    }

    void answered(long sentNanos) {
        long age = period - Math.floorDiv(sentNanos, PERIOD_NANOS);
        if (age == 0) {
            sentInPeriod--;
        } else if (age == 1) {
            sentInLastPeriod--;
        }
    }

    private void advance(long nowNanos) {
        long current = Math.floorDiv(nowNanos, PERIOD_NANOS);
        if (current != period) {
            sentInLastPeriod = current == period + 1 ? sentInPeriod : 0;
            sentInPeriod = 0;
            period = current;
        }
    }
}
