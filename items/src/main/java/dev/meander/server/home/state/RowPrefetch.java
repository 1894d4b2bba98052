package dev.meander.server.home.state;

import dev.meander.geo.Key;
import dev.meander.server.range.state.Lookahead;

/**
 * Brings the rows of several names into the cache, in one home or in many. A row is five misses in a row away, so it takes all
 * the names one miss further at a time, in loops with no branch on what they read. Their misses then overlap.
 */
public final class RowPrefetch implements Lookahead.Part {
    /** More would push the first out of the innermost cache. */
    public static final int CAPACITY = 32;

    private final HomePage[] pages;
    private final long[] keys;
    private final int[] rows;
    private int count;

    @SuppressWarnings("UnusedVariable") // keeps the reads from being optimised away
    private long sink;

    public RowPrefetch(int names) {
        int room = Math.clamp(names, 1, CAPACITY);
        pages = new HomePage[room];
        keys = new long[room];
        rows = new int[room];
    }

    /** Of the name with this hash, if the table covers it. Runs by itself whenever it is full. */
    public void add(HomeTable table, long hash) {
        long key = Key.home(hash).cell();
        if (table.covers(key)) {
            pages[count] = table.pageOf(key);
            keys[count++] = key;
        }
        if (count == keys.length) {
            run();
        }
    }

    /** For all that has been added, which it then forgets. */
    @Override
    public void run() {
        int names = count > 1 ? count : 0;
        long sum = 0;
        for (int i = 0; i < names; i++) {
            sum += pages[i].shift;
        }
        for (int i = 0; i < names; i++) {
            sum += pages[i].touchParts();
        }
        for (int i = 0; i < names; i++) {
            sum += pages[i].touchSlot(keys[i]);
        }
        for (int i = 0; i < names; i++) {
            rows[i] = pages[i].likelyRow(keys[i]);
        }
        for (int i = 0; i < names; i++) {
            sum += rows[i] < 0 ? 0 : pages[i].touchWayTo(rows[i]);
        }
        for (int i = 0; i < names; i++) {
            sum += rows[i] < 0 ? 0 : pages[i].touchRow(rows[i]);
        }
        sink = sum;
        count = 0;
    }
}
