package dev.meander.geo;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2Point;

/** Positions and the distance between them. Every result is the same, bit for bit, on every machine. */
public final class Geo {
    public static final double EARTH_RADIUS_METERS = 6_371_008.8;
    /** The distance to the antipode. */
    public static final double MAX_DISTANCE_METERS = Math.PI * EARTH_RADIUS_METERS;

    private Geo() {}

    public static void checkPosition(double lat, double lon) {
        checkDegrees("latitude", lat, 90);
        checkDegrees("longitude", lon, 180);
    }

    public static void checkRadius(double meters) {
        if (!Double.isFinite(meters) || meters < 0) {
            throw new IllegalArgumentException("radius must be a finite number of metres, 0 or more, not " + meters);
        }
    }

    static void checkDegrees(String what, double degrees, int limit) {
        if (Double.isNaN(degrees) || Math.abs(degrees) > limit) {
            throw new IllegalArgumentException(
                    what + " must be from -" + limit + " to " + limit + " degrees, not " + degrees);
        }
    }

    /** The leaf cell of a position, in the form of {@link Key#cell}. */
    public static long cell(double lat, double lon) {
        return S2CellId.fromPoint(point(lat, lon)).id() >>> 1;
    }

    /** The great-circle distance. It alone decides what is inside a circle and what is nearer. */
    public static double distanceMeters(double lat1, double lon1, double lat2, double lon2) {
        return greatCircle(lat1, lat2, Degrees.cos(lat1) * Degrees.cos(lat2), lon2 - lon1);
    }

    static double greatCircle(double lat1, double lat2, double cosines, double lonApart) {
        double haversine = square(Degrees.sin((lat2 - lat1) / 2)) + cosines * square(Degrees.sin(lonApart / 2));
        if (haversine <= 0.5) {
            return arcMeters(haversine);
        }
        // The haversine flattens towards the antipode, where it is off by decimetres. So measure from there.
        return MAX_DISTANCE_METERS
                - arcMeters(square(Degrees.sin((lat2 + lat1) / 2)) + cosines * square(Degrees.cos(lonApart / 2)));
    }

    static double arcMeters(double haversine) {
        return 2 * EARTH_RADIUS_METERS * halfAngle(haversine);
    }

    /** Half of the angle that has this haversine, in radians. */
    public static double halfAngle(double haversine) {
        double sine = Math.sqrt(haversine);
        // Up to 127 km, four terms of the series are as exact as asin, and much cheaper.
        return haversine < 1e-4
                ? sine + sine * haversine * (1.0 / 6 + haversine * (3.0 / 40 + haversine * (15.0 / 336)))
                : StrictMath.asin(Math.min(1, sine));
    }

    /** No more than {@link #arcMeters}, and within a few parts in a billion of it. Up to 4,000 km it is far cheaper. */
    static double leastArcMeters(double haversine) {
        if (haversine > 0.1) {
            return arcMeters(haversine);
        }
        double h = haversine;
        double rest = 15.0 / 336 + h * (105.0 / 3456 + h * (945.0 / 42240 + h * (10395.0 / 599040)));
        return 2 * EARTH_RADIUS_METERS * Math.sqrt(h) * (1 + h * (1.0 / 6 + h * (3.0 / 40 + h * rest)));
    }

    static S2Point point(double lat, double lon) {
        double cos = Degrees.cos(lat);
        return new S2Point(cos * Degrees.cos(lon), cos * Degrees.sin(lon), Degrees.sin(lat));
    }

    static double square(double x) {
        return x * x;
    }
}
