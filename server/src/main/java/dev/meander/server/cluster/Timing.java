package dev.meander.server.cluster;

/** The pace of membership, in nanoseconds. */
final class Timing {
    static final long MILLI = 1_000_000;
    static final long SECOND = 1000 * MILLI;
    /** Between one server's reports, unless a range of its own has changed. */
    static final long REPORT = 500 * MILLI;
    /** Silence after which a server counts as down, or a range as leaderless. */
    static final long SILENCE = 3 * SECOND;

    static final long CALL = 1500 * MILLI;

    private Timing() {}
}
