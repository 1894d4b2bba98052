package dev.meander.geo;

import static dev.meander.geo.Geo.EARTH_RADIUS_METERS;
import static dev.meander.geo.Geo.square;

import com.google.common.geometry.S2Point;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The edges of a route, under a binary tree of balls in the route's order. Distances are straight lines in space, where the globe's radius
 * is 1. So the triangle inequality holds for any point, also one that is only near the globe. A stretch that keeps passing one place is
 * searched as a {@link Tangle}, which takes longer to build. Immutable.
 */
final class Polyline {
    /** The ends of a shorter edge, 60 nm, give it no direction. */
    private static final double SHORTEST = 1e-14;

    /** Nor do ends within 60 m of being opposite give a sound one. */
    private static final double LEAST_FROM_ANTIPODE = 1e-5;

    /** Passes of the route whose distances differ by less count as equally near. */
    private static final double AS_NEAR = Polygon.EDGE_RADIANS;

    /** Thousands of a tangle's edges may be equally near. So none is looked for that is only this much nearer, half a micrometre. */
    private static final double HARDLY_NEARER = AS_NEAR / 2;

    /** More than the rounding of a ball. */
    private static final double MARGIN = 1e-14;

    /** Nearer than this to an edge's plane, a step moves a point's foot on the edge by at most {@link #FOOT_STRETCH} of its length. */
    private static final double NEAR_PLANE = 0.1;

    private static final double FOOT_STRETCH = 1.01;

    /** So many edges in a row are tangled if they are {@link #TANGLED_PASSES} times as long as their ball is wide. */
    private static final int TANGLED_EDGES = 512;

    private static final int TANGLED_PASSES = 32;

    // An edge is five vectors, and a ball is a vector and a radius.
    private static final int START = 0;
    private static final int END = 3;
    private static final int NORMAL = 6;
    private static final int HEADING = 9;
    private static final int LAST_HEADING = 12;
    private static final int EDGE = 15;
    private static final int RADIUS = 3;
    private static final int BALL = 4;

    private final int size;
    private final double[] edges;

    /** For each vertex, how far along it is. */
    private final double[] meters;

    /** That of the edges from one number up to another is at the number where those are halved. */
    private final double[] balls;

    /** By the numbers of the balls that they stand in for. */
    private final Map<Integer, Tangle> tangles = new HashMap<>();

    Polyline(List<Position> vertices) {
        size = vertices.size() - 1;
        edges = new double[EDGE * size];
        meters = new double[size + 1];
        balls = new double[BALL * size];
        S2Point start = Geo.point(vertices.get(0).lat(), vertices.get(0).lon());
        for (int edge = 0; edge < size; edge++) {
            Position to = vertices.get(edge + 1);
            S2Point end = Geo.point(to.lat(), to.lon());
            double chord = start.getDistance(end);
            S2Point sum = start.add(end);
            if (sum.norm() < LEAST_FROM_ANTIPODE) {
                throw new IllegalArgumentException("vertices " + (edge + 1) + " and " + (edge + 2)
                        + " of the route are on opposite sides of the globe; put one between them");
            }
            put(EDGE * edge + START, start);
            put(EDGE * edge + END, end);
            if (chord >= SHORTEST) {
                // Twice start × end, without the cancellation that near points would suffer.
                S2Point normal = sum.crossProd(end.sub(start)).normalize();
                put(EDGE * edge + NORMAL, normal);
                put(EDGE * edge + HEADING, normal.crossProd(start));
                put(EDGE * edge + LAST_HEADING, normal.crossProd(end));
            }
            meters[edge + 1] = meters[edge]
                    + (chord <= 1.4
                            ? Geo.arcMeters(square(chord) / 4)
                            : Geo.MAX_DISTANCE_METERS - Geo.arcMeters(sum.norm2() / 4));
            start = end;
        }
        enclose(0, size);
        findTangles(0, size);
    }

    private void findTangles(int from, int to) {
        if (to - from < TANGLED_EDGES) {
            return;
        }
        int half = (from + to) >>> 1;
        // Standing still counts too.
        double length = (meters[to] - meters[from]) / EARTH_RADIUS_METERS + (to - from) * AS_NEAR;
        if (length > TANGLED_PASSES * 2 * balls[BALL * half + RADIUS]) {
            S2Point[] vertices = new S2Point[to - from + 1];
            Arrays.setAll(vertices, i -> vector(i == 0 ? EDGE * from + START : EDGE * (from + i - 1) + END));
            tangles.put(half, new Tangle(from, vertices));
        } else {
            findTangles(from, half);
            findTangles(half, to);
        }
    }

    private @Nullable Tangle tangleOf(int from, int to) {
        return to - from < TANGLED_EDGES ? null : tangles.get((from + to) >>> 1);
    }

    double meters() {
        return meters[size];
    }

    S2Point pointAt(double alongMeters) {
        int found = Arrays.binarySearch(meters, alongMeters);
        int edge = Ints.constrainToRange(found < 0 ? -found - 2 : found, 0, size - 1);
        double degrees = Math.toDegrees((alongMeters - meters[edge]) / EARTH_RADIUS_METERS);
        return vector(EDGE * edge + START)
                .mul(Degrees.cos(degrees))
                .add(vector(EDGE * edge + HEADING).mul(Degrees.sin(degrees)));
    }

    /** How far along the route that point of the edge is which is nearest to this one. */
    double metersTo(int edge, S2Point point) {
        double foot = footMeters(EDGE * edge, point);
        // So far behind the start, the end is nearer by the other way round the globe.
        boolean isBehindBoth = foot < (meters[edge + 1] - meters[edge]) / 2 - Geo.MAX_DISTANCE_METERS;
        return isBehindBoth
                ? meters[edge + 1]
                : Doubles.constrainToRange(meters[edge] + foot, meters[edge], meters[edge + 1]);
    }

    /** No more than {@link #metersTo}, for this edge or a later one, of any point within the radius. */
    double leastMetersTo(int edge, S2Point point, double radius) {
        int at = EDGE * edge;
        if (Math.abs(dot(at + START, point, at + NORMAL)) + radius > NEAR_PLANE) {
            return meters[edge];
        }
        double foot = footMeters(at, point);
        double leeway = FOOT_STRETCH * radius * EARTH_RADIUS_METERS;
        // Past the start's antipode, the start may be the nearer end.
        return foot + leeway > Geo.MAX_DISTANCE_METERS
                ? meters[edge]
                : Doubles.constrainToRange(meters[edge] + foot - leeway, meters[edge], meters[edge + 1]);
    }

    Walk walk() {
        return new Walk();
    }

    /** Searches the tree, for one thread. */
    final class Walk {
        /** The last edge that was near enough. The next point is often near it too. */
        private int lucky;

        /** While it looks for the nearest edge: the least distance so far, and whether two edges have about that. */
        private double least;

        private boolean tied;

        private long edgesMeasured;

        long edgesMeasured() {
            return edgesMeasured;
        }

        boolean isWithin(S2Point point, double distance) {
            int edge = squaredToEdge(lucky, point) <= square(distance) ? lucky : firstWithin(point, distance);
            lucky = edge < 0 ? lucky : edge;
            return edge >= 0;
        }

        /** The first edge that is within the distance, or -1. */
        int firstWithin(S2Point point, double distance) {
            return firstWithin(point, distance, 0, size);
        }

        private int firstWithin(S2Point point, double distance, int from, int to) {
            if (to - from == 1) {
                edgesMeasured++;
                return squaredToEdge(from, point) <= square(distance) ? from : -1;
            }
            int half = (from + to) >>> 1;
            if (isBeyond(half, point, distance)) {
                return -1;
            }
            Tangle tangle = tangleOf(from, to);
            if (tangle != null) {
                First first = new First(distance);
                tangle.seek(point, first, true);
                return first.edge == size ? -1 : first.edge;
            }
            int first = firstWithin(point, distance, from, half);
            return first >= 0 ? first : firstWithin(point, distance, half, to);
        }

        /** The distance to the route, if that is less than the most. */
        double nearest(S2Point point, double most) {
            // Which of a tangle's edges it finds, of those that are about as near, must depend on the point alone.
            lucky = tangles.isEmpty() ? lucky : 0;
            least = Math.min(most, Math.sqrt(squaredToEdge(lucky, point)));
            tied = false;
            approach(point, 0, size);
            return least;
        }

        /** After {@link #nearest}, with the same point: the first edge that is as near, to within {@link #AS_NEAR}. */
        int nearestEdge(S2Point point) {
            return tied ? Math.max(0, firstWithin(point, least + AS_NEAR)) : lucky;
        }

        private void approach(S2Point point, int from, int to) {
            if (to - from == 1) {
                edgesMeasured++;
                double squared = from == lucky ? Double.POSITIVE_INFINITY : squaredToEdge(from, point);
                if (squared <= square(least + 2 * AS_NEAR)) {
                    double distance = Math.sqrt(squared);
                    tied = distance >= least - 2 * AS_NEAR;
                    lucky = distance < least ? from : lucky;
                    least = distance < least ? distance : least;
                }
                return;
            }
            int half = (from + to) >>> 1;
            if (isBeyond(half, point, least + 2 * AS_NEAR)) {
                return;
            }
            Tangle tangle = tangleOf(from, to);
            if (tangle != null) {
                tangle.seek(point, new Nearest(), false);
                tied = true;
            } else {
                boolean isAhead = dot(EDGE * half + START, point, EDGE * half + HEADING) > 0;
                approach(point, isAhead ? half : from, isAhead ? to : half);
                approach(point, isAhead ? from : half, isAhead ? half : to);
            }
        }

        private final class Nearest implements Tangle.Seeker {
            @Override
            public boolean wants(int first, double squared) {
                edgesMeasured++;
                return Math.sqrt(squared) < least - HARDLY_NEARER;
            }

            @Override
            public void offer(int edge, S2Point point) {
                edgesMeasured++;
                least = Math.min(least, Math.sqrt(squaredToEdge(edge, point)));
            }
        }

        private final class First implements Tangle.Seeker {
            private final double distance;
            private int edge = size;

            First(double distance) {
                this.distance = distance;
            }

            @Override
            public boolean wants(int first, double squared) {
                edgesMeasured++;
                return first < edge && squared <= square(distance);
            }

            @Override
            public void offer(int other, S2Point point) {
                edgesMeasured++;
                edge = other < edge && squaredToEdge(other, point) <= square(distance) ? other : edge;
            }
        }
    }

    private boolean isBeyond(int ball, S2Point point, double distance) {
        return squaredTo(balls, BALL * ball, point) > square(balls[BALL * ball + RADIUS] + distance);
    }

    private double squaredToEdge(int edge, S2Point point) {
        int at = EDGE * edge;
        if (!isAlongside(at, point)) {
            double toStart = squaredTo(edges, at + START, point);
            double toEnd = squaredTo(edges, at + END, point);
            return toStart < toEnd ? toStart : toEnd;
        }
        double inPlane = Math.sqrt(
                square(1 + dot(at + START, point, at + START)) + square(dot(at + START, point, at + HEADING)));
        return square(dot(at + START, point, at + NORMAL)) + square(1 - inPlane);
    }

    /** Whether the point's foot on the edge's great circle is between its ends. Never for an edge without a direction. */
    private boolean isAlongside(int at, S2Point point) {
        return dot(at + START, point, at + HEADING) > 0 && dot(at + END, point, at + LAST_HEADING) < 0;
    }

    /** From the edge's start to that foot. Negative if it is behind the start. */
    private double footMeters(int at, S2Point point) {
        return EARTH_RADIUS_METERS
                * StrictMath.atan2(dot(at + START, point, at + HEADING), 1 + dot(at + START, point, at + START));
    }

    /** The point less one vector, times another. */
    private double dot(int from, S2Point point, int direction) {
        return (point.getX() - edges[from]) * edges[direction]
                + (point.getY() - edges[from + 1]) * edges[direction + 1]
                + (point.getZ() - edges[from + 2]) * edges[direction + 2];
    }

    private static double squaredTo(double[] vectors, int at, S2Point point) {
        return square(point.getX() - vectors[at])
                + square(point.getY() - vectors[at + 1])
                + square(point.getZ() - vectors[at + 2]);
    }

    private record Ball(S2Point centre, double radius) {}

    /** Makes the balls of these edges, and returns the one that holds them all. */
    private Ball enclose(int from, int to) {
        if (to - from == 1) {
            S2Point start = vector(EDGE * from + START);
            S2Point end = vector(EDGE * from + END);
            return new Ball(start.add(end).mul(0.5), start.getDistance(end) / 2 + MARGIN);
        }
        int half = (from + to) >>> 1;
        Ball one = enclose(from, half);
        Ball other = enclose(half, to);
        double apart = one.centre.getDistance(other.centre);
        Ball both = one.radius >= other.radius ? one : other;
        if (apart > Math.abs(one.radius - other.radius)) {
            double radius = (apart + one.radius + other.radius) / 2;
            both = new Ball(one.centre.add(other.centre.sub(one.centre).mul((radius - one.radius) / apart)), radius);
        }
        balls[BALL * half] = both.centre.getX();
        balls[BALL * half + 1] = both.centre.getY();
        balls[BALL * half + 2] = both.centre.getZ();
        balls[BALL * half + RADIUS] = both.radius + MARGIN;
        return both;
    }

    private S2Point vector(int at) {
        return new S2Point(edges[at], edges[at + 1], edges[at + 2]);
    }

    private void put(int at, S2Point vector) {
        edges[at] = vector.getX();
        edges[at + 1] = vector.getY();
        edges[at + 2] = vector.getZ();
    }
}
