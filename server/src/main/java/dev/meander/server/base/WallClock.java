package dev.meander.server.base;

import dev.meander.protocol.Loop;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What time it is, by the wall clocks of most servers. Only expiry depends on it. The control range's leader sends
 * bounds on the time, and between its messages they run on this server's monotonic clock, and slowly widen. No item
 * expires by this server's own wall clock. Any thread may read it, but {@link #isCurrent} is for the loop.
 */
public final class WallClock {
    /** How far from the truth most servers' wall clocks may be. */
    private static final long TOLERANCE_MILLIS = 2000;

    /** How far the rates of two monotonic clocks may differ. */
    private static final double DRIFT = 1.05;

    /** A pause that is shorter makes no expiry early, since that waits out the tolerance. */
    private static final long LEAP_MILLIS = TOLERANCE_MILLIS / 2;

    /** By then the control range has new readings from servers that were paused together with this one. */
    private static final long SURVEY_NANOS = 2_000_000_000L;

    /** The time was from {@code earliest} to {@code latest}, in milliseconds since 1970, at this instant of a monotonic clock. */
    public record Bounds(long earliest, long latest, long nanos) {
        /** What follows from them for a later instant. */
        public Bounds at(long laterNanos) {
            double millis = (laterNanos - nanos) / 1e6;
            return new Bounds(
                    earliest + (long) (millis / DRIFT), latest + (long) Math.ceil(millis * DRIFT), laterNanos);
        }

        long width() {
            return latest - earliest;
        }
    }

    private final Loop loop;
    private volatile @Nullable Bounds bounds;

    /** This server's wall clock less its monotonic one, at the last look. */
    private long offsetMillis;

    /** The wall clock has leapt ahead, so the monotonic one may have stood still. Bounds asked for from then on settle it. */
    private OptionalLong doubtedUntilNanos = OptionalLong.empty();

    public WallClock(Loop loop) {
        this.loop = loop;
        this.offsetMillis = offsetMillis();
    }

    /** Bounds that held at some instant between that one and now. The old ones stay while they are narrower. */
    public void learn(long earliest, long latest, long sinceNanos) {
        watchForLeap();
        if (doubtedUntilNanos.isPresent() && sinceNanos >= doubtedUntilNanos.getAsLong()) {
            doubtedUntilNanos = OptionalLong.empty();
        }
        long now = loop.nanos();
        Bounds fresh = new Bounds(earliest, new Bounds(earliest, latest, sinceNanos).at(now).latest, now);
        Bounds old = bounds == null ? null : bounds.at(now);
        boolean contradicted = old != null && (fresh.latest < old.earliest || old.latest < fresh.earliest);
        if (old == null || contradicted || fresh.width() <= old.width()) {
            bounds = fresh;
        }
    }

    /** Whether a new deadline may be counted from {@link #latestMillis}, which a pause of the machine leaves behind. */
    public boolean isCurrent() {
        watchForLeap();
        return bounds != null
                && (doubtedUntilNanos.isEmpty() || latestMillis() + LEAP_MILLIS >= loop.wallMicros() / 1000);
    }

    /** The time is no later than this, so a deadline counted from it is never early. 0 until the bounds are known. */
    public long latestMillis() {
        Bounds known = bounds;
        return known == null ? 0 : known.at(loop.nanos()).latest;
    }

    /** For telling readers how long an item has left. Until the bounds are known, this server's own clock has to do. */
    public long estimateMillis() {
        return bounds == null ? loop.wallMicros() / 1000 : latestMillis();
    }

    /**
     * Deadlines up to this have passed; 0 until the bounds are known. The clocks may have been behind when a deadline was set, and be ahead now. Waiting out one of the two leaves an expiry early by the tolerance at most.
     */
    public long expiredMillis() {
        Bounds known = bounds;
        return known == null ? 0 : Math.max(0, known.at(loop.nanos()).earliest - TOLERANCE_MILLIS);
    }

    private void watchForLeap() {
        long offset = offsetMillis();
        if (offset - offsetMillis > LEAP_MILLIS) {
            doubtedUntilNanos = OptionalLong.of(loop.nanos() + SURVEY_NANOS);
        }
        offsetMillis = offset;
    }

    private long offsetMillis() {
        return loop.wallMicros() / 1000 - loop.nanos() / 1_000_000;
    }
}
