package dev.meander.server.base;

import dev.meander.protocol.Loop;
import org.jspecify.annotations.Nullable;

/**
 * What time it is, by the wall clocks of most servers. Only expiry depends on it. The control range's leader sends
 * bounds on the time, and between its messages they run on this server's monotonic clock, and slowly widen. No item
 * expires by this server's own wall clock. Any thread may read it.
 */
public final class WallClock {
    /** How far from the truth most servers' wall clocks may be. */
    private static final long TOLERANCE_MILLIS = 2000;

    /** How far the rates of two monotonic clocks may differ. */
    private static final double DRIFT = 1.05;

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

    public WallClock(Loop loop) {
        this.loop = loop;
    }

    /** Bounds that held at some instant between that one and now. The old ones stay while they are narrower. */
    public void learn(long earliest, long latest, long sinceNanos) {
        long now = loop.nanos();
        Bounds fresh = new Bounds(earliest, new Bounds(earliest, latest, sinceNanos).at(now).latest, now);
        Bounds old = bounds == null ? null : bounds.at(now);
        boolean contradicted = old != null && (fresh.latest < old.earliest || old.latest < fresh.earliest);
        if (old == null || contradicted || fresh.width() <= old.width()) {
            bounds = fresh;
        }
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
}
