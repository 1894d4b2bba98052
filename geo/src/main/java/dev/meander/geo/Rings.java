package dev.meander.geo;

import com.google.common.geometry.S2Error;
import com.google.common.geometry.S2Loop;
import com.google.common.geometry.S2Point;
import com.google.common.geometry.S2Polygon;
import java.util.ArrayList;
import java.util.List;

/** Turns the rings of one polygon into S2's form, or says what is wrong with them. */
final class Rings {
    /** As a chord, 6 cm short of the antipode. Which way such an edge goes would be left to rounding. */
    private static final double ANTIPODAL = 1e-8;

    /** 6 nm. Vertices this near count as one: the direction from one to the other is lost in rounding. */
    private static final double SAME = 1e-15;

    private Rings() {}

    /** The first ring is the shell, and the others are holes. {@code where} names the polygon in messages. */
    static S2Polygon polygon(List<List<Position>> rings, String where) {
        if (rings.isEmpty()) {
            throw new IllegalArgumentException(where + " has no ring");
        }
        List<S2Loop> loops = new ArrayList<>();
        for (List<Position> ring : rings) {
            String name = (loops.isEmpty() ? "the outer ring" : "hole " + loops.size()) + " of " + where;
            S2Loop loop = loop(ring, name);
            if (!loops.isEmpty() && !loops.get(0).contains(loop)) {
                throw new IllegalArgumentException(name + " is not inside its outer ring");
            }
            loops.add(loop);
        }
        S2Polygon polygon = new S2Polygon(new ArrayList<>(loops));
        S2Error error = new S2Error();
        if (loops.size() > 1 && polygon.findValidationError(error)) {
            throw new IllegalArgumentException("two rings of " + where + " cross or share an edge");
        }
        if (loops.stream().skip(1).anyMatch(hole -> hole.depth() != 1)) {
            throw new IllegalArgumentException("a hole of " + where + " is inside another");
        }
        return polygon;
    }

    /** Whichever way the ring turns, it stands for the smaller of the two sides. */
    private static S2Loop loop(List<Position> ring, String name) {
        List<S2Point> points = distinct(ring);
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
    private static List<S2Point> distinct(List<Position> ring) {
        List<S2Point> points = new ArrayList<>();
        for (Position position : ring) {
            Geo.checkPosition(position.lat(), position.lon());
            S2Point point = Geo.point(position.lat(), position.lon());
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
