package dev.meander.protocol;

import java.util.Arrays;

/**
 * Bounds another process's monotonic clock from below, by the readings that its messages have carried. A reading was
 * taken before its message arrived, and from then on that clock, unless it was stopped, has advanced at least as far as
 * the local one, less the drift. A pause of this machine only lowers the bound. So whatever that clock reads later,
 * less the bound for some local moment, is at least the time that has really passed since that moment.
 *
 * <p>Not thread-safe: it belongs to the thread that receives the messages.
 */
public final class RemoteClock {
    public static final long UNKNOWN = Long.MIN_VALUE / 2;

    /** A reading is used for this long. One from before a pause of the other machine would hide a later one of this. */
    public static final long MEMORY_NANOS = 8_000_000_000L;

    private static final int KEPT = 16;
    private static final long SPACING_NANOS = MEMORY_NANOS / KEPT;

    /** By the local clock. The first {@link #KEPT} are a ring of spaced readings, and the last is the latest. */
    private final long[] arrivals = new long[KEPT + 1];

    /** Each reading, less the {@link #least} of its arrival. */
    private final long[] offsets = new long[KEPT + 1];

    private int newest;

    public RemoteClock() {
        Arrays.fill(arrivals, UNKNOWN);
    }

    /** A message that carried this reading has arrived at {@code nowNanos}. */
    public void observe(long remoteNanos, long nowNanos) {
        arrivals[KEPT] = nowNanos;
        offsets[KEPT] = remoteNanos - least(nowNanos);
        if (nowNanos - arrivals[newest] >= SPACING_NANOS) {
            newest = (newest + 1) % KEPT;
            arrivals[newest] = nowNanos;
            offsets[newest] = offsets[KEPT];
        }
    }

    /** The least that the other clock read when the local one read {@code localNanos}, or {@link #UNKNOWN}. */
    public long leastAt(long localNanos) {
        long offset = UNKNOWN;
        for (int i = 0; i <= KEPT; i++) {
            // Strictly before: a whole pause fits between two equal readings.
            if (arrivals[i] < localNanos && localNanos - arrivals[i] <= MEMORY_NANOS) {
                offset = Math.max(offset, offsets[i]);
            }
        }
        return offset == UNKNOWN ? UNKNOWN : offset + least(localNanos);
    }

    /** When the latest reading arrived, or {@link #UNKNOWN}. */
    public long observedNanos() {
        return arrivals[KEPT];
    }

    /** The least that a running clock advances while another advances so far. */
    private static long least(long nanos) {
        return (long) (nanos / Clocks.DRIFT);
    }
}
