package dev.meander.server.base;

import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.Loop;

/**
 * Finds out that this machine has stood still with its clocks, which they cannot show. The causal clock does, at the
 * first message from a server that has run on: it then gains on the monotonic one by more than any drift. For the loop only.
 */
public final class Pauses {
    /** Pauses that add up to less are passed over. */
    private static final long LEAST_NANOS = 1_000_000_000;

    private final Loop loop;
    private final CausalClock causal;
    private long lookedNanos;
    private long lookedCausalNanos;
    private long missedNanos;
    private long foundNanos = Long.MIN_VALUE;

    Pauses(Loop loop, CausalClock causal) {
        this.loop = loop;
        this.causal = causal;
        this.lookedNanos = loop.nanos();
        this.lookedCausalNanos = causal.mostAt(lookedNanos);
    }

    /** Whether one may have come after this instant of the monotonic clock, which then does not tell the time since. */
    public boolean anySince(long nanos) {
        long now = loop.nanos();
        long causalNow = causal.mostAt(now);
        missedNanos =
                Math.max(0, missedNanos + causalNow - lookedCausalNanos - (long) ((now - lookedNanos) * Clocks.DRIFT));
        lookedNanos = now;
        lookedCausalNanos = causalNow;
        if (missedNanos > LEAST_NANOS) {
            missedNanos = 0;
            foundNanos = now;
        }
        return nanos <= foundNanos;
    }
}
