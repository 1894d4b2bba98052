package dev.meander.client.internal.routing;

import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Loop;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Pings the quiet replicas of ranges that were lately read, so that each end of the link has a recent reading of the
 * other's clock. Without one, the server must renew its lease before it answers, and a query of several replies must ask
 * another server for the time ({@link Stopwatch}). Each costs a round trip, and the first is not to be had during an
 * election.
 */
public final class KeepAlive {
    private static final long SWEEP_NANOS = 1_000_000_000L;
    private static final long QUIET_NANOS = 2_000_000_000L;
    private static final long KEEP_NANOS = 300_000_000_000L;

    private final Loop loop;
    private final Peers peers;
    private final Set<Peer> kept = new LinkedHashSet<>();
    private boolean closed;

    KeepAlive(Loop loop, Peers peers) {
        this.loop = loop;
        this.peers = peers;
    }

    /** The route is being read at this server, and may next be read at any of its replicas. */
    public void reading(Route route, Peer asked, long nowNanos) {
        if (nowNanos - asked.readNanos < SWEEP_NANOS) {
            return;
        }
        asked.readNanos = nowNanos;
        for (long voter : route.range().getMembers().getVotersList()) {
            Peer peer = peers.ofReplica(voter);
            if (peer != null) {
                peer.keptUntilNanos = nowNanos + KEEP_NANOS;
                if (kept.isEmpty()) {
                    loop.schedule(SWEEP_NANOS, this::sweep);
                }
                if (kept.add(peer) && !peer.equals(asked)) {
                    pingIfQuiet(peer, nowNanos);
                }
            }
        }
    }

    void close() {
        closed = true;
    }

    private void sweep() {
        long now = loop.nanos();
        kept.removeIf(peer -> closed || now > peer.keptUntilNanos);
        kept.forEach(peer -> pingIfQuiet(peer, now));
        if (!kept.isEmpty()) {
            loop.schedule(SWEEP_NANOS, this::sweep);
        }
    }

    private void pingIfQuiet(Peer peer, long nowNanos) {
        if (nowNanos - peer.stampedNanos >= QUIET_NANOS) {
            peers.probe(peer);
        }
    }
}
