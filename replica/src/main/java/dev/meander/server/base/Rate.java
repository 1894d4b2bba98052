package dev.meander.server.base;

/** An amount per second, smoothed over about a second, or over the time since it began if that is shorter. */
public final class Rate {
    private static final double SMOOTHING_NANOS = 1e9;
    /** Keeps the first few events from counting as a huge rate. */
    private static final double LEAST_WEIGHT = 0.2;

    private double sum;
    private double smoothed;
    private double weight;
    private long updatedNanos;

    public Rate(long nowNanos) {
        updatedNanos = nowNanos;
    }

    public void add(double amount) {
        sum += amount;
    }

    public void update(long nowNanos) {
        double elapsed = (double) (nowNanos - updatedNanos);
        if (elapsed > 0) {
            double share = elapsed / (elapsed + SMOOTHING_NANOS);
            smoothed += (sum * 1e9 / elapsed - smoothed) * share;
            smoothed = smoothed < 1e-3 ? 0 : smoothed;
            weight += (1 - weight) * share;
            sum = 0;
            updatedNanos = nowNanos;
        }
    }

    public double perSecond() {
        return smoothed / Math.max(LEAST_WEIGHT, weight);
    }

    /** Forgets the past. */
    public void restart(long nowNanos) {
        sum = 0;
        smoothed = 0;
        weight = 0;
        updatedNanos = nowNanos;
    }
}
