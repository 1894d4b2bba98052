package dev.meander.index;

/** Sets of a block's rows, each the bits of one {@code long}. A <em>run</em> is as many rows as follow without a gap. */
final class RowSets {
    private RowSets() {}

    /** The first so many rows. */
    static long first(int count) {
        return count == Long.SIZE ? -1L : (1L << count) - 1;
    }

    static long range(int from, int to) {
        return first(to) & ~first(from);
    }

    static boolean has(long rows, int row) {
        return (rows >>> row & 1) != 0;
    }

    /** Of the first run. */
    static int runStart(long rows) {
        return Long.numberOfTrailingZeros(rows);
    }

    /** The row after the first run. */
    static int runEnd(long rows) {
        return Long.numberOfTrailingZeros(carry(rows));
    }

    static long laterRuns(long rows) {
        return rows & carry(rows);
    }

    /** Adding its lowest bit clears the first run and sets the bit after it. */
    private static long carry(long rows) {
        return rows + Long.lowestOneBit(rows);
    }
}
