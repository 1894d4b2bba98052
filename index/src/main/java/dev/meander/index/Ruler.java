package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.geo.Degrees;
import dev.meander.geo.Geo;
import dev.meander.protocol.Packs;

/**
 * Estimates distances from one centre. An estimate is a <em>score</em>: the upper half of the bits of the squared
 * distance, so that scores compare as integers and rise by one for every two to five parts in ten million of the distance.
 *
 * <p>Within a degree of the centre, the squared arc is its Taylor series in the differences of latitude and longitude.
 * The terms left out come to less than half a step of the score, at any latitude. All else is measured exactly.
 */
final class Ruler {
    /** A position's score differs by at most this from that of its exact distance. */
    static final int ERROR = 2;

    private static final double METERS_PER_DEGREE = Math.toRadians(Geo.EARTH_RADIUS_METERS);

    /** Gives one score to all distances whose squares may underflow. */
    private static final double LEAST_SQUARE = 1e-200;

    private final Circle circle;
    private final double lat;
    private final double lon;

    // In degrees, the squared arc is y² + x² (xx - xxy y - xxyy y² - xxxx x²).
    private final double xx;
    private final double xxy;
    private final double xxyy;
    private final double xxxx;

    private final int[] scores = new int[Block.MAX_ROWS];

    Ruler(Circle circle) {
        this.circle = circle;
        lat = circle.lat();
        lon = circle.lon();
        double cos = Degrees.cos(lat);
        xx = cos * cos;
        xxy = Math.toRadians(cos * Degrees.sin(lat));
        xxyy = Math.toRadians(Math.toRadians(xx)) / 3;
        xxxx = xxy * xxy / 12;
    }

    /** No position within this distance has a higher score. */
    static int mostScore(double meters) {
        double degrees = meters / METERS_PER_DEGREE;
        return meters < 0 ? -1 : scoreOf(degrees * degrees) + ERROR;
    }

    static double meters(int score) {
        return Math.sqrt(Double.longBitsToDouble((long) score << Integer.SIZE)) * METERS_PER_DEGREE;
    }

    /** The scores of the chosen rows of the branch's block, by row. The next call overwrites them. */
    int[] scoreRows(Branch branch, int slot, long chosen) {
        Block block = (Block) branch.children[slot];
        if (isNear(branch.boxes, slot)) {
            estimateRows(block, chosen);
            return scores;
        }
        for (long rest = chosen; rest != 0; rest &= rest - 1) {
            int row = Long.numberOfTrailingZeros(rest);
            scores[row] = mostScore(circle.distanceMeters(block.lat(row), block.lon(row))) - ERROR;
        }
        return scores;
    }

    /** By slot, the score of the nearest position in each child's box, or less. The next call overwrites them. */
    int[] scoreChildren(Branch branch) {
        double[] boxes = branch.boxes;
        for (long far = estimateBoxes(boxes, branch.size); far != 0; far &= far - 1) {
            int slot = Long.numberOfTrailingZeros(far);
            double meters = circle.minDistanceMeters(
                    Boxes.south(boxes, slot),
                    Boxes.west(boxes, slot),
                    Boxes.north(boxes, slot),
                    Boxes.east(boxes, slot));
            scores[slot] = mostScore(Math.max(0, meters)) - ERROR;
        }
        return scores;
    }

    private boolean isNear(double[] boxes, int slot) {
        return lat - Boxes.south(boxes, slot) <= 1
                && Boxes.north(boxes, slot) - lat <= 1
                && lon - Boxes.west(boxes, slot) <= 1
                && Boxes.east(boxes, slot) - lon <= 1;
    }

    private void estimateRows(Block block, long chosen) {
        byte[] data = block.data;
        Packs.Field lats = block.lats();
        Packs.Field lons = block.lons();
        int headers = block.headerAt(0);
        int step = block.headerBytes();
        for (long rest = chosen; rest != 0; rest &= rest - 1) {
            int row = Long.numberOfTrailingZeros(rest);
            int header = headers + step * row;
            scores[row] = series(lats.degrees(data, header) - lat, lons.degrees(data, header) - lon);
        }
    }

    /** Returns the slots of those that are too far for an estimate. */
    private long estimateBoxes(double[] boxes, int count) {
        long far = 0;
        for (int slot = 0; slot < count; slot++) {
            double west = Boxes.west(boxes, slot) - lon;
            double east = Boxes.east(boxes, slot) - lon;
            double x = nearestToZero(west, east);
            // A meridian comes nearest a little towards the pole.
            double foot = xxy * x * x / 2;
            double y =
                    foot + nearestToZero(Boxes.south(boxes, slot) - lat - foot, Boxes.north(boxes, slot) - lat - foot);
            scores[slot] = series(y, x);
            // A wider box may be nearer the other way round.
            far |= y * y + x * x <= 1 && east - west < 180 ? 0 : 1L << slot;
        }
        return far;
    }

    private int series(double y, double x) {
        return scoreOf(y * y + x * x * (xx - xxy * y - (xxyy * (y * y) + xxxx * (x * x))));
    }

    private static int scoreOf(double squareDegrees) {
        return (int) (Double.doubleToRawLongBits(squareDegrees + LEAST_SQUARE) >>> Integer.SIZE);
    }

    /** Without a branch, and without rounding. */
    private static double nearestToZero(double low, double high) {
        return ((low + Math.abs(low)) + (high - Math.abs(high))) / 2;
    }
}
