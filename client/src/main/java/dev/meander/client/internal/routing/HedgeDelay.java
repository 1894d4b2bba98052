package dev.meander.client.internal.routing;

import dev.meander.protocol.Loop;

/** A running estimate of the time within which all but a few small reads are answered, stalls aside. */
public final class HedgeDelay {
    private static final double LATE_SHARE = 0.02;
    private static final double SETTLED_STEP = 0.03;
    private static final double MIN_NANOS = 500_000;
    private static final double MAX_NANOS = 250_000_000;

    /** One stall makes hundreds of reads late together, and must not put off the hedges that get round it. */
    private static final double MAX_RISE_PER_ROUND = 1.2;

    private static final long MIN_ROUND_NANOS = 20_000_000;

    private final Loop loop;
    private double nanos = 10_000_000;
    private double ceilingNanos;
    private long roundEndNanos;
    private long samples;

    HedgeDelay(Loop loop) {
        this.loop = loop;
    }

    public long nanos() {
        return (long) nanos;
    }

    /** Steps up and down balance when {@link #LATE_SHARE} of reads are late. Early steps are longer. */
    public void observe(boolean late) {
        double step = Math.max(SETTLED_STEP, 100.0 / (200 + samples++));
        if (!late) {
            nanos = Math.max(MIN_NANOS, nanos * (1 - step * LATE_SHARE));
            return;
        }
        long now = loop.nanos();
        if (now >= roundEndNanos) {
            roundEndNanos = now + Math.max(MIN_ROUND_NANOS, nanos());
            ceilingNanos = Math.min(MAX_NANOS, nanos * Math.max(MAX_RISE_PER_ROUND, 1 + step));
        }
        nanos = Math.min(ceilingNanos, nanos * (1 + step * (1 - LATE_SHARE)));
    }
}
