package dev.meander.geo;

import com.google.common.geometry.S1Angle;
import com.google.common.geometry.S2Cap;
import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2Point;
import com.google.common.geometry.S2Projections;
import com.google.common.geometry.S2Region;
import com.google.common.geometry.S2RegionCoverer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Turns shapes into key spans. */
final class Coverings {
    /** About 950 km. Up to here a circle stays well in front of every cube face that it touches. */
    static final double MAX_GRID_RADIANS = 0.15;

    private static final int GRID_SIDE = 4;
    /** Every point of a face is at least 1 / sqrt(3) along the face's axis. */
    private static final double FACE_STARTS = 0.577;

    private static final S2RegionCoverer COVERER =
            S2RegionCoverer.builder().setMaxCells(16).build();

    private long[] starts = new long[GRID_SIDE * GRID_SIDE];
    private long[] ends = new long[GRID_SIDE * GRID_SIDE];
    private int size;

    private Coverings() {}

    static List<Span> of(S2Region region) {
        Coverings covering = new Coverings();
        for (S2CellId id : COVERER.getCovering(region)) {
            covering.add(Cells.firstLeaf(id), id.lowestOnBit());
        }
        return covering.spans();
    }

    static List<Span> ofCap(S2Point centre, double radians) {
        if (radians <= MAX_GRID_RADIANS) {
            return grid(centre, radians);
        }
        return radians < Math.PI ? of(S2Cap.fromAxisAngle(centre, S1Angle.radians(radians))) : List.of(Span.GROUND);
    }

    /** Whether a cell of both the covering and the span passes the test; see {@link LeafRun#anyCell}. */
    static boolean meets(List<Span> covering, Span span, Predicate<S2Cell> test, int refinements) {
        for (Span covered : covering) {
            if (covered.overlaps(span) && LeafRun.of(covered.intersect(span)).anyCell(test, refinements)) {
                return true;
            }
        }
        return false;
    }

    /** On each face, the circle's bounding square, at the finest level where that is at most 4 by 4 cells. */
    static List<Span> grid(S2Point centre, double radians) {
        Coverings covering = new Coverings();
        double x = centre.getX();
        double y = centre.getY();
        double z = centre.getZ();
        covering.addFace(0, y, z, x, radians);
        covering.addFace(1, -x, z, y, radians);
        covering.addFace(2, -x, -y, z, radians);
        covering.addFace(3, -z, -y, -x, radians);
        covering.addFace(4, -z, x, -y, radians);
        covering.addFace(5, y, x, -z, radians);
        return covering.spans();
    }

    /** The centre is (u, v, w) in the face's own axes. The angle stands in for its sine, which is smaller. */
    private void addFace(int face, double u, double v, double w, double radians) {
        if (w + radians < FACE_STARTS) {
            return;
        }
        // The circle projects to an ellipse; these are its tangents of constant u and constant v.
        double depth = w * w - radians * radians;
        double uReach = radians * Math.sqrt(u * u + depth);
        double vReach = radians * Math.sqrt(v * v + depth);
        if (Math.abs(u * w) - uReach > depth || Math.abs(v * w) - vReach > depth) {
            return;
        }
        int i0 = leafIndex((u * w - uReach) / depth);
        int i1 = leafIndex((u * w + uReach) / depth);
        int j0 = leafIndex((v * w - vReach) / depth);
        int j1 = leafIndex((v * w + vReach) / depth);
        int shift = 31 - Integer.numberOfLeadingZeros(Math.max(1, (i1 - i0) / GRID_SIDE));
        while ((i1 >> shift) - (i0 >> shift) >= GRID_SIDE || (j1 >> shift) - (j0 >> shift) >= GRID_SIDE) {
            shift++;
        }
        long leaves = 1L << (2 * shift);
        for (int i = i0 >> shift; i <= i1 >> shift; i++) {
            for (int j = j0 >> shift; j <= j1 >> shift; j++) {
                add((S2CellId.fromFaceIJ(face, i << shift, j << shift).id() >>> 1) & -leaves, leaves);
            }
        }
    }

    private static int leafIndex(double u) {
        return S2Projections.stToIj(S2Projections.PROJ.uvToST(u));
    }

    private void add(long start, long leaves) {
        if (size == starts.length) {
            starts = Arrays.copyOf(starts, 2 * size);
            ends = Arrays.copyOf(ends, 2 * size);
        }
        int at = size++;
        for (; at > 0 && starts[at - 1] > start; at--) {
            starts[at] = starts[at - 1];
            ends[at] = ends[at - 1];
        }
        starts[at] = start;
        ends[at] = start + leaves;
    }

    private List<Span> spans() {
        Span[] spans = new Span[size];
        int count = 0;
        int first = 0;
        for (int i = 0; i < size; i++) {
            if (i + 1 == size || starts[i + 1] != ends[i]) {
                spans[count++] = new Span(new Key(starts[first], 0), new Key(ends[i], 0));
                first = i + 1;
            }
        }
        return List.of(Arrays.copyOf(spans, count));
    }
}
