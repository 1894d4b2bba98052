package dev.meander.server.home;

/**
 * How hard one server's homes may press one ground range, judged by how long it keeps their steps. Every server of the
 * cluster may be writing to that range, so each must send less as it slows down, never more.
 */
final class GroundPace {
    /** Ground that has kept a step this long no longer counts as healthy. */
    static final long LATE_NANOS = 300_000_000;

    private static final long PROMPT_NANOS = 50_000_000;

    private static final long SLOW_NANOS = 1_000_000_000L;
    /** After this long without a reply, other replicas are asked whether the leader has changed. */
    private static final long SUSPICION_NANOS = 400_000_000;

    private static final long MAX_SUSPICION_NANOS = 1_500_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    private long delayNanos;
    /** When the first of the present run of slow replies came. */
    private long slowSinceNanos = NEVER;

    private long oldestNanos = NEVER;

    void answered(long sentNanos, long nowNanos) {
        delayNanos = nowNanos - sentNanos;
        slowSinceNanos = delayNanos > SLOW_NANOS ? Math.min(slowSinceNanos, nowNanos) : NEVER;
    }

    /** The delays of a former leader say nothing about its successor. */
    void leaderChanged() {
        delayNanos = 0;
    }

    /** Since when the oldest step or probe has waited, or {@link Long#MAX_VALUE} if none does. */
    void waiting(long sinceNanos) {
        oldestNanos = sinceNanos;
    }

    boolean isLate(long nowNanos) {
        return nowNanos - LATE_NANOS > oldestNanos;
    }

    /** A failure makes one slow reply. A step that came after that reply and is slow too has met a standing queue. */
    boolean isSwamped(long nowNanos, long stallNanos) {
        return nowNanos - (oldestNanos >= slowSinceNanos ? SLOW_NANOS : stallNanos) > oldestNanos;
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
