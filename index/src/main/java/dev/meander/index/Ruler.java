package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.geo.Degrees;
import dev.meander.geo.Geo;

/**
 * Bounds distances from one centre, so that few need to be measured exactly. A <em>score</em> is a bound in metres, as the
 * bits of a float, which compare as the distances do.
 *
 * <p>For the rows of a block, it takes the ground there to be a plane, and bounds what that and the rounding of the points
 * can be off by: about a centimetre for a block of 200 m. Where the plane would be off by half a percent, which is beyond
 * 600 km and close to the poles, it measures each row.
 */
final class Ruler {
    private static final double METERS_PER_DEGREE = Math.toRadians(Geo.EARTH_RADIUS_METERS);
    private static final double RADIANS_PER_DEGREE = Math.PI / 180;

    /** Covers the rounding of floats, and of the exact distance itself. */
    private static final double RELATIVE_SLACK = 5e-7;

    /** In metres: covers the rounding of a difference of coordinates. */
    private static final double SLACK = 5e-8;

    private static final double MOST_CURVATURE = 0.005;

    /** A nearest search measures the rows where the plane is worse than this, and so reads no wide ring of blocks. */
    private static final double FINE_CURVATURE = 1e-4;

    private final Circle circle;
    private final Kernels kernels;
    private final double lat;
    private final double lon;
    private final double cos;
    private final double sin;
    private final double tan;

    // Within a degree of the centre, the squared arc in degrees is y² + x² (xx - xxy y - xxyy y² - xxxx x²).
    private final double xx;
    private final double xxy;
    private final double xxyy;
    private final double xxxx;

    // Of the last block.
    private final Kernels.Plane plane = new Kernels.Plane();
    private double error;

    Ruler(Circle circle, Kernels kernels) {
        this.circle = circle;
        this.kernels = kernels;
        lat = circle.lat();
        lon = circle.lon();
        cos = Degrees.cos(lat);
        sin = Degrees.sin(lat);
        tan = sin / cos;
        xx = cos * cos;
        xxy = RADIANS_PER_DEGREE * cos * sin;
        xxyy = RADIANS_PER_DEGREE * RADIANS_PER_DEGREE / 3 * xx;
        xxxx = xxy * xxy * (1.0 / 12);
    }

    /** The least score that is no less than this distance, or -1 for a negative one. */
    static int score(double meters) {
        float rounded = (float) meters;
        return meters < 0 ? -1 : (Float.floatToRawIntBits(rounded) & Integer.MAX_VALUE) + (rounded < meters ? 1 : 0);
    }

    static double meters(int score) {
        return Float.intBitsToFloat(score);
    }

    /** Exactly those of the candidate rows of the branch's block that are in the circle. */
    long inside(Branch branch, int slot, long candidates) {
        Block block = (Block) branch.children[slot];
        if (!layPlane(block, branch.boxes, slot, MOST_CURVATURE)) {
            return Sieve.settle(block, candidates, circle::contains);
        }
        double inner = circle.radiusMeters() - error;
        double outer = Math.min(circle.radiusMeters(), Geo.MAX_DISTANCE_METERS) + error;
        long possible = candidates & kernels.within(block.data, block.size, plane, (float) (outer * outer));
        long sure = inner > 0 ? possible & kernels.within(block.data, block.size, plane, (float) (inner * inner)) : 0;
        return possible == sure ? sure : sure | Sieve.settle(block, possible ^ sure, circle::contains);
    }

    /**
     * Writes a score for each of the chosen rows of the branch's block that may be within reach, and returns the set of
     * those. No row is farther than its score, nor nearer by more than {@link #doubt}.
     */
    long scoreRows(Branch branch, int slot, long chosen, double reachMeters, int[] scores) {
        Block block = (Block) branch.children[slot];
        if (layPlane(block, branch.boxes, slot, FINE_CURVATURE)) {
            return chosen
                    & kernels.distances(
                            block.data, block.size, plane, (float) error, score(reachMeters + doubt()), scores);
        }
        long near = 0;
        double meters = 0;
        double farthest = 0;
        long repeats = chosen & chosen << 1 & block.repeats;
        for (long rest = chosen; rest != 0; rest &= rest - 1) {
            int row = Long.numberOfTrailingZeros(rest);
            meters = (repeats >>> row & 1) != 0 ? meters : circle.distanceMeters(block.lat(row), block.lon(row));
            if (meters <= reachMeters) {
                scores[row] = score(meters);
                farthest = Math.max(farthest, meters);
                near |= 1L << row;
            }
        }
        error = SLACK + RELATIVE_SLACK * farthest;
        return near;
    }

    /** In metres, for the last block. */
    double doubt() {
        return 2 * error;
    }

    /** Writes for each child a score that is no higher than the distance of any position in its box. */
    void scoreChildren(Branch branch, int[] scores) {
        double[] boxes = branch.boxes;
        for (int slot = 0; slot < branch.size; slot++) {
            double west = Boxes.west(boxes, slot) - lon;
            double east = Boxes.east(boxes, slot) - lon;
            double x = nearestToZero(west, east);
            // A meridian comes nearest a little towards the pole.
            double foot = xxy * x * x / 2;
            double y =
                    foot + nearestToZero(Boxes.south(boxes, slot) - lat - foot, Boxes.north(boxes, slot) - lat - foot);
            // A wider box may be nearer the other way round.
            double meters = y * y + x * x <= 1 && east - west < 180
                    ? Math.sqrt(y * y + x * x * (xx - xxy * y - (xxyy * (y * y) + xxxx * (x * x)))) * METERS_PER_DEGREE
                    : circle.minDistanceMeters(
                            Boxes.south(boxes, slot),
                            Boxes.west(boxes, slot),
                            Boxes.north(boxes, slot),
                            Boxes.east(boxes, slot));
            scores[slot] = Math.max(0, Float.floatToRawIntBits((float) (meters * (1 - RELATIVE_SLACK) - SLACK)));
        }
    }

    /**
     * Sets the plane and its error for a block with this box, unless the ground curves too much between it and the centre.
     *
     * <p>With y and x the differences in latitude and longitude, in radians, and m the larger, the arc is within m²/10 of
     * {@code sqrt(y² + (k x)²)}. There k is the root of the product of the two latitudes' cosines, which is within
     * {@code cos (y²/4 + (y tan)²/3)} of {@code cos - y sin / 2}. The plane takes that for the middle of the box.
     */
    private boolean layPlane(Block block, double[] boxes, int slot, double mostCurvature) {
        double middleLon = (Boxes.west(boxes, slot) + Boxes.east(boxes, slot)) / 2;
        double centreLon = lon + 360 * Math.rint((middleLon - lon) * (1.0 / 360));
        double halfHeight = (Boxes.north(boxes, slot) - Boxes.south(boxes, slot)) / 2;
        double middleY = Boxes.south(boxes, slot) + halfHeight - lat;
        double mostY = Math.abs(middleY) + halfHeight;
        double mostX = Math.abs(middleLon - centreLon) + (Boxes.east(boxes, slot) - middleLon);
        double curvature =
                (mostY * mostY * (1 + tan * tan) + mostX * mostX) * (RADIANS_PER_DEGREE * RADIANS_PER_DEGREE / 2);
        if (!(curvature <= mostCurvature)) {
            return false;
        }
        double eastward = METERS_PER_DEGREE * (cos - middleY * sin * (RADIANS_PER_DEGREE / 2));
        plane.y = (float) ((block.south - lat) * METERS_PER_DEGREE);
        plane.x = (float) ((block.west - centreLon) * eastward);
        plane.yStep = (float) (block.latStep * METERS_PER_DEGREE);
        plane.xStep = (float) (block.lonStep * eastward);
        error = METERS_PER_DEGREE
                        * ((mostY + mostX * cos) * (curvature + RELATIVE_SLACK)
                                + mostX * halfHeight * Math.abs(sin) * (RADIANS_PER_DEGREE / 2))
                + (plane.yStep + plane.xStep) * (0.5 + Columns.GRID_STEPS * RELATIVE_SLACK)
                + SLACK;
        return true;
    }

    /** Without a branch, and without rounding. */
    private static double nearestToZero(double low, double high) {
        return ((low + Math.abs(low)) + (high - Math.abs(high))) / 2;
    }
}
