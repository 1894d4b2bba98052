package dev.meander.index;

import dev.meander.geo.Corridor;
import dev.meander.geo.Polygon;

/** A sieve for the ground along a route. It judges rows by their rounded points, and reads only those at the very rim. */
final class CorridorSieve extends Sieve {
    static final int EDGES_PER_WORK = 64;

    private static final int WORK = 8;

    private final Corridor.Gauge gauge;
    private long edgesCounted;

    CorridorSieve(Corridor corridor) {
        this.gauge = corridor.gauge();
    }

    static Corridor.Gauge at(Corridor.Gauge gauge, double[] boxes, int slot) {
        return gauge.at(
                Boxes.south(boxes, slot), Boxes.west(boxes, slot), Boxes.north(boxes, slot), Boxes.east(boxes, slot));
    }

    @Override
    boolean misses(double[] boxes, int slot) {
        return at(gauge, boxes, slot).misses();
    }

    @Override
    boolean holds(double[] boxes, int slot) {
        return at(gauge, boxes, slot).holds();
    }

    @Override
    long select(Branch branch, int slot, long candidates) {
        Block block = (Block) branch.children[slot];
        Corridor.Gauge box = at(gauge, branch.boxes, slot);
        long inside = 0;
        long doubtful = 0;
        for (long rest = candidates; rest != 0; rest &= rest - 1) {
            int point = block.point(Long.numberOfTrailingZeros(rest));
            // A point is within half a step of its position.
            Polygon.Relation relation = box.relate(
                    block.south + block.latStep * Columns.yOf(point),
                    block.west + block.lonStep * Columns.xOf(point),
                    block.latStep + block.lonStep);
            inside |= relation == Polygon.Relation.INSIDE ? Long.lowestOneBit(rest) : 0;
            doubtful |= relation == Polygon.Relation.UNSURE ? Long.lowestOneBit(rest) : 0;
        }
        return inside | settle(block, doubtful, box::contains);
    }

    /** A route may pass one place thousands of times, which shows only in the work that has been done since the last call. */
    @Override
    int work() {
        long edges = gauge.edgesMeasured() - edgesCounted;
        edgesCounted += edges;
        return WORK + (int) (edges / EDGES_PER_WORK);
    }
}
