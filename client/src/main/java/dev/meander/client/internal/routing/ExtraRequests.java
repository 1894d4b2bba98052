package dev.meander.client.internal.routing;

import dev.meander.protocol.Loop;

/**
 * One budget for the requests that a thread sends only because a server is late: hedges, second witnesses, probes, and
 * further tries of the reads that a short-handed range refuses. It
 * earns a share of the calls that servers answer, so a cluster that is late everywhere gets little more than its calls,
 * whatever its size. What it saves in calm pays for all the reads that a failure catches.
 */
public final class ExtraRequests {
    private static final double PER_ANSWER = 0.1;

    /** So that a recovery is noticed while nothing is answered. */
    private static final double PER_SECOND = 100;

    private static final int MOST = 2048;

    /** Probes leave so much for the reads that wait on a silent server. */
    private static final int RESERVE = MOST / 2;

    private final Loop loop;
    private double balance = MOST;
    private long countedNanos;

    ExtraRequests(Loop loop) {
        this.loop = loop;
        countedNanos = loop.nanos();
    }

    void answered() {
        balance += PER_ANSWER;
    }

    /** A server has been short of time, so nothing that can wait is sent for a while. */
    void late(long now) {
        balance = Math.min(balance, RESERVE);
        countedNanos = now + Peer.PROMPT_NANOS;
    }

    /** Pays, if it can, for a request that gets a read round a silent server. */
    public boolean spend() {
        return spendAbove(0);
    }

    /** Pays, if it has plenty, for a request that can wait. */
    boolean spendSpare() {
        return spendAbove(RESERVE);
    }

    private boolean spendAbove(int kept) {
        long now = loop.nanos();
        balance = Math.min(MOST, balance + PER_SECOND * Math.max(0, now - countedNanos) / 1e9);
        countedNanos = Math.max(countedNanos, now);
        if (balance < kept + 1) {
            return false;
        }
        balance--;
        return true;
    }
}
