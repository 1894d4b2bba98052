package dev.meander.server.home;

/**
 * How many writes a server may have in progress. A count that suits a fast server is many seconds of work for a slow
 * one, whose writes would all time out. So the limit falls while even the quickest write is slow, which means a
 * standing queue. Writes that wait for one stalled range leave it alone, as long as others finish quickly or none does.
 */
final class WriteLimit {
    private static final long SLOW_NANOS = 300_000_000;
    /** Enough to fill the batches of the log. */
    private static final long LEAST = 1000;

    /** Quick writes and then none for this long are a stall, as when a dead server's leases must run out. */
    private static final int STALL_TICKS = 5;
    /** The writes that a stall held are all slow, and may take this long to finish. */
    private static final int CATCH_UP_TICKS = 10;

    private static final long NONE = Long.MAX_VALUE;

    private final long most;
    private long limit;
    private long quickestNanos = NONE;
    private boolean wasQuick;
    private int stalledTicks;
    private int excusedTicks;

    WriteLimit(long most) {
        this.most = most;
        this.limit = most;
    }

    boolean admits(long pending) {
        return pending < limit;
    }

    void saved(long tookNanos) {
        quickestNanos = Math.min(quickestNanos, tookNanos);
    }

    void tick(long pending) {
        if (quickestNanos == NONE) {
            stalledTicks = wasQuick && pending > 0 ? stalledTicks + 1 : 0;
        } else {
            stalledTicks = 0;
            wasQuick = quickestNanos <= SLOW_NANOS;
            if (wasQuick) {
                limit = Math.min(most, limit + limit / 8);
            } else if (excusedTicks == 0) {
                limit = Math.min(most, Math.max(LEAST, Math.min(limit, pending) * 3 / 4));
            }
        }
        excusedTicks = stalledTicks >= STALL_TICKS ? CATCH_UP_TICKS : Math.max(0, excusedTicks - 1);
        quickestNanos = NONE;
    }
}
