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

    private static final long NONE = Long.MAX_VALUE;

    private final long most;
    private long limit;
    private long quickestNanos = NONE;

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
        if (quickestNanos <= SLOW_NANOS) {
            limit += limit / 8;
        } else if (quickestNanos != NONE) {
            limit = Math.max(LEAST, Math.min(limit, pending) * 3 / 4);
        }
        limit = Math.min(limit, most);
        quickestNanos = NONE;
    }
}
