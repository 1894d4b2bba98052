package dev.meander.server.base;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a witness whose causal clock has run on since a lease was asked for from one that a restart may have set back.
 * A server's <em>token</em> changes when it starts, and when it meets a start of another server, which may have forgotten
 * the time at which it backed a lease. A lease's holder names the tokens that it knew before it asked, and a witness
 * counts only while it still has one of them.
 *
 * <p>Any thread may read it, but only the loop may change it.
 */
public final class WitnessTokens {
    private record Heard(long token, long sinceNanos) {}

    private final Map<Long, Heard> peers = new ConcurrentHashMap<>();
    private volatile long startsMet;

    /** {@code boot} is random for each start of the server whose token it is. */
    public static long token(long boot, long startsMet) {
        return boot + startsMet;
    }

    public long startsMet() {
        return startsMet;
    }

    /** Before anything is done on the word of that start. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // only the loop writes it
    public void meetStart() {
        startsMet++;
    }

    public void hear(long node, long token, long nowNanos) {
        Heard known = peers.get(node);
        if (known == null || known.token != token) {
            peers.put(node, new Heard(token, nowNanos));
        }
    }

    /** The node's token, if this server has known it since before that moment. */
    public OptionalLong knownBefore(long node, long nanos) {
        Heard known = peers.get(node);
        // Strictly before: a whole pause fits between two equal readings.
        return known != null && known.sinceNanos < nanos ? OptionalLong.of(known.token) : OptionalLong.empty();
    }
}
