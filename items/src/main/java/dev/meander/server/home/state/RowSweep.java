package dev.meander.server.home.state;

/**
 * Keeps track of rows that are not in memory, but will need attention at some <em>time</em>: a deadline, or a version. It
 * knows only a bound on the earliest. When that has come, a <em>round</em> reads through the home a stretch at a time, brings
 * in the rows that are due up to its <em>horizon</em>, and finds the bound anew.
 */
final class RowSweep {
    private static final long NEVER = Long.MAX_VALUE;

    /** No row outside memory is due before this. At first nothing is known. */
    private long earliest;

    /** Likewise, among the rows that this round has passed, or that have left memory since it began. */
    private long earliestOfRound = NEVER;

    private long horizon;

    /** The cell at which the round goes on, or 0 between rounds. */
    private long next;

    private boolean reading;

    /** All rows are in memory. */
    void clear() {
        earliest = NEVER;
    }

    /** A row that is due at this time has left memory, or has been passed over. */
    void leftOut(long time) {
        earliest = Math.min(earliest, time);
        earliestOfRound = Math.min(earliestOfRound, time);
    }

    boolean isDue(long now) {
        return !reading && earliest <= now;
    }

    long horizon() {
        return horizon;
    }

    /** Begins to read a stretch, and gives the cell at which it starts. */
    long begin(long firstCell, long newHorizon) {
        if (next == 0) {
            next = firstCell;
            earliestOfRound = NEVER;
        }
        reading = true;
        horizon = newHorizon;
        return next;
    }

    /** The stretch has been read up to this cell. */
    void end(long cell, long endCell) {
        reading = false;
        next = cell < endCell ? cell : 0;
        earliest = cell < endCell ? earliest : earliestOfRound;
    }
}
