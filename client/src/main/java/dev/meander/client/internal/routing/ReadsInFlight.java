package dev.meander.client.internal.routing;

/**
 * How many reads one thread may have in flight before they wait for each other, so that the next had better go to another thread.
 * Reads that are on a long way to different servers do not. Spreading those would only multiply the links, and the more idle a
 * link is, the more packets a call takes on it. See journal/packets-among-many-servers.md.
 */
public final class ReadsInFlight {
    /** Reads that share a thread and a server wait for each other at both ends, for some tens of microseconds each. */
    public static final double MIN_READS = 2;

    /** At one read in this time, a thread is about a third busy. */
    private static final double GAP_NANOS = 100_000;

    /** Each range is on three of them. */
    private static final double READS_PER_SERVER = MIN_READS / 3;

    private static final int SAMPLES = 64;

    private long sumNanos;
    private int samples;
    private volatile double harmless = MIN_READS;

    void observe(long roundTripNanos, int servers) {
        sumNanos += roundTripNanos;
        if (++samples == SAMPLES) {
            harmless = Math.max(MIN_READS, Math.min(sumNanos / GAP_NANOS / SAMPLES, READS_PER_SERVER * servers));
            sumNanos = 0;
            samples = 0;
        }
    }

    /** From any thread. */
    double harmlessReads() {
        return harmless;
    }
}
