package dev.meander.index;

import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Corridor;
import dev.meander.geo.Polygon;
import dev.meander.geo.PositionTest;

/** Settles the clear cases of an area by cheap bounds, and leaves the rest to the area itself. */
abstract sealed class Sieve permits CircleSieve, BoxSieve, PolygonSieve, CorridorSieve, ClippedSieve {
    static Sieve of(Area area, Kernels kernels) {
        return switch (area) {
            case Circle circle -> new CircleSieve(circle, kernels);
            case Box box -> new BoxSieve(box);
            case Polygon polygon -> new PolygonSieve(polygon);
            case Corridor corridor -> new CorridorSieve(corridor);
            case ClippedCircle clipped ->
                clipped.isAllOfShape() ? of(clipped.shape(), kernels) : new ClippedSieve(clipped, kernels);
        };
    }

    /** True only if nothing in the box is in the area. */
    abstract boolean misses(double[] boxes, int slot);

    /** True only if everything in the box is in the area. */
    abstract boolean holds(double[] boxes, int slot);

    /** Those of these slots whose boxes it does not surely miss. */
    long notMissed(double[] boxes, long slots) {
        long left = slots;
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            left ^= misses(boxes, Long.numberOfTrailingZeros(rest)) ? Long.lowestOneBit(rest) : 0;
        }
        return left;
    }

    /** Those of these slots whose boxes it surely holds. */
    long held(double[] boxes, long slots) {
        long held = 0;
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            held |= holds(boxes, Long.numberOfTrailingZeros(rest)) ? Long.lowestOneBit(rest) : 0;
        }
        return held;
    }

    /** Exactly those of the candidate rows of the branch's block that are in the area. */
    abstract long select(Branch branch, int slot, long candidates);

    /** What {@link #select} costs, in blocks that are taken whole. */
    int work() {
        return 4;
    }

    /** Those of the rows that pass the test. */
    static long settle(Block block, long doubtful, PositionTest test) {
        Prefetch.heads(block, doubtful);
        // These are on the position of the row before, which is tested too.
        long repeats = doubtful & (doubtful << 1) & block.repeats;
        long inside = 0;
        for (long rest = doubtful ^ repeats; rest != 0; rest &= rest - 1) {
            int row = Long.numberOfTrailingZeros(rest);
            inside |= test.contains(block.lat(row), block.lon(row)) ? 1L << row : 0;
        }
        // A carry runs from each row that is inside through the repeats after it.
        return inside | (repeats & ~(repeats + ((inside << 1) & repeats)));
    }
}
