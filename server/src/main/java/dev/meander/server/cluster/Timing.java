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

    private Timing() {}

    /** Between the reports of a server that has no news. */
    static long report(ClusterMap map) {
        return Math.clamp(map.serverCount() * REPORT_PER_SERVER, REPORT, 4 * REPORT);
    }

    /** After which a server counts as down, or a range as leaderless. */
    static long silence(ClusterMap map) {
        return Math.max(SILENCE, 3 * report(map));
    }
}
