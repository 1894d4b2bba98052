package dev.meander.index;

import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Polygon;

/** Settles the clear cases of an area by cheap bounds, and leaves the rest to the area itself. */
abstract sealed class Sieve permits CircleSieve, BoxSieve, PolygonSieve, ClippedSieve {
    private final Area area;

    Sieve(Area area) {
        this.area = area;
    }

    static Sieve of(Area area) {
        return switch (area) {
            case Circle circle -> new CircleSieve(circle);
            case Box box -> new BoxSieve(box);
            case Polygon polygon -> new PolygonSieve(polygon);
            case ClippedCircle clipped -> new ClippedSieve(clipped);
        };
    }

    /** True only if nothing in the box is in the area. */
    abstract boolean misses(double[] boxes, int slot);

    /** True only if everything in the box is in the area. */
    abstract boolean holds(double[] boxes, int slot);

    /** Exactly those of the candidate rows that are in the area. */
    abstract long select(Block block, long candidates);

    /** What {@link #select} costs, in blocks that are taken whole. */
    int work() {
        return 4;
    }

    /** Those of the rows that are in the area, by its own test. */
    final long settle(Block block, long doubtful) {
        long inside = 0;
        for (long rest = doubtful; rest != 0; ) {
            int row = Long.numberOfTrailingZeros(rest);
            long pile = rest & RowSets.first(block.pileEnd(row));
            if (area.contains(block.lat(row), block.lon(row))) {
                inside |= pile;
            }
            rest ^= pile;
        }
        return inside;
    }
}
