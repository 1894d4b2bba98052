package dev.meander.server.base;

/** Follows the median of some durations, a small step at a time, so that one slow peer or sync does not move it. */
public final class Median {
    private static final double STEP = 1.05;
    private static final double LEAST_NANOS = 10_000;

    private double nanos = 20 * LEAST_NANOS;

    public void add(long sampleNanos) {
        nanos = sampleNanos > nanos ? nanos * STEP : Math.max(LEAST_NANOS, nanos / STEP);
    }

    public long nanos() {
        return (long) nanos;
    }
}
