package dev.meander.index;

import dev.meander.geo.Polygon;

/** A sieve for a polygon. Only the rows of blocks that an edge passes near are tested one by one. */
final class PolygonSieve extends Sieve {
    /** A row's exact test costs about eight times a circle's. */
    private static final int WORK = 32;

    private static final int USUAL_CROWDING = 16;

    private final Polygon polygon;

    PolygonSieve(Polygon polygon) {
        super(polygon);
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
    long select(Block block, long candidates) {
        return settle(block, candidates);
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
