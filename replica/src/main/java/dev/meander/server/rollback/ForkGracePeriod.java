package dev.meander.server.rollback;

import java.util.HashMap;
import java.util.Map;

/**
 * Gives a silent voter time to report a fork before a replica is overwritten or deleted. A server that has been cut off
 * may hear from the leader of the other side first.
 */
final class ForkGracePeriod {
    private final Map<Long, Long> heardNanos = new HashMap<>();
    /** For a node that has been silent since: when the wait for it ends. */
    private final Map<Long, Long> waitEndNanos = new HashMap<>();

    private final long recentNanos;
    private final long waitNanos;

    ForkGracePeriod(long recentNanos, long waitNanos) {
        this.recentNanos = recentNanos;
        this.waitNanos = waitNanos;
    }

    void heard(long node, long nowNanos) {
        heardNanos.put(node, nowNanos);
        waitEndNanos.remove(node);
    }

    /** A starting server has done its waiting. */
    void waited(long node, long nowNanos) {
        waitEndNanos.put(node, nowNanos);
    }

    boolean isInTouch(long node, long nowNanos) {
        Long heard = heardNanos.get(node);
        return heard != null && nowNanos - heard <= recentNanos;
    }

    /** The first call for a silent node begins the wait. */
    boolean isAwaited(long node, long nowNanos) {
        return !isInTouch(node, nowNanos)
                && nowNanos < waitEndNanos.computeIfAbsent(node, silent -> nowNanos + waitNanos);
    }
}
