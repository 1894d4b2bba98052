package dev.meander.storage;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Spreads one merge of runs over time. At full speed it takes enough of the memory's and the disk's bandwidth to slow
 * the loop by a third. It hurries only if it falls behind.
 */
final class MergePace {
    private static final int REST_PER_WORK = 4;
    /** A stall of the disk is no reason to rest for longer. */
    private static final long MAX_REST_NANOS = 5_000_000;
    /** A row is merged a few times in its life, so a merge this much faster than the checkpoints stays ahead. */
    private static final int LEAD = 6;

    private final AtomicInteger spareRuns;
    private final AtomicLong addedBytes = new AtomicLong();
    private long workNanos;

    /** It stops resting once checkpoints have added {@code spareRuns}. */
    MergePace(int spareRuns, long nowNanos) {
        this.spareRuns = new AtomicInteger(spareRuns);
        this.workNanos = nowNanos;
    }

    /** May be called from another thread. */
    void runAdded(long bytes) {
        spareRuns.decrementAndGet();
        addedBytes.addAndGet(bytes);
    }

    /** After a slice of work, which began when the last rest was to end. */
    long restNanos(long readBytes, long nowNanos) {
        boolean ahead = spareRuns.get() > 0 && readBytes >= LEAD * addedBytes.get();
        long rest = ahead ? Math.clamp(REST_PER_WORK * (nowNanos - workNanos), 0, MAX_REST_NANOS) : 0;
        workNanos = nowNanos + rest;
        return rest;
    }
}
