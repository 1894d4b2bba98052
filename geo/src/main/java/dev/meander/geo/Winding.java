package dev.meander.geo;

import com.google.common.geometry.S2Loop;
import com.google.common.geometry.S2Point;
import java.util.List;

/**
 * How a ring runs round the side that a {@link Polygon} takes it for, for formats in which that matters. Each method takes a ring as it
 * was given, and throws {@link IllegalArgumentException} if its vertices are no positions or its edges are in doubt.
 */
public final class Winding {
    /** In steradians. A ring about this near to halving the globe may pass for either side. */
    private static final double SLACK = 1e-3;

    /** In steradians, 4 hectares. Rounding may change the sign of a lesser area, though not the way in which its ring turns. */
    private static final double SURE_AREA = 1e-9;

    private Winding() {}

    /** Whether that side is on its left. */
    public static boolean isCounterclockwise(List<Position> ring) {
        List<Position> drawn = drawn(ring);
        double area = FlatMap.area(drawn);
        if (Math.abs(area) > SURE_AREA) {
            return area > 0;
        }
        List<S2Point> points = Rings.points(drawn);
        return points.size() >= 3 && new S2Loop(points).isNormalized();
    }

    /** Whether that side is not clearly the smaller one. */
    public static boolean isLarge(List<Position> ring) {
        return Math.abs(FlatMap.area(drawn(ring))) > 2 * Math.PI - SLACK;
    }

    /** Whether an edge goes over the antimeridian, so that a flat map shows other ground. */
    public static boolean jumps(List<Position> ring) {
        return Double.isNaN(FlatMap.area(drawn(ring)));
    }

    private static List<Position> drawn(List<Position> ring) {
        return FlatMap.snapped(FlatMap.followed(ring));
    }
}
