package dev.meander.index;

import dev.meander.geo.Polygon;
import dev.meander.geo.PositionTest;

/** A sieve for a polygon. Only the rows of blocks that an edge passes near are tested one by one. */
final class PolygonSieve extends Sieve {
    /** A block takes about 4 µs, and 25 if all its rows lie on an edge. */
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
        PositionTest walk = polygon.walkIn(
                Boxes.south(boxes, slot), Boxes.west(boxes, slot), Boxes.north(boxes, slot), Boxes.east(boxes, slot));
        return settle((Block) branch.children[slot], candidates, walk);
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
