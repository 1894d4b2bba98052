package dev.meander.client.routing;

/** Allows extra requests as a share of the ordinary ones, so that hedges and retries cannot feed an overload. */
public final class Budget {
    private final double share;
    private final double burst;
    private double tokens;

    Budget(double share, double burst) {
        this.share = share;
        this.burst = burst;
        this.tokens = burst;
    }

    public void earn() {
        tokens = Math.min(burst, tokens + share);
    }

    public boolean spend() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
