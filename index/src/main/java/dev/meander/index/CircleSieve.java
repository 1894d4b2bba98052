package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.geo.Degrees;
import dev.meander.geo.Geo;
import dev.meander.protocol.Packs;

/**
 * Two ellipses in latitude and longitude, one wholly inside the circle and one around it. For a circle of 1 km they
 * are about 15 cm apart.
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

    private final Circle circle;
    private final double lat;
    private final double lon;
    // An ellipse is y² + weight * x² <= limit, in degrees.
    private final double innerWeight;
    private final double innerLimit;
    private final double outerWeight;
    private final double outerLimit;
    /** For rows, the limit below which an ellipse of the outer one's shape is inside the inner one. */
    private final long innerBits;

    private final long outerBits;
    /** Whether the outer ellipse may cross the antimeridian. If not, the long way round only overstates a miss. */
    private final boolean wraps;

    CircleSieve(Circle circle) {
        this.circle = circle;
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
        double rowLimit = innerLimit * (outerWeight < innerWeight ? outerWeight / innerWeight : 1);
        innerBits = Double.doubleToRawLongBits(Math.clamp(rowLimit, 0, outerLimit));
        outerBits = Double.doubleToRawLongBits(outerLimit);
        double toAntimeridian = 180 - Math.abs(lon);
        wraps = outerWeight * toAntimeridian * toAntimeridian <= 2 * outerLimit;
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
        Block block = (Block) branch.children[slot];
        byte[] data = block.data;
        Packs.Field lats = block.lats();
        Packs.Field lons = block.lons();
        int step = block.headerBytes();
        int header = block.headerAt(block.size);
        // Each read of the array would have the compiler read these fields again.
        double centreLat = lat;
        double centreLon = lon;
        double weight = outerWeight;
        long inner = innerBits;
        long band = outerBits - inner;
        boolean wrap = wraps;
        long inside = 0;
        long doubtful = 0;
        for (int row = block.size - 1; row >= 0; row--) {
            header -= step;
            double y = lats.degrees(data, header) - centreLat;
            double x = lons.degrees(data, header) - centreLon;
            x = wrap ? Degrees.apart(x, 0) : x;
            // Squares rise with their bits. A sign takes the place of a branch, which the rim would make unpredictable.
            long past = Double.doubleToRawLongBits(y * y + weight * x * x) - inner;
            inside = inside << 1 | past >>> 63;
            if (Long.compareUnsigned(past, band) <= 0) {
                doubtful |= 1L << row;
            }
        }
        return (candidates & inside) | (doubtful == 0 ? 0 : settle(block, candidates & doubtful, circle::contains));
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
