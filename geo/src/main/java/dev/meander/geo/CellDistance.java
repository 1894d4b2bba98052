package dev.meander.geo;

import com.google.common.geometry.R2Rect;
import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2Point;
import com.google.common.geometry.S2Projections;

/**
 * Metres from a point to a cell. {@link S2Cell#getDistance(S2Point)} will not do: it takes the root of a negative
 * number, and throws, for some points a quarter of the way round the globe from a whole edge.
 */
final class CellDistance {
    private CellDistance() {}

    /** 0 inside the cell. */
    static double toCell(S2Point point, S2Cell cell) {
        return cell.contains(point) ? 0 : toBorder(point, cell);
    }

    static double toBorder(S2Point point, S2Cell cell) {
        S2Point p = S2Projections.faceXyzToUvw(cell.face(), point);
        R2Rect bound = cell.getBoundUV();
        double u0 = bound.x().lo();
        double u1 = bound.x().hi();
        double v0 = bound.y().lo();
        double v1 = bound.y().hi();
        double sides = Math.min(
                squaredChord(p.getX(), p.getY(), p.getZ(), u0, v0, v1),
                squaredChord(p.getX(), p.getY(), p.getZ(), u1, v0, v1));
        double ends = Math.min(
                squaredChord(p.getY(), p.getX(), p.getZ(), v0, u0, u1),
                squaredChord(p.getY(), p.getX(), p.getZ(), v1, u0, u1));
        return Geo.arcMeters(Math.min(sides, ends) / 4);
    }

    /** From the point (a, b, w) to the edge that runs from (edge, low, 1) to (edge, high, 1). */
    private static double squaredChord(double a, double b, double w, double edge, double low, double high) {
        // Turn the axes so that the edge lies in a plane, from (length, low) to (length, high).
        double length = Math.sqrt(1 + edge * edge);
        double offPlane = (a - edge * w) / length;
        double along = (edge * a + w) / length;
        if (b * length > low * along && b * length < high * along) {
            double sag = 1 - Math.sqrt(along * along + b * b);
            return offPlane * offPlane + sag * sag;
        }
        return offPlane * offPlane + Math.min(inPlane(along, b, length, low), inPlane(along, b, length, high));
    }

    private static double inPlane(double x, double y, double towardsX, double towardsY) {
        double scale = 1 / Math.sqrt(towardsX * towardsX + towardsY * towardsY);
        double dx = x - towardsX * scale;
        double dy = y - towardsY * scale;
        return dx * dx + dy * dy;
    }
}
