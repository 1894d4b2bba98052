package dev.meander.server.cluster;

/**
 * The recent share of the time in which this server stood still, by how late its ticks come. Callers cannot tell such a
 * server from a broken link, but it can.
 */
final class Stalls {
    /** From this share on, a server's stalls are taken for the reason why calls to it or from it go unanswered. */
    static final double NOTABLE = 0.1;

    /** A tick that is less late than this delays calls, but not until they time out. */
    private static final long LEAST_NANOS = 100 * Timing.MILLI;

    private static final double MEMORY_NANOS = 5 * Timing.SECOND;

    private final long tickNanos;
    private long lastNanos = -1;
    private double share;

    Stalls(long tickNanos) {
        this.tickNanos = tickNanos;
    }

    void tick(long nowNanos) {
        long elapsed = lastNanos < 0 ? 0 : nowNanos - lastNanos;
        lastNanos = nowNanos;
        double stalled = elapsed - tickNanos < LEAST_NANOS ? 0 : 1 - (double) tickNanos / elapsed;
        share += (stalled - share) * elapsed / (elapsed + MEMORY_NANOS);
    }

    double share() {
        return share;
    }
}
