package dev.meander.check.history;

/** A stretch of the curve, with both ends included. */
public record Cells(long first, long last) {
    public static Cells at(Place place) {
        long cell = place.cell();
        return new Cells(cell, cell);
    }

    /** From a span of keys, whose end is excluded. An end with a hash cuts through a cell. */
    public static Cells ofSpan(long startCell, long endCell, long endHash) {
        return new Cells(startCell, endHash == 0 ? endCell - 1 : endCell);
    }

    public boolean meets(Cells other) {
        return first <= other.last && other.first <= last;
    }
}
