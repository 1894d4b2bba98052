package dev.meander.server.transport;

import static dev.meander.server.base.Counters.Event.PEER_BATCHES;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.protocol.Ids;
import dev.meander.raft.Message;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Median;
import dev.meander.server.base.Services;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.base.Urgency;
import dev.meander.server.base.WitnessTokens;
import dev.meander.server.lease.Quiescence;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers what all ranges have to say to each other server into one message, and sends it when it is due. */
public final class Peers {
    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
    private static final int MAX_BATCH_BYTES = 2 << 20;
    /** The two clocks differ in rate, so an echo that was held for longer would blur the round trip. */
    private static final long MAX_HELD_NANOS = 50_000_000;

    private static final long RECONNECT_NANOS = 3_000_000_000L;

    /** What it needs of its own server. */
    public interface Host {
        /** Has {@link #flush} called soon. */
        void flushSoon();

        boolean hasRoom();

        /** Whether the log has stopped syncing. */
        boolean isDiskStuck();

        boolean isImporting();

        /** Whether it has yet to load the ranges that it started with. */
        boolean isLoading();

        /** Whether it has done so for longer than a write waits. */
        boolean logHangs();

        /** Whether the node is a fellow voter, or may be. */
        boolean sharesRangeWith(long node);

        /** Adds what else the server says of itself to a batch that is leaving. */
        void sign(PeerBatch.Builder batch, boolean hasVote);
    }

    public final FullnessReports fullness = new FullnessReports(this::keepsUp);

    private final Host host;
    private final Services services;
    private final TickIntervals intervals;
    private final Map<Long, Peer> peers = new HashMap<>();
    private final List<Peer> waiting = new ArrayList<>();
    private final Median roundTrip = new Median();
    private final Starvation starvation;
    private boolean stopping;

    /** When a peer was last found dead, some server began to straggle, or this one ended a stall. */
    private long failedNanos = Peer.NEVER;

    private long tickedNanos = Long.MAX_VALUE;
    private long wokeNanos = Peer.NEVER;

    private boolean catchingUp;
    private boolean distant;

    private long ticks;

    public Peers(Services services, TickIntervals intervals, Host host) {
        this.services = services;
        this.intervals = intervals;
        this.host = host;
        this.starvation = new Starvation(services.loop(), intervals.tickNanos());
    }

    /** The server's ticks so far. Silence is counted in these. */
    public long ticks() {
        return ticks;
    }

    public void countTick() {
        ticks++;
    }

    public Quiescence.Peer view(long node) {
        return get(node);
    }

    /** For people. */
    public String lastHeard(long node) {
        long heardNanos = get(node).heardNanos;
        return heardNanos == Peer.NEVER ? "never" : (services.loop().nanos() - heardNanos) / 1_000_000 + " ms ago";
    }

    /** {@code echoNanos} is the moment that the batch echoes, or 0 if it echoes an earlier start of this server. */
    public void heard(PeerBatch batch, long echoNanos, long nowNanos) {
        if (echoNanos != 0 && batch.getHeldNanos() < MAX_HELD_NANOS) {
            roundTrip.add(nowNanos - echoNanos - batch.getHeldNanos());
        }
        Peer peer = get(batch.getFrom());
        failedNanos = batch.getStraggling() && !peer.straggling ? nowNanos : failedNanos;
        // A server that shares no range with this one backs none of its leases.
        if (peer.metBoot != batch.getBoot()
                && (batch.getRaftCount() > 0 || !batch.getFrame().isEmpty() || host.sharesRangeWith(peer.node))) {
            changeToken(peer.metBoot == 0 ? Urgency.TICK : Urgency.ROUND);
            peer.metBoot = batch.getBoot();
        }
        services.tokens().hear(peer.node, WitnessTokens.token(batch.getBoot(), batch.getStartsMet()), nowNanos);
        peer.heard(batch, echoNanos, nowNanos, ticks);
        fullness.heard(batch);
    }

    /** Until a peer knows the new one, this server can confirm none of its leases. */
    private void changeToken(Urgency urgency) {
        services.tokens().meetStart();
        for (Peer peer : peers.values()) {
            if (peer.metBoot != 0 && ticks - peer.heardTick < 2L * intervals.election()) {
                batch(peer, urgency);
            }
        }
    }

    /** The node may be this one. */
    private Peer get(long node) {
        Peer peer = peers.get(node);
        if (peer == null) {
            peer = new Peer(node, intervals, services.loop().random());
            peers.put(node, peer);
        }
        return peer;
    }

    /** The batch that will go to this node with the next round. */
    public PeerBatch.Builder to(long node) {
        return to(node, Urgency.ROUND);
    }

    public PeerBatch.Builder to(long node, Urgency urgency) {
        return batch(get(node), urgency);
    }

    private PeerBatch.Builder batch(Peer peer, Urgency urgency) {
        if (peer.batch == null) {
            peer.batch = PeerBatch.newBuilder();
        }
        peer.dueOnTick |= urgency == Urgency.TICK;
        if (urgency == Urgency.ROUND && !peer.waiting) {
            peer.waiting = true;
            waiting.add(peer);
            host.flushSoon();
        }
        return peer.batch;
    }

    /** The reader of this range tells its leader's server how far it has applied the log. */
    public void sendApplied(long node, long range, long reader, long term, long index) {
        Peer peer = get(node);
        var _ = batch(peer, Urgency.ROUND);
        Frames.writeApplied(range, reader, term, index, peer.frame);
    }

    public Stream stream(long node, boolean ground) {
        Peer peer = get(node);
        if (peer.homes == null || peer.ground == null) {
            peer.homes = newStream(peer, false);
            peer.ground = newStream(peer, true);
        }
        return ground ? peer.ground : peer.homes;
    }

    private Stream newStream(Peer peer, boolean ground) {
        return new Stream(ground, services.loop().random(), peer.frame, urgency -> {
            batch(peer, urgency);
            if (peer.frame.size() > MAX_BATCH_BYTES) {
                transmit(peer);
            }
        });
    }

    public void send(Message message, Urgency urgency) {
        Peer peer = get(Ids.nodeOf(message.to));
        batch(peer, urgency);
        Frames.write(message, peer.frame);
        peer.share(ticks);
        peer.hasVote |= message.type == RaftMessage.Type.VOTE || message.type == RaftMessage.Type.VOTE_REPLY;
        peer.batchBytes += message.bytes();
        if (peer.batchBytes > MAX_BATCH_BYTES) {
            transmit(peer);
        }
    }

    /** From this loop to a usual peer's and back. */
    public long roundTripNanos() {
        return roundTrip.nanos();
    }

    public boolean isFull(long node) {
        Peer peer = peers.get(node);
        return peer != null && peer.full;
    }

    /** The node may be this one. It still answers heartbeats, but can save no entry. */
    public boolean logHangs(long node) {
        Peer peer = peers.get(node);
        return node == services.node() ? host.logHangs() : peer != null && peer.logHangs;
    }

    public boolean isOverdue(long node) {
        Peer peer = peers.get(node);
        return peer != null && peer.isOverdue(ticks);
    }

    /** For how long it has owed a sign of life. */
    public long silentTicks(long node) {
        Peer peer = peers.get(node);
        return peer == null ? 0 : peer.silentTicks(ticks);
    }

    public boolean isStopping(long node) {
        Peer peer = peers.get(node);
        return node == services.node() ? stopping : peer != null && peer.stopping;
    }

    /** Whether the node, which may be this one, has yet to load the ranges that it started with. */
    public boolean isLoading(long node) {
        Peer peer = peers.get(node);
        return node == services.node() ? host.isLoading() : peer != null && peer.loading;
    }

    /** Whether that peer says that its machine is keeping it from running. */
    public boolean isStraggling(long node) {
        Peer peer = peers.get(node);
        return peer != null && peer.straggling;
    }

    /** Whether a server that shares a range with this one has last said so. It may be silent for seconds at a time. */
    public boolean hasStraggler() {
        return peers.values().stream().anyMatch(peer -> peer.straggling && peer.isShared(ticks));
    }

    /** Whether a server has failed so lately that the writes which it held up may still be in the queues. */
    public boolean isCatchingUp() {
        return catchingUp;
    }

    /** When this server last came out of a stall as long as an election. What it waits for has had no time before that. */
    public long wokeNanos(long nowNanos) {
        if (nowNanos - intervals.election() * intervals.tickNanos() > tickedNanos) {
            wokeNanos = nowNanos;
        }
        return wokeNanos;
    }

    public void beginStopping() {
        stopping = true;
    }

    /** Whether this server should give up the ranges that it leads. */
    public boolean shouldHandOver() {
        return stopping || !host.hasRoom() || host.isDiskStuck() || starvation.isStraggling();
    }

    public boolean isNearlyStarved() {
        return starvation.isNear();
    }

    /** This server. */
    public boolean isStraggling() {
        return starvation.isStraggling();
    }

    /** Whether this server's round trips to all its peers are slow. */
    public boolean isDistant() {
        return distant;
    }

    /** Whether the node is in touch, has room and means to stay. A stuck disk gains nothing from a slow one. */
    public boolean canLead(long node) {
        Peer peer = peers.get(node);
        return node == services.node()
                || (peer != null
                        && !peer.full
                        && !peer.stopping
                        && !peer.straggling
                        && !(peer.diskSlow && host.isDiskStuck())
                        && isInTouch(peer));
    }

    /** One that waits for {@code vouch} counts as stopping. */
    private boolean keepsUp(long node) {
        Peer peer = peers.get(node);
        return peer != null && ticks - peer.echoedTick < intervals.election() + peer.lateTicks(ticks) && !peer.stopping;
    }

    private boolean isInTouch(Peer peer) {
        return ticks - peer.heardTick < intervals.election() + peer.lateTicks(ticks);
    }

    /** False if there was nothing to deliver. */
    public boolean deliverToSelf(Consumer<PeerBatch> inbox) {
        Peer self = peers.get(services.node());
        PeerBatch.Builder batch = self == null ? null : self.batch;
        if (self == null || batch == null) {
            return false;
        }
        self.batch = null;
        inbox.accept(batch.setFrom(self.node)
                .setFrame(UnsafeByteOperations.unsafeWrap(self.frame.take()))
                .build());
        return true;
    }

    public void flush() {
        long nowNanos = waiting.isEmpty() ? 0 : services.loop().nanos();
        for (Peer peer : waiting) {
            peer.waiting = false;
            long waitNanos = peer.waitNanos(nowNanos);
            if (waitNanos <= 0) {
                transmit(peer);
            } else if (!peer.paced) {
                peer.paced = true;
                services.loop().schedule(waitNanos, () -> endWait(peer));
            }
        }
        waiting.clear();
    }

    private void endWait(Peer peer) {
        peer.paced = false;
        if (peer.batch != null) {
            batch(peer, Urgency.ROUND);
        }
    }

    /** Sends what is due, and a sign of life where nothing else has gone. Returns whether idle replicas may rest. */
    public boolean tick(long nowNanos) {
        long tick = ticks;
        long tickNanos = intervals.tickNanos();
        watchStarvation(nowNanos);
        boolean calm = !shouldHandOver();
        for (Peer peer : peers.values()) {
            if (peer.dueOnTick || peer.isBeatDue(nowNanos, tick)) {
                batch(peer, Urgency.ROUND);
            }
            if (peer.homes != null && peer.ground != null && tick % intervals.election() == 0) {
                peer.homes.forgetOld();
                peer.ground.forgetOld();
            }
            calm &= peer.takeCalm(tick);
            failedNanos = peer.silentTicks(tick) == intervals.election() ? nowNanos : failedNanos;
            if (peer.silentTicks(tick) * tickNanos > 2 * RECONNECT_NANOS
                    && nowNanos - peer.reconnectedNanos > RECONNECT_NANOS) {
                reconnect(peer, nowNanos);
            }
        }
        failedNanos = Math.max(failedNanos, wokeNanos(nowNanos));
        tickedNanos = nowNanos;
        catchingUp = nowNanos - failedNanos < services.map().failover().catchUpNanos() || starvation.isUndecided();
        return calm;
    }

    private void watchStarvation(long nowNanos) {
        boolean was = starvation.isStraggling();
        distant = isDistantFromAll();
        starvation.countRefusals(services.counters().get(Counters.Event.REQUESTS_SHED), nowNanos);
        starvation.tick(
                nowNanos,
                host.isImporting(),
                distant,
                peers.values().stream().anyMatch(this::isAsideFirst),
                peers.values().stream()
                        .filter(this::wouldTakeWork)
                        .mapToLong(peer -> canLead(peer.node) ? peer.delayNanos : Starvation.MAX_DELAY_NANOS));
        if (starvation.isStraggling() && !was) {
            failedNanos = nowNanos;
            LOG.warn(
                    "this server is being kept from running, or its network is slow: it gives up its leads and leases until that ends");
        } else if (was && !starvation.isStraggling()) {
            LOG.info("this server takes leads and leases again");
        }
    }

    /**
     * Those that share no range would only dilute a lost zone's share. Two followers are heard only once a beat of the log, so
     * a short silence between them says nothing.
     */
    private boolean wouldTakeWork(Peer peer) {
        return peer.node != services.node()
                && host.sharesRangeWith(peer.node)
                && (isInTouch(peer) || peer.isShared(ticks) || ticks - peer.heardTick > 2L * intervals.election());
    }

    /** One slow link may be the other server's fault. */
    private boolean isDistantFromAll() {
        List<Peer> heard = peers.values().stream()
                .filter(peer -> peer.node != services.node() && peer.isShared(ticks) && isInTouch(peer))
                .toList();
        return heard.size() > 1 && heard.stream().allMatch(Peer::isDistant);
    }

    /** Of two that stepped aside before either heard of the other, the one with the lower id stays there. */
    private boolean isAsideFirst(Peer peer) {
        return peer.straggling
                && isInTouch(peer)
                && host.sharesRangeWith(peer.node)
                && (!starvation.isStraggling() || peer.node < services.node());
    }

    /** After a partition, a new connection recovers sooner than TCP's backed-off retransmission. */
    private void reconnect(Peer peer, long nowNanos) {
        peer.reconnectedNanos = nowNanos;
        String address = services.addressOf(peer.node);
        Server server = services.map().server(peer.node);
        // The address of a replaced disk is most often that of its successor, whose link is sound.
        if (address != null && server != null && server.getState() != Server.State.REPLACED && !isHeard(address)) {
            services.calls().disconnect(address);
        }
    }

    /** Another node may have a silent one's address before the control range says so. */
    private boolean isHeard(String address) {
        return peers.values().stream()
                .anyMatch(peer -> isInTouch(peer) && address.equals(services.addressOf(peer.node)));
    }

    private void transmit(Peer peer) {
        PeerBatch.Builder batch = peer.batch;
        peer.batch = null;
        peer.batchBytes = 0;
        boolean hasVote = peer.hasVote;
        peer.hasVote = false;
        if (peer.homes != null && peer.ground != null) {
            peer.homes.writeCounts();
            peer.ground.writeCounts();
        }
        byte[] frame = peer.frame.take();
        peer.dueOnTick = false;
        String address = services.addressOf(peer.node);
        if (batch != null && address != null) {
            batch.setFrom(services.node())
                    .setTo(peer.node)
                    .setFrame(UnsafeByteOperations.unsafeWrap(frame))
                    .setDiskFull(!host.hasRoom())
                    .setLogHangs(host.logHangs())
                    .setStopping(stopping)
                    .setLoading(host.isLoading())
                    .setStartsMet(services.tokens().startsMet())
                    .setDelayMicros((int) (starvation.delayNanos() / 1000))
                    .setStraggling(starvation.isStraggling());
            peer.sign(batch, services.loop().nanos());
            if (host.hasRoom() && !host.isDiskStuck()) {
                fullness.sign(batch);
            }
            host.sign(batch, hasVote);
            services.counters().count(PEER_BATCHES);
            services.calls()
                    .send(
                            address,
                            dev.meander.wire.Message.newBuilder()
                                    .setClock(services.clock().now())
                                    .setPeer(batch));
        }
    }
}
