package dev.meander.server.base;

/** An amount per second, smoothed over about a second. */
public final class Rate {
    private static final double SMOOTHING_NANOS = 1e9;

    private double sum;
    private double perSecond;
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
            perSecond += (sum * 1e9 / elapsed - perSecond) * elapsed / (elapsed + SMOOTHING_NANOS);
            perSecond = perSecond < 1e-3 ? 0 : perSecond;
            sum = 0;
            updatedNanos = nowNanos;
        }
    }

    public double perSecond() {
        return perSecond;
    }

    public void set(double perSecond) {
        this.perSecond = perSecond;
    }
}
