package dev.meander.client.internal.routing;

import dev.meander.protocol.Clocks;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * Says what the servers' version clock showed at an earlier time of this process, or a little less. It goes by the replies that came
 * nearest to that time, since the two clocks may drift apart. The servers' clock also leaps, when one with a fast wall clock starts,
 * and seems to when this machine has stood still. A time from before a leap must not be read by the clock after it.
 */
public final class PastClock {
    /** Less may be a reply that was read late. */
    private static final long LEAP_MICROS = 1_000_000;

    /** No drift is allowed for over a failover's time, or the writes that have waited for it together would refuse each other. */
    private static final long BRIEF_NANOS = 2_000_000_000;

    private static final long SAMPLE_NANOS = 500_000_000;
    private static final int MAX_SAMPLES = 256;

    /** The furthest that the replies of a moment have shown the servers' clock to be ahead. */
    private static final class Sample {
        final long nanos;
        final boolean leapt;
        long aheadMicros;

        Sample(long nanos, boolean leapt, long aheadMicros) {
            this.nanos = nanos;
            this.leapt = leapt;
            this.aheadMicros = aheadMicros;
        }

        long leastAheadAt(long other) {
            return aheadMicros
                    - (long) ((Clocks.DRIFT - 1) * Math.max(0, Math.abs(other - nanos) - BRIEF_NANOS) / 1000);
        }
    }

    /** Newest first. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void heard(long aheadMicros, long nowNanos) {
        Sample last = samples.peekFirst();
        boolean leapt = last != null && aheadMicros > last.aheadMicros + LEAP_MICROS;
        if (last != null && !leapt && nowNanos - last.nanos < SAMPLE_NANOS) {
            last.aheadMicros = Math.max(last.aheadMicros, aheadMicros);
            return;
        }
        samples.addFirst(new Sample(nowNanos, leapt, aheadMicros));
        if (samples.size() > MAX_SAMPLES) {
            samples.removeLast();
        }
    }

    /** For a server that has replied. */
    public long at(long nanos, Peer server) {
        long aheadMicros = Long.MIN_VALUE;
        for (Iterator<Sample> older = samples.iterator(); older.hasNext(); ) {
            Sample sample = older.next();
            aheadMicros = Math.max(aheadMicros, sample.leastAheadAt(nanos));
            if (sample.nanos <= nanos) {
                break;
            }
            aheadMicros = sample.leapt && older.hasNext() ? Long.MIN_VALUE : aheadMicros;
        }
        return nanos / 1000 + Math.min(aheadMicros, server.clockAheadMicros);
    }
}
