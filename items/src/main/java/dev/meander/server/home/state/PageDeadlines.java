package dev.meander.server.home.state;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** When the rows of one page expire, by their addresses. A page in which none ever did has no room for any. */
final class PageDeadlines {
    /** No two rows start within 16 bytes of each other. */
    private static final int SHIFT = 4;

    private static final long[] NONE = {};

    private static final int LOW = (1 << SHIFT) - 1;

    /** By address without its low bits: the deadline, and under it those bits. 0 for none. */
    private long[] deadlines = NONE;

    private long earliest = Long.MAX_VALUE;

    /** No deadline is earlier. */
    long earliest() {
        return earliest;
    }

    int memoryBytes() {
        return Long.BYTES * deadlines.length;
    }

    /** 0 if it has none. */
    long of(int row) {
        return row >>> SHIFT < deadlines.length ? deadlines[row >>> SHIFT] >>> SHIFT : 0;
    }

    void set(int row, long millis) {
        int slot = row >>> SHIFT;
        if (millis != 0) {
            if (slot >= deadlines.length) {
                deadlines = Arrays.copyOf(deadlines, slot + slot / 8 + 8);
            }
            deadlines[slot] = millis << SHIFT | (row & LOW);
            earliest = Math.min(earliest, millis);
        } else if (slot < deadlines.length) {
            deadlines[slot] = 0;
        }
    }

    /** Offers each row whose deadline is up to this time, for as long as the action says to go on. False if it said to stop. */
    boolean due(long millis, IntPredicate action) {
        if (earliest > millis) {
            return true;
        }
        long least = Long.MAX_VALUE;
        for (int slot = 0; slot < deadlines.length; slot++) {
            long deadline = deadlines[slot] >>> SHIFT;
            if (deadline != 0) {
                least = Math.min(least, deadline);
                if (deadline <= millis && !action.test(slot << SHIFT | (int) (deadlines[slot] & LOW))) {
                    return false;
                }
            }
        }
        earliest = least;
        deadlines = least == Long.MAX_VALUE ? NONE : deadlines;
        return true;
    }
}
