package dev.meander.index;

import dev.meander.geo.Border;
import dev.meander.geo.Polygon;
import java.util.List;

/**
 * A sieve for a polygon. The edges that pass near a block cut it into pieces, as straight {@link Border}s. One row of each
 * piece is tested for all, and the rows that are too close to a border for themselves.
 */
final class PolygonSieve extends Sieve {
    /** A block among many edges takes about 4 µs, and 25 if all its rows lie on an edge. */
    private static final int WORK = 16;

    private static final int USUAL_CROWDING = 16;

    private final Polygon polygon;

    PolygonSieve(Polygon polygon) {
        this.polygon = polygon;
    }

    @Override
    boolean misses(double[] boxes, int slot) {
        return relate(boxes, slot) == Polygon.Relation.OUTSIDE;
    }

    @Override
    boolean holds(double[] boxes, int slot) {
        return relate(boxes, slot) == Polygon.Relation.INSIDE;
    }

    @Override
    long select(Branch branch, int slot, long candidates) {
        double[] boxes = branch.boxes;
        Block block = (Block) branch.children[slot];
        Polygon.Patch patch = polygon.patchIn(
                Boxes.south(boxes, slot), Boxes.west(boxes, slot), Boxes.north(boxes, slot), Boxes.east(boxes, slot));
        List<Border> borders = patch.borders();
        if (borders == null) {
            return settle(block, candidates, patch.walk());
        }
        long[] above = new long[borders.size()];
        long sure = candidates;
        for (int i = 0; i < above.length; i++) {
            above[i] = surelyBeyond(block, borders.get(i), 1);
            sure &= above[i] | surelyBeyond(block, borders.get(i), -1);
        }
        long firsts = 0;
        for (long rest = sure; rest != 0; rest &= ~pieceOf(Long.lowestOneBit(rest), above)) {
            firsts |= Long.lowestOneBit(rest);
        }
        long tested = settle(block, firsts | (candidates & ~sure), patch.walk());
        long inside = tested;
        for (long rest = tested & firsts; rest != 0; rest &= rest - 1) {
            inside |= sure & pieceOf(Long.lowestOneBit(rest), above);
        }
        return inside;
    }

    /** The rows that are surely above the border, or with a sign of -1 below it, by their points alone. */
    private static long surelyBeyond(Block block, Border border, int sign) {
        double perY = sign * border.perLat() * block.latStep;
        double perX = sign * border.perLon() * block.lonStep;
        // A point is within half a step of its position.
        double lacking =
                border.doubt() + Math.abs(perY) + Math.abs(perX) - sign * border.heightAt(block.south, block.west);
        long rows = 0;
        for (int row = block.size - 1; row >= 0; row--) {
            int point = block.point(row);
            double margin = lacking - perY * Columns.yOf(point) - perX * Columns.xOf(point);
            rows = rows << 1 | Double.doubleToRawLongBits(margin) >>> 63;
        }
        return rows;
    }

    /** The rows that are above the same borders as this one, which is given as a set. */
    private static long pieceOf(long row, long[] above) {
        long piece = -1;
        for (long rows : above) {
            piece &= (rows & row) != 0 ? rows : ~rows;
        }
        return piece;
    }

    @Override
    int work() {
        return WORK * Math.ceilDiv(polygon.crowding(), USUAL_CROWDING);
    }

    private Polygon.Relation relate(double[] boxes, int slot) {
        return polygon.relate(
                Boxes.south(boxes, slot), Boxes.west(boxes, slot), Boxes.north(boxes, slot), Boxes.east(boxes, slot));
    }
}
