package dev.meander.placement;

import com.google.common.geometry.S2;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2Point;
import dev.meander.geo.Cells;
import dev.meander.geo.Geo;
import dev.meander.geo.Span;

/**
 * Points that searches starting in a range would reach. The ranges that hold them are its true neighbours, whatever
 * the curve does, and across the edges of cube faces too.
 */
final class Probes {
    private static final double GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
    private static final int CENTRES = 12;
    private static final double[] METRES = {500, 900, 3000, 12_000};
    private static final double[] WEIGHTS = {5, 2.5, 0.2, 0.1};

    static final int COUNT = CENTRES * METRES.length;

    private Probes() {}

    /** What it costs a search to find the probe with this index on another server. */
    static double weight(int probe) {
        return WEIGHTS[probe % METRES.length] / CENTRES;
    }

    /** Ground cells, as in keys. */
    static long[] around(Span span) {
        long[] cells = new long[COUNT];
        long stride = (span.end().cell() - span.start().cell()) / CENTRES;
        for (int centre = 0; centre < CENTRES; centre++) {
            long cell = span.start().cell() + stride * centre + stride / 2;
            S2Point from = Cells.leaf(cell).toPoint();
            S2Point east = S2.ortho(from);
            S2Point north = from.crossProd(east);
            for (int ring = 0; ring < METRES.length; ring++) {
                double bearing = centre * GOLDEN_ANGLE + ring * Math.PI / 2;
                double reach = METRES[ring] / Geo.EARTH_RADIUS_METERS;
                S2Point to = from.add(east.mul(reach * StrictMath.cos(bearing)))
                        .add(north.mul(reach * StrictMath.sin(bearing)));
                cells[centre * METRES.length + ring] = S2CellId.fromPoint(to).id() >>> 1;
            }
        }
        return cells;
    }
}
