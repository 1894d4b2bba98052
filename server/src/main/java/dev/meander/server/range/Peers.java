package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.PEER_BATCHES;

import dev.meander.protocol.Ids;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gathers what all ranges have to say to each other server into one message, and knows who has been heard from. */
final class Peers {
    private static final int MAX_BATCH_BYTES = 2 << 20;
    private static final long RECENT_NANOS = 1_000_000_000L;
    private static final long RECONNECT_NANOS = 3_000_000_000L;

    private static final class Peer {
        final long node;
        PeerBatch.@Nullable Builder batch;
        int batchBytes;
        boolean waiting;
        long heardNanos = Long.MIN_VALUE / 2;
        /** Since when Raft messages to it have gone unanswered, or 0. */
        long unansweredNanos;

        /** When a Raft message last went to it. */
        long sharedNanos = Long.MIN_VALUE / 2;

        boolean full;
        boolean stopping;

        Peer(long node) {
            this.node = node;
        }
    }

    private final Replicas replicas;
    private final Services services;
    private final Map<Long, Peer> peers = new HashMap<>();
    private final List<Peer> waiting = new ArrayList<>();
    private boolean stopping;
    private long tickNanos;

    Peers(Replicas replicas) {
        this.replicas = replicas;
        this.services = replicas.services;
    }

    /** The batch that will next go to this node, which may be this one. */
    PeerBatch.Builder to(long node) {
        return batch(peers.computeIfAbsent(node, Peer::new), true);
    }

    private PeerBatch.Builder batch(Peer peer, boolean urgent) {
        if (peer.batch == null) {
            peer.batch = PeerBatch.newBuilder();
        }
        if (urgent && !peer.waiting) {
            peer.waiting = true;
            waiting.add(peer);
            replicas.flushSoon();
        }
        return peer.batch;
    }

    /** A message that is not urgent goes with the next that is, or on the next tick. */
    void send(RaftMessage message, boolean urgent) {
        Peer peer = peers.computeIfAbsent(Ids.nodeOf(message.getTo()), Peer::new);
        batch(peer, urgent).addRaft(message);
        peer.sharedNanos = tickNanos;
        if (peer.unansweredNanos == 0) {
            peer.unansweredNanos = services.loop().nanos();
        }
        peer.batchBytes += message.getSerializedSize();
        if (peer.batchBytes > MAX_BATCH_BYTES) {
            transmit(peer);
        }
    }

    /** Whether the batch may be acted on. */
    boolean admit(PeerBatch batch) {
        if (batch.getTo() != services.node() || !replicas.witness.admit(batch)) {
            return false;
        }
        Peer peer = peers.computeIfAbsent(batch.getFrom(), Peer::new);
        peer.heardNanos = services.loop().nanos();
        peer.unansweredNanos = 0;
        peer.full = batch.getDiskFull();
        peer.stopping = batch.getStopping();
        return true;
    }

    boolean isFull(long node) {
        Peer peer = peers.get(node);
        return peer != null && peer.full;
    }

    boolean isStopping(long node) {
        Peer peer = peers.get(node);
        return node == services.node() ? stopping : peer != null && peer.stopping;
    }

    boolean isStopping() {
        return stopping;
    }

    void beginStopping() {
        stopping = true;
    }

    /** Whether the node is in touch, has room and means to stay. */
    boolean canLead(long node) {
        Peer peer = peers.get(node);
        return node == services.node()
                || (peer != null
                        && !peer.full
                        && !peer.stopping
                        && services.loop().nanos() - peer.heardNanos < RECENT_NANOS);
    }

    /** False if there was nothing to deliver. */
    boolean deliverToSelf(Inbox inbox) {
        Peer self = peers.get(services.node());
        PeerBatch.Builder batch = self == null ? null : self.batch;
        if (self == null || batch == null) {
            return false;
        }
        self.batch = null;
        inbox.deliver(batch.setFrom(self.node).build());
        return true;
    }

    void flush() {
        for (Peer peer : waiting) {
            peer.waiting = false;
            transmit(peer);
        }
        waiting.clear();
    }

    /** Sends every server that shares a range a sign of life, and returns whether all of those are sending theirs. */
    boolean tick(long nowNanos) {
        tickNanos = nowNanos;
        long silenceNanos = services.settings().nanos(Setting.TICK_MS) * 3 / 2;
        boolean allHeard = true;
        for (Peer peer : peers.values()) {
            if (nowNanos - peer.sharedNanos < 8 * silenceNanos) {
                to(peer.node);
                allHeard &= nowNanos - peer.heardNanos < silenceNanos;
            }
            if (peer.unansweredNanos != 0 && nowNanos - peer.unansweredNanos > RECONNECT_NANOS) {
                peer.unansweredNanos = 0;
                String address = services.addressOf(peer.node);
                // After a partition, a new connection recovers sooner than TCP's backed-off retransmission.
                if (address != null && nowNanos - peer.heardNanos > 2 * RECONNECT_NANOS) {
                    services.calls().disconnect(address);
                }
            }
        }
        return allHeard;
    }

    private void transmit(Peer peer) {
        PeerBatch.Builder batch = peer.batch;
        peer.batch = null;
        peer.batchBytes = 0;
        String address = services.addressOf(peer.node);
        if (batch != null && address != null) {
            batch.setFrom(services.node())
                    .setTo(peer.node)
                    .setDiskFull(!replicas.persistence.hasRoom())
                    .setStopping(stopping);
            replicas.witness.sign(batch);
            services.counters().count(PEER_BATCHES);
            services.calls()
                    .send(
                            address,
                            Message.newBuilder()
                                    .setClock(services.clock().now())
                                    .setPeer(batch));
        }
    }
}
