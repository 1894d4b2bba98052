package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;

/**
 * A <em>mark</em> says in 16 bits where a row's cell lies between the last cell of the block before and that of its own.
 * A run keeps its rows' marks in memory, as a range filter: a read skips a block that has no mark among the keys it wants.
 * That spares a small read nearly all of the newer runs, whose few rows are spread over all keys.
 */
final class Marks {
    private Marks() {}

    /** Never falls as the cell rises. Cells outside the block count as its ends. */
    static char of(long cell, long low, long high) {
        return (char) ((Math.clamp(cell, low, high) - low) >>> shift(low, high));
    }

    /** The keys of the block's cells that have this mark. */
    static Span keysOf(char mark, long low, long high) {
        long first = low + ((long) mark << shift(low, high));
        long last = first + Math.min((1L << shift(low, high)) - 1, high - first);
        return new Span(new Key(first, 0), last == Key.END.cell() ? Key.END : new Key(last + 1, 0));
    }

    private static int shift(long low, long high) {
        return Math.max(0, Long.SIZE - Character.SIZE - Long.numberOfLeadingZeros(high - low));
    }
}
