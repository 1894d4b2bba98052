package dev.meander.server.cluster;

import dev.meander.placement.Traffic;

/** One range's traffic, seen two ways. Neither follows a burst, which is over before a move could help. */
final class TrafficHistory {
    private static final double RECENT_NANOS = 1.5 * Timing.SECOND;
    private static final double USUAL_NANOS = 60.0 * Timing.SECOND;
    private static final long PERIOD_NANOS = 1500 * Timing.MILLI;
    /** How far above its lowest report of the last few seconds a rate may be, and still count as lasting. */
    private static final double LEEWAY = 1.7;

    private static final Traffic UNKNOWN = new Traffic(1e12, 1e12);

    private Traffic recent = Traffic.NONE;
    private Traffic usual = Traffic.NONE;
    /** The lowest reports of this period and of the two before. A new range is taken at its word in the first. */
    private final Traffic[] lows = {UNKNOWN, UNKNOWN, UNKNOWN};

    private long reportNanos;
    private long periodNanos;

    TrafficHistory(long nowNanos) {
        reportNanos = nowNanos;
        periodNanos = nowNanos;
    }

    void record(Traffic fresh, long nowNanos) {
        double elapsed = (double) (nowNanos - reportNanos);
        reportNanos = nowNanos;
        recent = lows[1].equals(UNKNOWN) ? fresh : recent.towards(fresh, elapsed / (elapsed + RECENT_NANOS));
        usual = usual.towards(fresh, elapsed / (elapsed + USUAL_NANOS));
        if (nowNanos - periodNanos >= PERIOD_NANOS) {
            periodNanos = nowNanos;
            System.arraycopy(lows, 0, lows, 1, lows.length - 1);
            lows[0] = fresh;
        }
        if (!lows[1].equals(UNKNOWN)) {
            lows[0] = lows[0].min(fresh);
        }
    }

    Traffic lasting() {
        return recent.min(lows[0].min(lows[1]).min(lows[2]).times(LEEWAY));
    }

    Traffic usual() {
        return usual;
    }
}
