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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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

    /** In steradians. The sign of such an area is sure, and the ring of a lesser one is surely the smaller side. */
    private static final double LARGE_AREA = 1;

    private Rings() {}

    /** An index of all their edges, unchecked. */
    static S2ShapeIndex edges(List<List<List<Position>>> parts) {
        S2ShapeIndex index = new S2ShapeIndex();
        for (List<Position> ring : Iterables.concat(parts)) {
            List<S2Point> points = new ArrayList<>(distinct(onSphere(FlatMap.snapped(ring))));
            if (points.size() > 1) {
                points.add(points.get(0));
                index.add(new S2Polyline(points));
            }
        }
        return index;
    }

    /** The first ring is the shell, and the others are holes. {@code where} names the polygon in messages. */
    static S2Polygon polygon(List<List<Position>> given, String where) {
        if (given.isEmpty()) {
            throw new IllegalArgumentException(where + " has no ring");
        }
        List<List<Position>> rings = given.stream().map(FlatMap::snapped).toList();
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
        shapes.forEach(shape -> outlines(shape).forEach(outline -> loops.add(normalized(outline))));
        S2Polygon polygon = new S2Polygon(loops);
        boolean hasOrigin =
                shapes.stream().filter(shape -> shape.contains(S2.origin())).count() % 2 == 1;
        return polygon.contains(S2.origin()) == hasOrigin ? polygon : complement(polygon);
    }

    /** The whole globe has none. */
    static List<List<S2Point>> outlines(S2Polygon shape) {
        return shape.isFull()
                ? List.of()
                : shape.getLoops().stream().map(S2Loop::vertices).toList();
    }

    private static S2Polygon complement(S2Polygon polygon) {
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
        return ring.stream()
                .map(vertex -> Geo.point(vertex.lat(), vertex.lon()))
                .toList();
    }

    /** The two sides of a cut get the same vertices. */
    static List<S2Point> points(List<Position> ring) {
        List<S2Point> points = distinct(onSphere(ring));
        return isCut(ring) ? distinct(withJunctions(points)) : points;
    }

    private static List<S2Point> withJunctions(List<S2Point> ring) {
        return Junctions.insert(
                ring, ring.stream().filter(Rings::isOnAntimeridian).toList());
    }

    /** The side of the ring that a flat map shows, or the smaller one if the ring jumps the antimeridian. */
    private static S2Polygon shape(List<S2Point> ring, List<Position> drawn, String name) {
        double area = FlatMap.area(drawn);
        List<S2Loop> loops = new ArrayList<>();
        parted(area < -LARGE_AREA ? Lists.reverse(ring) : ring).forEach(points -> loops.add(loop(points, name)));
        if (loops.size() > MAX_HOLES) {
            throw new IllegalArgumentException(name + " is cut at the antimeridian more than " + MAX_HOLES + " times");
        }
        if (loops.isEmpty()) {
            if (Math.abs(area) > 4 * Math.PI - EQUAL_AREAS) {
                return new S2Polygon(S2Loop.full());
            }
            throw new IllegalArgumentException(name + " has fewer than 3 distinct vertices, or encloses nothing");
        }
        S2Polygon shape = Math.abs(area) > LARGE_AREA ? leftOf(loops) : smallerSide(loops, name);
        S2Error error = new S2Error();
        if (shape.numLoops() > 1 && shape.findValidationError(error)) {
            throw new IllegalArgumentException(name + " intersects itself: " + error.text());
        }
        return shape;
    }

    private static S2Polygon leftOf(List<S2Loop> loops) {
        S2Polygon shape = new S2Polygon();
        shape.initOriented(loops);
        return shape;
    }

    private static S2Polygon smallerSide(List<S2Loop> loops, String name) {
        loops.forEach(S2Loop::normalize);
        S2Polygon shape = new S2Polygon(loops);
        double overHalf = shape.getArea() - 2 * Math.PI;
        if (Math.abs(overHalf) < EQUAL_AREAS) {
            throw new IllegalArgumentException(
                    name
                            + " halves the globe, so either side could be meant; cut it at the antimeridian, as for a flat map");
        }
        return overHalf > 0 ? complement(shape) : shape;
    }

    /**
     * The loops that a ring falls into on the globe, where the map's two sides are one line and its top and bottom are
     * points. A band becomes two loops, for example, and the cut between them, walked there and back, is left out.
     */
    private static List<List<S2Point>> parted(List<S2Point> ring) {
        List<List<S2Point>> loops = new ArrayList<>();
        List<S2Point> open = new ArrayList<>();
        // Places in the open path, by the height of a point of the antimeridian.
        Map<Double, Integer> visited = new HashMap<>();
        for (S2Point point : ring) {
            Integer before = isOnAntimeridian(point) ? visited.putIfAbsent(height(point), open.size()) : null;
            if (before != null) {
                loops.add(distinct(open.subList(before, open.size())));
                open.subList(before + 1, open.size()).stream()
                        .filter(Rings::isOnAntimeridian)
                        .forEach(closed -> visited.remove(height(closed)));
                open.subList(before, open.size()).clear();
            }
            open.add(point);
        }
        loops.add(distinct(open));
        loops.removeIf(loop -> loop.size() < 3);
        return loops;
    }

    /** Equal only for equal points of the antimeridian, also near a pole. */
    private static double height(S2Point point) {
        return StrictMath.atan2(point.getZ() + 0.0, Math.abs(point.getX()));
    }

    /** Whether the ring is the larger of its sides, and no cut shows that. */
    static boolean isLargeAndUncut(List<Position> given) {
        List<Position> ring = FlatMap.snapped(given);
        if (!(Math.abs(FlatMap.area(ring)) > 2 * Math.PI + EQUAL_AREAS)) {
            return false;
        }
        List<S2Point> whole = onSphere(ring);
        List<S2Point> cut = isCut(ring) ? withJunctions(whole) : List.of();
        Set<List<Double>> edges = new HashSet<>();
        for (int i = 0; i < cut.size(); i++) {
            S2Point from = cut.get(i);
            S2Point to = cut.get((i + 1) % cut.size());
            if (isOnAntimeridian(from) && isOnAntimeridian(to) && !isSame(from, to)) {
                edges.add(List.of(height(from), height(to)));
            }
        }
        return edges.stream().noneMatch(edge -> edges.contains(Lists.reverse(edge)));
    }

    private static boolean isOnAntimeridian(S2Point point) {
        return point.getX() < SAME && Math.abs(point.getY()) < SAME;
    }

    private static S2Loop normalized(List<S2Point> points) {
        S2Loop loop = new S2Loop(points);
        loop.normalize();
        return loop;
    }

    private static S2Loop loop(List<S2Point> points, String name) {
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
