package dev.meander.client.internal.routing;

import dev.meander.protocol.Clocks;

/**
 * Says what the servers' version clock showed at an earlier time of this process, or less. That clock leaps when a server with a fast
 * wall clock starts, and seems to when this machine has stood still. A time from before a leap must not be read by the clock after it.
 */
public final class PastClock {
    /** Less may be a reply that was read late. */
    private static final long LEAP_MICROS = 1_000_000;

    /** No drift is allowed for over a failover's time, or the writes that have waited for it together would refuse each other. */
    private static final long BRIEF_NANOS = 2_000_000_000;

    private long heardNanos;
    private long highestAheadMicros = Long.MIN_VALUE;
    private long leapNanos = Long.MIN_VALUE;
    private long aheadBeforeLeapMicros;

    void heard(long aheadMicros, long nowNanos) {
        if (highestAheadMicros != Long.MIN_VALUE && aheadMicros > highestAheadMicros + LEAP_MICROS) {
            leapNanos = nowNanos;
            aheadBeforeLeapMicros = highestAheadMicros;
        }
        heardNanos = nowNanos;
        highestAheadMicros = Math.max(highestAheadMicros, aheadMicros);
    }

    /** For a server that has replied. */
    public long at(long nanos, Peer server) {
        long aheadMicros =
                nanos < leapNanos ? Math.min(aheadBeforeLeapMicros, server.clockAheadMicros) : server.clockAheadMicros;
        long driftNanos = (long) ((Clocks.DRIFT - 1) * Math.max(0, heardNanos - nanos - BRIEF_NANOS));
        return (nanos - driftNanos) / 1000 + aheadMicros;
    }
}
