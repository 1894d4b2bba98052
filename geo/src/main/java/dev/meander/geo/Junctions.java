package dev.meander.geo;

import com.google.common.geometry.S2Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** S2 lets edges meet only at vertices, and leaves it to rounding on which side of an edge a vertex on it lies. */
final class Junctions {
    /** 60 nm. */
    private static final double ON_EDGE = 1e-14;

    /** Far more than that, and than any rounding. */
    private static final double NEAR_EDGE = 1e-10;

    private Junctions() {}

    /** The ring, with each of the other points that lies on an edge as a vertex of the first such edge. */
    static List<S2Point> insert(List<S2Point> ring, List<S2Point> others) {
        if (others.isEmpty() || ring.size() < 2) {
            return ring;
        }
        EdgeTree edges = EdgeTree.of(EdgeTree.edgesOf(ring));
        List<S2Point> left = new ArrayList<>(others);
        left.removeIf(point -> !edges.isNear(point, NEAR_EDGE));
        List<S2Point> joined = new ArrayList<>();
        for (int i = 0; i < ring.size(); i++) {
            S2Point from = ring.get(i);
            S2Point to = ring.get((i + 1) % ring.size());
            S2Point along = S2Point.sub(to, from);
            S2Point normal = S2Point.normalize(S2Point.crossProd(S2Point.add(from, to), along));
            List<S2Point> met = new ArrayList<>(0);
            for (S2Point point : left) {
                if (Math.abs(normal.dotProd(point)) < ON_EDGE && isBetween(from, point, to, along)) {
                    met.add(point);
                }
            }
            met.sort(Comparator.comparingDouble(from::getDistance));
            met.forEach(left::remove);
            joined.add(from);
            joined.addAll(met);
        }
        return joined;
    }

    private static boolean isBetween(S2Point from, S2Point point, S2Point to, S2Point along) {
        double margin = ON_EDGE * along.norm();
        return S2Point.sub(point, from).dotProd(along) > margin
                && S2Point.sub(to, point).dotProd(along) > margin
                && point.dotProd(S2Point.add(from, to)) > 0;
    }
}
