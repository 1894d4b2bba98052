package dev.meander.server.home.link;

/**
 * How hard one server's homes may press one ground range, judged by how long it keeps their steps. Every server of the
 * cluster may be writing to that range, so each must send less as it slows down, never more.
 */
final class GroundPace {
    private static final long PROMPT_NANOS = 50_000_000;

    /** After this long without a reply, other replicas are asked whether the leader has changed. */
    private static final long SUSPICION_NANOS = 400_000_000;

    private static final long MAX_SUSPICION_NANOS = 1_500_000_000;

    private long delayNanos;

    void answered(long sentNanos, long nowNanos) {
        delayNanos = nowNanos - sentNanos;
    }

    /** The delays of a former leader say nothing about its successor. */
    void leaderChanged() {
        delayNanos = 0;
    }

    /** Whether another call may join those in flight. A slow range gets about two at a time, which are larger. */
    boolean mayCall(long firstSentNanos, long lastSentNanos, long nowNanos) {
        long delay = Math.max(delayNanos, nowNanos - firstSentNanos);
        return delay < PROMPT_NANOS || nowNanos - lastSentNanos > delay / 2;
    }

    /** Whether a call has waited so much longer than usual that it is time to look, or look again, for a new leader. */
    boolean suspects(long sentNanos, long lookedNanos, long nowNanos) {
        long waited = nowNanos - sentNanos;
        return waited > Math.clamp(2 * delayNanos, SUSPICION_NANOS, MAX_SUSPICION_NANOS)
                && nowNanos - lookedNanos > waited / 8;
    }
}
