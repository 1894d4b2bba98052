package dev.meander.storage;

/**
 * A <em>mark</em> says in 16 bits where a row's cell lies between the last cell of the block before and that of its own.
 * A run keeps its rows' marks in memory, as a range filter: a read skips a block that has no mark among the keys it wants.
 * That spares a small read nearly all of the newer runs, whose few rows are spread over all keys.
 */
final class Marks {
    private Marks() {}

    /** Never falls as the cell rises. Cells outside the block count as its ends. */
    static char of(long cell, long low, long high) {
        int shift = Math.max(0, Long.SIZE - Character.SIZE - Long.numberOfLeadingZeros(high - low));
        return (char) ((Math.clamp(cell, low, high) - low) >>> shift);
    }
}
