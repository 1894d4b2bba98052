package dev.meander.client.routing;

/** A running estimate of the time within which all but a few small reads are answered. */
public final class HedgeDelay {
    private static final double LATE_SHARE = 0.02;
    private static final double SETTLED_STEP = 0.03;
    private static final double MIN_NANOS = 500_000;
    private static final double MAX_NANOS = 250_000_000;

    private double nanos = 10_000_000;
    private long samples;

    public long nanos() {
        return (long) nanos;
    }

    /** Steps up and down balance when {@link #LATE_SHARE} of reads are late. Early steps are longer. */
    public void observe(boolean late) {
        double step = Math.max(SETTLED_STEP, 100.0 / (200 + samples++));
        nanos *= late ? 1 + step * (1 - LATE_SHARE) : 1 - step * LATE_SHARE;
        nanos = Math.max(MIN_NANOS, Math.min(MAX_NANOS, nanos));
    }
}
