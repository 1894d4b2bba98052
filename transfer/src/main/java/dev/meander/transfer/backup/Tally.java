package dev.meander.transfer.backup;

import java.util.concurrent.atomic.AtomicLong;

/** How far a backup or restore has come. Any thread may ask. */
public final class Tally {
    private final AtomicLong items = new AtomicLong();
    private volatile long expected;

    /** Those that this run has copied. */
    public long items() {
        return items.get();
    }

    /** About how much of this run's work is done, from 0 to 1. */
    public double fraction() {
        return expected == 0 ? 0 : items.get() / (double) expected;
    }

    void expect(long count) {
        expected = count;
    }

    void add(long count) {
        items.addAndGet(count);
    }
}
