package dev.meander.protocol;

/**
 * A token bucket that may be overdrawn, since a read's cost is known only afterwards, and a batch is taken whole. It saves up
 * one second's worth at most. Not thread-safe.
 */
public final class Allowance {
    private double perSecond;
    private double balance;
    private long nanos;

    public Allowance(double perSecond, long nowNanos) {
        this.perSecond = perSecond;
        this.balance = perSecond;
        this.nanos = nowNanos;
    }

    /** Below zero while it is overdrawn. */
    public double balance(long nowNanos) {
        if (nowNanos > nanos) {
            balance = Math.min(perSecond, balance + perSecond * (double) (nowNanos - nanos) / 1e9);
            nanos = nowNanos;
        }
        return balance;
    }

    public void spend(double amount, long nowNanos) {
        balance = balance(nowNanos) - amount;
    }

    /** Until its debt is paid, and at least 1; or 0 if it has none. */
    public int millisOwed(long nowNanos) {
        return balance(nowNanos) >= 0 ? 0 : (int) Math.ceil(-1000 * balance / perSecond);
    }

    void reset(double newPerSecond, double newBalance, long nowNanos) {
        perSecond = newPerSecond;
        balance = newBalance;
        nanos = nowNanos;
    }
}
