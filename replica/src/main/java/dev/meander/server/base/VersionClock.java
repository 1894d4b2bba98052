package dev.meander.server.base;

import dev.meander.protocol.Loop;

/**
 * Microseconds that never run backwards and catch up with any later reading from another server. Versions come from
 * it so that those of different homes stay close, which keeps floor refusals rare. Safety does not rest on it.
 * A server saves it about once a second and resumes from there, so that clients' stamps are seldom ahead of it.
 *
 * <p>No client can move it. A write's stamp and its folded puts may take a version ahead of the clock, but only by
 * {@link #MAX_LEAD_MICROS}, and the clock catches up with a version only to within that much.
 */
public final class VersionClock {
    /** Less than the shortest retention, so a version that has been forgotten is behind the clock. */
    private static final long MAX_LEAD_MICROS = 800_000;

    private final Loop loop;

    /** Query threads read it. */
    private volatile long offset;

    public VersionClock(Loop loop) {
        this.loop = loop;
        this.offset = Math.max(1, loop.wallMicros()) - loop.nanos() / 1000;
    }

    public long now() {
        return at(loop.nanos());
    }

    /** For a caller that has just read the loop's clock. */
    public long at(long nowNanos) {
        return offset + nowNanos / 1000;
    }

    /** Half of the lead is left for folded puts. */
    public boolean admitsStamp(long stamp) {
        return admitsStamp(stamp, now());
    }

    /** Likewise, by a reading that has been logged. */
    public static boolean admitsStamp(long stamp, long reading) {
        return stamp <= reading + MAX_LEAD_MICROS / 2;
    }

    public boolean admitsVersion(long version) {
        return version <= now() + MAX_LEAD_MICROS;
    }

    /** For a version that may have been given out just now. */
    public void observeRecent(long version) {
        observe(version - MAX_LEAD_MICROS);
    }

    /** For another server's reading, or a version that has been forgotten. */
    public void observe(long micros) {
        long least = micros - loop.nanos() / 1000;
        if (least > offset) {
            offset = least;
        }
    }
}
