package dev.meander.server;

import dev.meander.wire.Warmth;
import java.util.function.BooleanSupplier;

/** Says how fit a restarted server is for reads. That only steers clients: see journal/cold-start.md. */
final class WarmUp {
    /** A range without a majority never catches up, and must not keep reads from the others. */
    private static final long MAX_CATCH_UP_NANOS = 10_000_000_000L;

    /** About what the compiler needs on two cores. */
    private static final long WARMING_NANOS = 20_000_000_000L;

    private final BooleanSupplier hasCaughtUp;
    private Warmth warmth;
    private long sinceNanos;

    WarmUp(boolean restarted, BooleanSupplier hasCaughtUp, long nowNanos) {
        this.warmth = restarted ? Warmth.LOADING : Warmth.WARM;
        this.hasCaughtUp = hasCaughtUp;
        this.sinceNanos = nowNanos;
    }

    Warmth tick(boolean loading, long nowNanos) {
        if (warmth == Warmth.LOADING && !loading) {
            warmth = Warmth.COLD;
            sinceNanos = nowNanos;
        } else if (warmth == Warmth.COLD
                && (nowNanos - sinceNanos > MAX_CATCH_UP_NANOS || hasCaughtUp.getAsBoolean())) {
            warmth = Warmth.WARMING;
            sinceNanos = nowNanos;
        } else if (warmth == Warmth.WARMING && nowNanos - sinceNanos > WARMING_NANOS) {
            warmth = Warmth.WARM;
        }
        return warmth;
    }
}
