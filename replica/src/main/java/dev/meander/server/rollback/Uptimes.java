package dev.meander.server.rollback;

import dev.meander.protocol.Clocks;
import dev.meander.wire.Testimony;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a starting server which others have run since before it stopped, so that their disks cannot have been set back meanwhile.
 * Most of them never sighted it, so it compares their uptimes with how long its peers have missed it. Both are counted back from
 * this server's start.
 */
final class Uptimes {
    private final long startNanos;
    /** By node, the least that it had run. Negative if it started later. */
    private final Map<Long, Long> ranNanos = new HashMap<>();
    /** By peer, the most that had passed since its last sighting. */
    private final Map<Long, Long> missedNanos = new HashMap<>();

    Uptimes(long startNanos) {
        this.startNanos = startNanos;
    }

    /** {@code sawItStop} if the node has a current sighting at first hand. */
    void add(long node, Testimony testimony, boolean sawItStop, long nowNanos) {
        ranNanos.put(node, (long) (testimony.getUptimeNanos() / Clocks.DRIFT) - (nowNanos - startNanos));
        if (sawItStop && testimony.hasUnsightedNanos()) {
            missedNanos.putIfAbsent(node, (long) (testimony.getUnsightedNanos() * Clocks.DRIFT));
        }
    }

    /** It takes the longest absence, since a peer's clock may have stood still. False if no peer has run throughout. */
    boolean ranThroughout(long node) {
        return !missedNanos.isEmpty() && ranNanos.getOrDefault(node, 0L) > Collections.max(missedNanos.values());
    }
}
