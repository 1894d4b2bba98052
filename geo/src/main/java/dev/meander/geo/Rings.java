package dev.meander.geo;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.geometry.S2;
import com.google.common.geometry.S2Error;
import com.google.common.geometry.S2Loop;
import com.google.common.geometry.S2Point;
import com.google.common.geometry.S2Polygon;
import com.google.common.geometry.S2Polyline;
import com.google.common.geometry.S2ShapeIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns the rings of one polygon into S2's form, or says what is wrong with them. */
final class Rings {
    /** The check looks at each pair of them. */
    static final int MAX_HOLES = 700;

    /** As a chord, 6 cm short of the antipode. Which way such an edge goes would be left to rounding. */
    private static final double ANTIPODAL = 1e-8;

    /** 6 nm. Vertices this near count as one: the direction from one to the other is lost in rounding. */
    private static final double SAME = 1e-15;

    /** In steradians, 4 square kilometres. */
    private static final double EQUAL_AREAS = 1e-7;

    private Rings() {}

    /** An index of all their edges, unchecked. */
    static S2ShapeIndex edges(List<List<List<Position>>> parts) {
        S2ShapeIndex index = new S2ShapeIndex();
        for (List<Position> ring : Iterables.concat(parts)) {
            List<S2Point> points = new ArrayList<>(distinct(onSphere(ring)));
            if (points.size() > 1) {
                points.add(points.get(0));
                index.add(new S2Polyline(points));
            }
        }
        return index;
    }

    /** The first ring is the shell, and the others are holes. {@code where} names the polygon in messages. */
    static S2Polygon polygon(List<List<Position>> rings, String where) {
        if (rings.isEmpty()) {
            throw new IllegalArgumentException(where + " has no ring");
        }
        List<List<S2Point>> points = rings.stream().map(Rings::points).toList();
        List<S2Polygon> shapes = new ArrayList<>();
        for (int i = 0; i < rings.size(); i++) {
            String name = (i == 0 ? "the outer ring" : "hole " + i) + " of " + where;
            List<S2Point> others = new ArrayList<>();
            points.subList(0, i).forEach(others::addAll);
            points.subList(i + 1, points.size()).forEach(others::addAll);
            S2Polygon shape = shape(Junctions.insert(points.get(i), others), rings.get(i), name);
            if (i > 0 && !shapes.get(0).contains(shape)) {
                throw new IllegalArgumentException(name + " is not inside its outer ring");
            }
            shapes.add(shape);
        }
        if (shapes.size() == 1) {
            return shapes.get(0);
        }
        S2Polygon polygon = evenOdd(shapes);
        if (polygon.findValidationError(new S2Error())) {
            throw new IllegalArgumentException("two rings of " + where + " cross or share an edge");
        }
        for (int i = 1; i < shapes.size(); i++) {
            for (int k = 1; k < shapes.size(); k++) {
                if (i != k && shapes.get(i).contains(shapes.get(k))) {
                    throw new IllegalArgumentException("a hole of " + where + " is inside another");
                }
            }
        }
        return polygon;
    }

    /** The ground that is in an odd number of the shapes, whose edges must not cross. */
    private static S2Polygon evenOdd(List<S2Polygon> shapes) {
        List<S2Loop> loops = new ArrayList<>();
        shapes.forEach(shape -> shape.getLoops().forEach(loop -> loops.add(normalized(loop.vertices()))));
        return withSide(
                loops,
                S2.origin(),
                shapes.stream().filter(shape -> shape.contains(S2.origin())).count() % 2 == 1);
    }

    /** Of the two sides of these loops, the one that has the point, or else the one that lacks it. */
    private static S2Polygon withSide(List<S2Loop> loops, S2Point point, boolean has) {
        S2Polygon polygon = new S2Polygon(loops);
        if (polygon.contains(point) == has) {
            return polygon;
        }
        S2Polygon other = new S2Polygon();
        other.initToComplement(polygon);
        return other;
    }

    /** Whether it runs along both sides of a flat map. */
    private static boolean isCut(List<Position> ring) {
        return ring.stream().anyMatch(vertex -> vertex.lon() == 180)
                && ring.stream().anyMatch(vertex -> vertex.lon() == -180);
    }

    private static List<S2Point> onSphere(List<Position> ring) {
        ring.forEach(vertex -> Geo.checkPosition(vertex.lat(), vertex.lon()));
        return ring.stream()
                .map(vertex -> Geo.point(vertex.lat(), vertex.lon()))
                .toList();
    }

    /** The two sides of a cut get the same vertices. */
    private static List<S2Point> points(List<Position> ring) {
        List<S2Point> points = distinct(onSphere(ring));
        if (!isCut(ring)) {
            return points;
        }
        return distinct(Junctions.insert(
                points, points.stream().filter(Rings::isOnAntimeridian).toList()));
    }

    /** A ring that was cut is the side on which the cut was. Without the cut, a band round the globe falls into loops. */
    private static S2Polygon shape(List<S2Point> ring, List<Position> drawn, String name) {
        boolean cut = isCut(drawn);
        List<S2Loop> loops = new ArrayList<>();
        S2Point inside = enclosedPole(drawn);
        ArrayDeque<List<S2Point>> parts = new ArrayDeque<>(List.of(ring));
        while (!parts.isEmpty()) {
            List<S2Point> part = distinct(parts.remove());
            Seam seam = cut ? seam(part) : null;
            if (seam == null) {
                loops.add(loop(part, name));
                continue;
            }
            if (loops.size() + parts.size() > MAX_HOLES) {
                throw new IllegalArgumentException(
                        name + " is cut at the antimeridian more than " + MAX_HOLES + " times");
            }
            inside = S2Point.normalize(S2Point.add(part.get(seam.there), part.get(seam.there + 1)));
            List<S2Point> rest = new ArrayList<>(part.subList(seam.back + 1, part.size()));
            rest.addAll(part.subList(0, seam.there + 1));
            parts.add(part.subList(seam.there + 1, seam.back));
            parts.add(rest);
        }
        if (inside == null && Math.abs(loops.get(0).getArea() - 2 * Math.PI) < EQUAL_AREAS) {
            return half(ring, drawn, name);
        }
        S2Polygon shape = inside == null ? new S2Polygon(loops) : withSide(loops, inside, true);
        S2Error error = new S2Error();
        if (inside != null && shape.findValidationError(error)) {
            throw new IllegalArgumentException(name + " intersects itself: " + error.text());
        }
        return shape;
    }

    /** A pole that the ring goes to along a meridian, and comes back from along the same one a full turn later. */
    private static @Nullable S2Point enclosedPole(List<Position> ring) {
        Position before = null;
        Position pole = null;
        for (Position vertex : Iterables.concat(ring, ring)) {
            if (isPole(vertex)) {
                pole = vertex;
            } else if (pole != null && before != null && Math.abs(vertex.lon() - before.lon()) == 360) {
                return Geo.point(pole.lat(), 0);
            } else {
                before = vertex;
                pole = null;
            }
        }
        return null;
    }

    private static boolean isPole(Position vertex) {
        return Math.abs(vertex.lat()) == 90;
    }

    /** Neither side of this ring is the smaller, so it stands for the one that a flat map shows inside it. */
    private static S2Polygon half(List<S2Point> ring, List<Position> drawn, String name) {
        double clockwise = 0;
        for (int i = 0; i < drawn.size(); i++) {
            Position from = drawn.get(i);
            Position to = drawn.get((i + 1) % drawn.size());
            if (Math.abs(to.lon() - from.lon()) > 180 && !isPole(from) && !isPole(to)) {
                throw new IllegalArgumentException(
                        name
                                + " halves the globe, so either side could be meant; cut it at the antimeridian, as for a flat map");
            }
            clockwise += (to.lon() - from.lon()) * (to.lat() + from.lat());
        }
        return new S2Polygon(new S2Loop(distinct(clockwise > 0 ? Lists.reverse(ring) : ring)));
    }

    /** Two edges of a ring, by their first vertices, that run both ways along one stretch of the antimeridian. */
    private record Seam(int there, int back) {}

    private static @Nullable Seam seam(List<S2Point> ring) {
        Map<List<Double>, Integer> edges = new HashMap<>();
        for (int i = 0; i < ring.size(); i++) {
            S2Point from = ring.get(i);
            S2Point to = ring.get((i + 1) % ring.size());
            if (isOnAntimeridian(from) && isOnAntimeridian(to)) {
                Integer there = edges.get(List.of(to.getZ() + 0.0, from.getZ() + 0.0));
                if (there != null) {
                    return new Seam(there, i);
                }
                edges.put(List.of(from.getZ() + 0.0, to.getZ() + 0.0), i);
            }
        }
        return null;
    }

    private static boolean isOnAntimeridian(S2Point point) {
        return point.getX() < SAME && Math.abs(point.getY()) < SAME;
    }

    private static S2Loop normalized(List<S2Point> points) {
        S2Loop loop = new S2Loop(points);
        loop.normalize();
        return loop;
    }

    /** Whichever way the ring turns, it stands for the smaller of the two sides. */
    private static S2Loop loop(List<S2Point> points, String name) {
        if (points.size() < 3) {
            throw new IllegalArgumentException(name + " has fewer than 3 distinct vertices, or encloses nothing");
        }
        for (int i = 0; i < points.size(); i++) {
            if (S2Point.add(points.get(i), points.get((i + 1) % points.size())).norm() < ANTIPODAL) {
                throw new IllegalArgumentException(name + " has an edge between antipodes; add a vertex between them");
            }
        }
        S2Loop loop = new S2Loop(points);
        S2Error error = new S2Error();
        if (loop.findValidationError(error)) {
            throw new IllegalArgumentException(name + " intersects itself: " + error.text());
        }
        loop.normalize();
        return loop;
    }

    /**
     * Leaves out repeated vertices, and edges that are walked there and straight back. A ring round a pole, drawn for a
     * flat map, goes along the antimeridian to the pole and back like that.
     */
    private static List<S2Point> distinct(List<S2Point> ring) {
        List<S2Point> points = new ArrayList<>();
        for (S2Point point : ring) {
            int size = points.size();
            if (size >= 2 && isSame(points.get(size - 2), point)) {
                points.remove(size - 1);
            } else if (size == 0 || !isSame(points.get(size - 1), point)) {
                points.add(point);
            }
        }
        // The same where the end of the list joins its start.
        int first = 0;
        int last = points.size() - 1;
        while (last - first >= 2) {
            if (isSame(points.get(first), points.get(last)) || isSame(points.get(first), points.get(last - 1))) {
                last--;
            } else if (isSame(points.get(first + 1), points.get(last))) {
                first++;
            } else {
                break;
            }
        }
        return points.subList(first, last + 1);
    }

    private static boolean isSame(S2Point one, S2Point other) {
        return one.getDistance(other) < SAME;
    }
}
