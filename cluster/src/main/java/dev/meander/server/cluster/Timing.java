package dev.meander.server.cluster;

import dev.meander.protocol.ClusterMap;

/** The pace of membership, in nanoseconds. */
final class Timing {
    static final long MILLI = 1_000_000;
    static final long SECOND = 1000 * MILLI;
    /** Between the reports of a server that is busy, or in a small cluster. */
    static final long REPORT = 500 * MILLI;
    /** The least {@link #silence}. */
    static final long SILENCE = 3 * SECOND;

    static final long CALL = 1500 * MILLI;

    /** Keeps the reports that reach the control range's leader to 500 a second, up to 1,000 servers. */
    private static final long REPORT_PER_SERVER = 2 * MILLI;

    /** Far more than a report costs the slowest leader that can still lead. */
    private static final long QUEUE_PER_SERVER = 40 * MILLI;

    /** Less than a link that has been replaced stays open. */
    private static final long LONGEST_QUEUE = 25 * SECOND;

    private static final int SERVERS_IN_QUEUE = 50;

    /** An answer that comes sooner shows the network, and not a queue. */
    private static final long PROMPT = 30 * MILLI;

    private Timing() {}

    /** Between the reports of a server that has no news. */
    static long report(ClusterMap map) {
        return Math.clamp(map.serverCount() * REPORT_PER_SERVER, REPORT, 4 * REPORT);
    }

    /**
     * For an answer from the control range's leader, which may have a report from every server to read first. Asking
     * again sooner would only lengthen its queue. {@link #CALL} in a small cluster.
     */
    static long call(ClusterMap map) {
        return 3 * report(map);
    }

    /** For the answer to a report. Detours and the map's news end the wait for a leader that is not merely behind. */
    static long reportCall(ClusterMap map) {
        return Math.clamp(map.serverCount() * QUEUE_PER_SERVER, CALL, LONGEST_QUEUE);
    }

    /**
     * After a report that took this long to be answered. If all servers rest n times as long as they wait, only one in
     * n + 1 is in the leader's queue at a time. It ends soon enough for the server not to count as down.
     */
    static long rest(ClusterMap map, long waitedNanos) {
        long longest = Math.max(0, silence(map) - report(map) - waitedNanos);
        return Math.clamp(map.serverCount() / SERVERS_IN_QUEUE * (waitedNanos - PROMPT), 0, longest);
    }

    /** After which a server counts as down, or a range as leaderless. */
    static long silence(ClusterMap map) {
        return Math.max(SILENCE, call(map));
    }
}
