package dev.meander.geo;

import com.google.common.geometry.S2Point;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether any edge of a polygon passes near a point. It is a binary tree over the edges in their order, and each
 * node has a ball that holds all of its edges. Distances are chords of the unit sphere. Immutable.
 */
final class EdgeTree {
    /** More crossings than a polygon has edges, and so few that one such count for each edge fits an int. */
    static final int UNSURE = 1 << 16;

    /** 0.06 mm. Rounding cannot put a point on the wrong side of a plane that is farther. */
    private static final double MARGIN = 1e-11;

    /** Has one edge, far from the globe. */
    private static final EdgeTree NONE =
            new EdgeTree(new S2Point(100, 0, 100), new S2Point(0, 100, 100), S2Point.Z_POS);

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
        this(start, end, normal(start, end));
    }

    private EdgeTree(S2Point start, S2Point end, S2Point normal) {
        this.start = start;
        this.end = end;
        this.normal = normal;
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

    static List<EdgeTree> edgesOf(List<S2Point> ring) {
        return IntStream.range(0, ring.size())
                .mapToObj(i -> new EdgeTree(ring.get(i), ring.get((i + 1) % ring.size())))
                .toList();
    }

    static EdgeTree of(List<EdgeTree> edges) {
        if (edges.size() <= 1) {
            return edges.isEmpty() ? NONE : edges.get(0);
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

    /** A tree of the edges for which {@link #isNear} holds, or null if there is none. */
    @Nullable
    EdgeTree near(S2Point point, double distance) {
        if (left == null || right == null || isOutOfReach(point, distance)) {
            return isNear(point, distance) ? this : null;
        }
        EdgeTree one = left.near(point, distance);
        EdgeTree other = right.near(point, distance);
        return one == null ? other : other == null ? one : new EdgeTree(one, other, centre, radius);
    }

    /** Adds its edges to the list. False if that has come to more than so many, and may lack some. */
    boolean addEdges(List<EdgeTree> edges, int most) {
        if (left != null && right != null) {
            return left.addEdges(edges, most) && right.addEdges(edges, most);
        }
        edges.add(this);
        return edges.size() <= most;
    }

    /** Of a single edge, for a box in degrees. */
    Border borderIn(double south, double west, double north, double east) {
        return Border.of(start, normal, 2 * MARGIN, south, west, north, east);
    }

    /**
     * How many edges the way between two points crosses, or at least {@link #UNSURE} if it begins or ends on an edge's
     * great circle, or passes a vertex closely.
     *
     * @param length the way's chord
     */
    int crossings(S2Point from, S2Point to, double length) {
        if (left != null && right != null) {
            return isOutOfReach(to, length + MARGIN)
                    ? 0
                    : left.crossings(from, to, length) + right.crossings(from, to, length);
        }
        double fromSide = S2Point.sub(from, start).dotProd(normal);
        double toSide = S2Point.sub(to, start).dotProd(normal);
        if (Math.abs(fromSide) <= MARGIN || Math.abs(toSide) <= MARGIN) {
            return UNSURE;
        }
        return fromSide * toSide > 0
                ? 0
                : toSide > 0 ? crossingLeftward(from, to, length) : crossingLeftward(to, from, length);
    }

    /** For a way that crosses this edge's great circle from its right to its left. */
    private int crossingLeftward(S2Point from, S2Point to, double length) {
        S2Point wayNormal = normal(from, to);
        double startSide = S2Point.sub(start, from).dotProd(wayNormal);
        double endSide = S2Point.sub(end, from).dotProd(wayNormal);
        if (length > 1 || Math.abs(startSide) <= MARGIN || Math.abs(endSide) <= MARGIN) {
            return UNSURE;
        }
        return startSide > 0 && endSide < 0 ? 1 : 0;
    }

    /** True if an edge is within the distance. It may also be true, for a large distance, if one is a little farther. */
    boolean isNear(S2Point point, double distance) {
        if (isOutOfReach(point, distance)) {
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

    private boolean isOutOfReach(S2Point point, double distance) {
        return point.getDistance2(centre) > Geo.square(radius + distance);
    }

    private static S2Point normal(S2Point from, S2Point to) {
        // Twice from × to, without the cancellation that near points would suffer.
        return S2Point.normalize(S2Point.crossProd(S2Point.add(from, to), S2Point.sub(to, from)));
    }
}
