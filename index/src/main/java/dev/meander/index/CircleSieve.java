package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.geo.Degrees;
import dev.meander.geo.Geo;

/**
 * Two ellipses in latitude and longitude, one wholly inside the circle and one around it. For a circle of 1 km they
 * are about 15 cm apart. They judge boxes, and a {@link Ruler} judges rows.
 *
 * <p>With y and x the differences in latitude and longitude, the squared chord is {@code 4 sin²(y/2) + k 4 sin²(x/2)},
 * where k is the product of the two latitudes' cosines. The ellipses take the largest and smallest k in the circle,
 * and bound each sine by its angle.
 */
final class CircleSieve extends Sieve {
    /** In degrees: covers the rounding of a difference of longitudes. */
    private static final double SLACK = 1e-9;
    /** Covers the rounding of the distance, which is worst at the antipode. */
    private static final double RELATIVE_SLACK = 1e-6;

    private final Ruler ruler;
    private final double lat;
    private final double lon;
    // An ellipse is y² + weight * x² <= limit, in degrees.
    private final double innerWeight;
    private final double innerLimit;
    private final double outerWeight;
    private final double outerLimit;

    CircleSieve(Circle circle, Kernels kernels) {
        ruler = new Ruler(circle, kernels);
        lat = circle.lat();
        lon = circle.lon();
        double radians = Math.min(Math.PI, circle.radiusMeters() / Geo.EARTH_RADIUS_METERS);
        double degrees = Math.toDegrees(radians);
        double cos = Degrees.cos(lat);
        double chord = Math.toDegrees(2 * Degrees.sin(degrees / 2));
        double inner = chord * (1 - RELATIVE_SLACK) - SLACK;
        double outer = degrees * (1 + RELATIVE_SLACK) + SLACK;
        boolean everything = circle.radiusMeters() >= Geo.MAX_DISTANCE_METERS;
        innerWeight = cos * Degrees.cos(Math.max(0, Math.abs(lat) - degrees));
        innerLimit = everything ? Double.MAX_VALUE : inner > 0 ? inner * inner : -1;
        outerLimit = outer * outer;
        if (Math.abs(lat) + degrees < 90 - 1e-6) {
            double widest = Math.PI / 2 * Math.min(1, radians / cos);
            outerWeight = cos * Degrees.cos(Math.abs(lat) + degrees) * (1 - widest * widest / 12);
        } else {
            outerWeight = 0;
        }
    }

    @Override
    boolean misses(double[] boxes, int slot) {
        double y = positive(latToMiddle(boxes, slot) - halfHeight(boxes, slot));
        double x = positive(lonToMiddle(boxes, slot) - halfWidth(boxes, slot));
        return y * y + outerWeight * x * x > outerLimit;
    }

    @Override
    boolean holds(double[] boxes, int slot) {
        double y = latToMiddle(boxes, slot) + halfHeight(boxes, slot);
        double x = lonToMiddle(boxes, slot) + halfWidth(boxes, slot);
        return y * y + innerWeight * x * x <= innerLimit;
    }

    @Override
    long select(Branch branch, int slot, long candidates) {
        return ruler.inside(branch, slot, candidates);
    }

    private double latToMiddle(double[] boxes, int slot) {
        return Math.abs((Boxes.south(boxes, slot) + Boxes.north(boxes, slot)) / 2 - lat);
    }

    private double lonToMiddle(double[] boxes, int slot) {
        return Degrees.apart((Boxes.west(boxes, slot) + Boxes.east(boxes, slot)) / 2, lon);
    }

    private static double halfHeight(double[] boxes, int slot) {
        return (Boxes.north(boxes, slot) - Boxes.south(boxes, slot)) / 2;
    }

    private static double halfWidth(double[] boxes, int slot) {
        return (Boxes.east(boxes, slot) - Boxes.west(boxes, slot)) / 2;
    }

    private static double positive(double x) {
        return (x + Math.abs(x)) / 2;
    }
}
