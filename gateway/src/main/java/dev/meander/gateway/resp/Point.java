package dev.meander.gateway.resp;

import dev.meander.client.Item;
import dev.meander.geo.Geo;

/**
 * A position under Redis's geometry: its larger earth, and its grid of 2^26 steps each way. Items keep their exact
 * positions, and are snapped to that grid when read, so that distances agree with Redis's to the last digit.
 */
record Point(double lat, double lon) {
    static final double EARTH_RADIUS_METERS = 6_372_797.560856;
    static final double MAX_LAT = 85.05112878;
    /** Snapping moves a point by half a grid cell's diagonal at most, which is 0.33 m on the equator. */
    static final double SNAP_METERS = 0.35;

    private static final int STEP_BITS = 26;
    private static final double STEPS = 1 << STEP_BITS;
    private static final String BASE32 = "0123456789bcdefghjkmnpqrstuvwxyz";

    /** A latitude beyond the grid, which only another interface can write, stays as it is. */
    static Point snapped(double lat, double lon) {
        return new Point(Math.abs(lat) > MAX_LAT ? lat : snap(lat, MAX_LAT), snap(lon, 180));
    }

    static Point snapped(Item item) {
        return snapped(item.lat(), item.lon());
    }

    /** The score that Redis would store. */
    long score() {
        return interleave(step(Math.clamp(lat, -MAX_LAT, MAX_LAT), MAX_LAT), step(lon, 180));
    }

    /** Eleven characters, of which the last is always 0, as 52 bits fill only ten. */
    String geohash() {
        long bits = interleave(Math.min(step(lat, 90), (1 << STEP_BITS) - 1), step(lon, 180));
        StringBuilder hash = new StringBuilder();
        for (int shift = 2 * STEP_BITS - 5; shift >= 0; shift -= 5) {
            hash.append(BASE32.charAt((int) (bits >> shift & 31)));
        }
        return hash.append('0').toString();
    }

    double metersTo(Point other) {
        return metersTo(other, Math.cos(Math.toRadians(lat)));
    }

    /** Given the cosine of its own latitude. */
    double metersTo(Point other, double cos) {
        double across = Math.sin((Math.toRadians(other.lon) - Math.toRadians(lon)) / 2);
        if (across == 0) {
            return metersNorthOrSouthTo(other);
        }
        double from = Math.toRadians(lat);
        double to = Math.toRadians(other.lat);
        double along = Math.sin((to - from) / 2);
        double haversine = along * along + cos * Math.cos(to) * across * across;
        return 2 * EARTH_RADIUS_METERS * Geo.halfAngle(haversine);
    }

    double metersNorthOrSouthTo(Point other) {
        return EARTH_RADIUS_METERS * Math.abs(Math.toRadians(other.lat) - Math.toRadians(lat));
    }

    private static double snap(double degrees, double limit) {
        long step = step(degrees, limit);
        double low = -limit + step / STEPS * (2 * limit);
        double high = -limit + (step + 1) / STEPS * (2 * limit);
        return Math.min(limit, (low + high) / 2);
    }

    private static long step(double degrees, double limit) {
        return (long) ((degrees + limit) / (2 * limit) * STEPS);
    }

    private static long interleave(long lat, long lon) {
        return Long.expand(lat, 0x5555555555555555L) | Long.expand(lon, 0xAAAAAAAAAAAAAAAAL);
    }
}
