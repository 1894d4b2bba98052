package dev.meander.client.internal.routing;

import dev.meander.protocol.Attention;

/**
 * Notices a queue that all of a thread's links share, as when the client sends more packets than its own network carries. No server
 * sees that queue, so their word keeps every {@link Window} open. It shows in that even the quickest reply of many servers is late.
 *
 * <p>So it is after a route has become longer, which sending less does not cure. But that delay comes at once, where a queue's goes on
 * growing. So windows narrow only while it grows, and keep their size while it stays. One that stays for long is the route's. See journal/cold-clients.md.
 */
final class SharedQueue {
    private static final long PERIOD_NANOS = 100_000_000;

    /** From this wait on, windows narrow. */
    private static final long TARGET_NANOS = 80_000_000;

    /** By so much in each of so many periods, a wait is growing. */
    private static final long RISE_NANOS = 5_000_000;

    private static final int RISES = 2;

    /** A few servers may all be slow by themselves. */
    private static final int LEAST_SERVERS = 8;

    /** A delay that has not grown for this long, beyond its own length, is the route's. */
    private static final long STAY_NANOS = 1_000_000_000;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private final Attention attention;
    private long periodStartNanos;
    private long periodStartAttention;
    private long quickestNanos = UNKNOWN;

    /** A bit for each server that has replied in the period. Some share one. */
    private long servers;

    /** Whether the last period has shown anything. */
    private boolean judged;

    private long routeNanos = UNKNOWN;
    private long waitNanos;
    private int rises;
    private long staysSinceNanos;

    SharedQueue(Attention attention) {
        this.attention = attention;
    }

    /** As {@link Window#easeOf}. */
    double ease() {
        return judged ? Math.max(rises < RISES ? 0 : -1, Math.min(1, 2 - 2.0 * waitNanos / TARGET_NANOS)) : 1;
    }

    /** A small reply has taken so long. */
    void observe(Peer peer, long nanos, long now) {
        if (now - periodStartNanos >= PERIOD_NANOS) {
            long attended = attention.at(now) - periodStartAttention;
            // A thread that is held up reads all its replies late.
            judged = Long.bitCount(servers) >= LEAST_SERVERS && attended > (now - periodStartNanos) * 3 / 4;
            if (judged) {
                judge(now);
            }
            periodStartNanos = now;
            periodStartAttention = attention.at(now);
            quickestNanos = UNKNOWN;
            servers = 0;
        }
        quickestNanos = Math.min(quickestNanos, nanos);
        servers |= 1L << peer.node();
    }

    private void judge(long now) {
        routeNanos = Math.min(routeNanos, quickestNanos);
        long wait = quickestNanos - routeNanos;
        rises = wait - waitNanos > RISE_NANOS ? rises + 1 : 0;
        if (waitNanos <= TARGET_NANOS || rises >= RISES) {
            staysSinceNanos = now;
        } else if (now - staysSinceNanos > STAY_NANOS + wait) {
            routeNanos = quickestNanos;
            wait = 0;
        }
        waitNanos = wait;
    }
}
