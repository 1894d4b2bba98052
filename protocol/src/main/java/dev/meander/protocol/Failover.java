package dev.meander.protocol;

/**
 * How long the failure of one server can hold a range up. Every wait that must outlast such a failure derives from
 * here, in servers and clients alike, so that longer leases or elections make writes slower but refuse none.
 *
 * @param electionMs the silence after which a follower may first stand for election
 * @param leaseMs the term of a read lease
 */
public record Failover(int electionMs, int leaseMs) {
    /** For a process that has yet to hear from its cluster. */
    public static final Failover UNKNOWN = new Failover(1000, 0);

    /** For the messages and syncs that follow each timer, on a loaded server. */
    private static final long SLACK_NANOS = 1_000_000_000L;

    /** To notice a broken link and find a way round it, which no setting makes quicker. */
    private static final long DETOUR_NANOS = 2_000_000_000L;

    /** Longer than any search for a leader that a majority would need, an election included. An election's timeouts are drawn from up to twice the least. */
    public long electionNanos() {
        return Math.max(2 * (electionMs * 1_000_000L), DETOUR_NANOS) + SLACK_NANOS;
    }

    /** Longer than a range keeps a write waiting. An election and a dead reader's lease run side by side. */
    public long stallNanos() {
        return Math.max(electionNanos(), (long) (leaseMs * 1e6 * Clocks.DRIFT) + SLACK_NANOS) + SLACK_NANOS;
    }

    /** After this long a home stops waiting for a change's ground, and says that the outcome is in doubt. */
    public long stuckNanos() {
        return stallNanos() + SLACK_NANOS / 2;
    }

    /** For a stall, and for the queues to work off the writes that it has held up. */
    public long catchUpNanos() {
        return 2 * stallNanos();
    }

    /** For a call between servers, which the callee may keep for a whole stall. */
    public long callNanos() {
        return stallNanos() + SLACK_NANOS;
    }
}
