package dev.meander.geo;

import com.google.common.geometry.S2Point;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether any edge of a polygon passes near a point. It is a binary tree over the edges in their order, and each
 * node has a ball that holds all of its edges. Distances are chords of the unit sphere. Immutable.
 */
final class EdgeTree {
    private final S2Point centre;
    private final double radius;

    // The ends of a leaf's edge, and the unit normal of its plane.
    private final S2Point start;
    private final S2Point end;
    private final S2Point normal;

    private final @Nullable EdgeTree left;
    private final @Nullable EdgeTree right;

    /** An edge of less than half a great circle. */
    EdgeTree(S2Point start, S2Point end) {
        this.start = start;
        this.end = end;
        // Twice start × end, without the cancellation that a short edge would suffer.
        normal = S2Point.normalize(S2Point.crossProd(S2Point.add(start, end), S2Point.sub(end, start)));
        centre = S2Point.mul(S2Point.add(start, end), 0.5);
        radius = start.getDistance(end) / 2;
        left = null;
        right = null;
    }

    private EdgeTree(EdgeTree left, EdgeTree right, S2Point centre, double radius) {
        this.left = left;
        this.right = right;
        this.centre = centre;
        this.radius = radius;
        start = centre;
        end = centre;
        normal = centre;
    }

    static EdgeTree of(List<EdgeTree> edges) {
        if (edges.size() == 1) {
            return edges.get(0);
        }
        EdgeTree left = of(edges.subList(0, edges.size() / 2));
        EdgeTree right = of(edges.subList(edges.size() / 2, edges.size()));
        S2Point centre = S2Point.mul(S2Point.add(left.centre, right.centre), 0.5);
        double radius = 0;
        for (EdgeTree edge : edges) {
            radius = Math.max(radius, centre.getDistance(edge.centre) + edge.radius);
        }
        return new EdgeTree(left, right, centre, radius);
    }

    /** True if an edge is within the distance. It may also be true, for a large distance, if one is a little farther. */
    boolean isNear(S2Point point, double distance) {
        if (point.getDistance2(centre) > Geo.square(radius + distance)) {
            return false;
        }
        if (left != null && right != null) {
            return left.isNear(point, distance) || right.isNear(point, distance);
        }
        S2Point fromStart = S2Point.sub(point, start);
        S2Point fromEnd = S2Point.sub(point, end);
        boolean alongside = fromStart.dotProd(S2Point.crossProd(normal, start)) >= 0
                && fromEnd.dotProd(S2Point.crossProd(end, normal)) >= 0;
        return (alongside ? Math.abs(fromStart.dotProd(normal)) : Math.min(fromStart.norm(), fromEnd.norm()))
                <= distance;
    }
}
