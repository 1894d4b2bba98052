package dev.meander.client.internal.routing;

import dev.meander.protocol.Attention;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.FlatReply;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Origin;
import dev.meander.protocol.Relayed;
import dev.meander.protocol.WholeAnswer;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Server;
import dev.meander.wire.Warmth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls to servers, and what their replies teach: who is healthy, and the version clock. */
public final class Peers {
    static final long PING_TIMEOUT_NANOS = 3_000_000_000L;
    /** An answer up to this size takes about as long as any other. */
    private static final int SMALL_REPLY_BYTES = 64 << 10;

    /** About the time that a page of a large answer takes to come. */
    private static final long PAGE_NANOS = 1_000_000;

    private static final long PROGRESS_NANOS = 300_000_000;
    private static final long MIN_SLOW_NANOS = 2_000_000;

    /** Linux holds back a bare acknowledgement for 40 ms, in case data comes for it to ride on. */
    private static final long DELAYED_ACK_NANOS = 38_000_000;

    /** Among up to so many servers, links are seldom idle, and a liking for the last ones used would leave others unused. */
    private static final int FEW_SERVERS = 12;

    public final Stamps stamps;
    public final PastClock pastClock = new PastClock();
    public final ExtraRequests extras;

    /** How far the cluster's time is ahead of the loop's. */
    private long timeAheadMillis;

    /** That is from a server that knew it, so no guess of another replaces it. */
    private boolean knowsTime;

    private final Loop loop;
    private final Attention attention;
    private final SharedQueue sharedQueue;
    private final Calls calls;
    /** Reads and pings have links of their own, which a server gives to its query threads. */
    private final Calls reads;

    private final HedgeDelay hedgeDelay;
    private final ClusterMap map;
    private final Map<Long, Peer> byNode = new HashMap<>();

    /** Some of those, by the low bits of their ids. A search looks up a dozen, which in the map would each box a number. */
    private final @Nullable Peer[] recent = new Peer[1024];

    /** The map's servers, as {@link #byNode} has them. */
    private List<Server> listed = List.of();

    private @Nullable Peer lastHeard;

    private final Backlog backlog;
    private final OverloadDetector overload;
    private volatile long pagingUntilNanos;
    private final ReadsInFlight inFlight = new ReadsInFlight();

    Peers(
            Loop loop,
            Calls calls,
            Calls reads,
            ClusterMap map,
            HedgeDelay hedgeDelay,
            Stamps stamps,
            Backlog backlog,
            OverloadDetector overload) {
        this.overload = overload;
        this.backlog = backlog;
        this.map = map;
        this.loop = loop;
        this.attention = new Attention(loop);
        this.sharedQueue = new SharedQueue(attention);
        this.stamps = stamps;
        this.extras = new ExtraRequests(loop);
        this.calls = calls;
        this.reads = reads;
        this.hedgeDelay = hedgeDelay;
    }

    /** For a call that may rightly take long. */
    public void call(Peer peer, Message.Builder request, long timeoutNanos, Consumer<Message> onReply) {
        send(peer, calls, request, timeoutNanos, reply -> {
            heard(peer, peer.callDetector, reply, loop.nanos());
            onReply.accept(reply);
        });
    }

    /** For a call that a healthy server answers at once. If {@code timed}, its delay says how fast the server is. */
    public void read(Peer peer, Message.Builder request, long timeoutNanos, boolean timed, Consumer<Message> onReply) {
        long sent = loop.nanos();
        boolean ping = request.hasPing();
        sentRead(peer, timed, ping, sent);
        send(peer, reads, request, timeoutNanos, reply -> {
            endedRead(peer, sent, timed, ping, reply);
            onReply.accept(reply);
        });
    }

    /** As {@link #read}, for a {@link FlatRequest#isPlain plain} search that goes straight to its server. Returns the call's number. */
    public long search(
            Peer peer, QueryRequest query, Origin origin, long now, Duration timeout, Calls.FlatReplies onReply) {
        return readFlat(peer, query, origin, now, timeout.toNanos(), onReply);
    }

    private long readFlat(
            Peer peer,
            @Nullable QueryRequest query,
            Origin origin,
            long sent,
            long timeoutNanos,
            Calls.FlatReplies onReply) {
        sentRead(peer, true, query == null, sent);
        int timeoutMs = query == null ? 0 : timeoutMs(timeoutNanos);
        return reads.call(
                peer.server.getAddress(), query, timeoutMs, origin, sent + timeoutNanos, new Calls.FlatReplies() {
                    @Override
                    public void accept(Message reply) {
                        endedRead(peer, sent, true, query == null, reply);
                        onReply.accept(reply);
                    }

                    @Override
                    public void acceptFlat(FlatReply reply) {
                        endedRead(peer, sent, reply);
                        onReply.acceptFlat(reply);
                    }
                });
    }

    private void endedRead(Peer peer, long sent, FlatReply reply) {
        long now = loop.nanos();
        FlatReply.Header header = reply.header();
        peer.displaced = false;
        heard(peer, peer.detector, header.warmth(), header.clock(), header.version(), now);
        if (reply instanceof WholeAnswer whole) {
            extras.answered();
            heardTime(whole.timeMs(), whole.timeIsGuessed(), now);
            endedRead(peer, sent, true, isSmallAnswer(whole.rowGroups().size()), now);
            double ease = Window.easeOf(header.queuedMs());
            if (ease < 0) {
                late(peer, now);
            }
            answered(peer.reads, ease, sent, now);
        } else {
            endedRead(peer, sent, false, true, now);
        }
    }

    /** See {@link Replicas#mirror}. */
    public void sendCopy(Peer peer, Message.Builder request) {
        read(peer, request, PING_TIMEOUT_NANOS, true, reply -> {});
    }

    /** The account of every request on a read link. One {@code endedRead} must follow. */
    private void sentRead(Peer peer, boolean timed, boolean ping, long now) {
        peer.detector.owe(now);
        if (!ping) {
            peer.reads.sent(1, now);
        }
        if (!timed) {
            pagingUntilNanos = now + PAGE_NANOS;
        } else if (!ping && peer.gathered++ == 0) {
            loop.execute(() -> peer.gathered = 0);
        }
        reads.setCluster(calls.cluster());
    }

    private void endedRead(Peer peer, long sent, boolean timed, boolean ping, Message reply) {
        long now = loop.nanos();
        heard(peer, peer.detector, reply, now);
        endedRead(peer, sent, reply.hasQueryReply() || reply.hasFetchReply(), timed && isSmallAnswer(reply), now);
        if (!ping) {
            ended(peer, peer.reads, reply, sent, now);
        }
    }

    /** What holds for a reply in any encoding, once it has been heard. {@code timed}: its delay says how fast the server is. */
    private void endedRead(Peer peer, long sent, boolean hasRows, boolean timed, long now) {
        peer.detector.settle();
        if (hasRows) {
            peer.detector.answeredRead(sent);
        }
        if (timed) {
            peer.observe(now - sent, slowNanos(), now);
            sharedQueue.observe(peer, now - sent, now);
            inFlight.observe(now - sent, listed.size());
        }
    }

    /** As {@link #call}, for a question to a leader, which needs room among its {@link Peer#lookups}. */
    public void lookUp(Peer peer, Message.Builder request, long timeoutNanos, Consumer<Message> onReply) {
        long sent = loop.nanos();
        peer.lookups.sent(1, sent);
        call(peer, request, timeoutNanos, reply -> {
            ended(peer, peer.lookups, reply, sent, loop.nanos());
            onReply.accept(reply);
        });
    }

    private void ended(Peer peer, Window window, Message reply, long sentNanos, long now) {
        if (isLost(reply)) {
            window.ended(1, sentNanos);
            window.lost(peer, now);
        } else if (Window.isBusy(reply.getFailure())) {
            window.ended(1, sentNanos);
            window.refused(1, sentNanos, now);
            backlog.replied(window, now);
        } else {
            answered(window, Math.min(isUseful(reply) ? 1 : 0, Window.easeOf(reply)), sentNanos, now);
        }
    }

    /** For a reply in any encoding that is no refusal. */
    private void answered(Window window, double ease, long sentNanos, long now) {
        window.ended(1, sentNanos);
        window.answered(1, Math.min(ease, sharedQueue.ease()), sentNanos, now);
        backlog.replied(window, now);
    }

    /** A replica that has no lease, or has yet to load its ranges, replies quickly and answers nothing. */
    private static boolean isUseful(Message reply) {
        QueryReply query = reply.getQueryReply();
        return !reply.hasFailure()
                && (!reply.hasQueryReply() || query.getWhole() || query.getAnsweredCount() > 0 || query.hasReadUpTo());
    }

    /** See {@link ReadsInFlight}. From any thread. */
    public double harmlessReads() {
        return inFlight.harmlessReads();
    }

    /** Whether a request on the read link now would carry the acknowledgement of its last reply, and so save a packet. */
    boolean savesPacket(Peer peer, long now) {
        return listed.size() > FEW_SERVERS
                && peer.detector.owed() == 0
                && now - peer.detector.heardNanos() < DELAYED_ACK_NANOS;
    }

    /** Whether a page of a large answer is on its way, for which small reads would wait at both ends. From any thread. */
    public boolean isPaging(long now) {
        return now < pagingUntilNanos;
    }

    /** Tells the server that a read is no longer wanted. It is answered all the same, though perhaps without work. */
    public void cancel(Peer peer, long call) {
        // Behind a relay the read has another number.
        if (peer.relay == null) {
            reads.send(peer.server.getAddress(), Message.newBuilder().setCancel(call));
        }
    }

    /** Whether the reply's delay says how fast its server is. */
    public static boolean isSmallAnswer(Message reply) {
        return !reply.hasFailure() && isSmallAnswer(reply.getSerializedSize());
    }

    public static boolean isSmallAnswer(int bytes) {
        return bytes <= SMALL_REPLY_BYTES;
    }

    /** Counts as heard the bytes of a large reply that is still coming. To be called before a silence is acted on. */
    public void listen(Peer peer, long now) {
        long quiet = reads.quietNanos(peer.server.getAddress());
        if (peer.relay == null && quiet < peer.silenceNanos(now)) {
            peer.detector.heard(now - quiet);
        }
    }

    /** Whether the server has answered a read that was sent after this time. */
    public static boolean hasOvertaken(Peer peer, long sentNanos) {
        return peer.detector.hasOvertaken(sentNanos);
    }

    /** Whether the request or its reply was lost on the way, so that the failure is not the server's word. */
    public static boolean isLost(Message reply) {
        return reply.getCall() == 0 && reply.hasFailure();
    }

    /** A server turns away a wrong token by closing the link, which waiting will not cure. */
    public static Failure failureOf(Message reply) {
        return Wire.failureOf(reply);
    }

    /** Pings the server, unless a ping is under way or one was sent just now. */
    public void probe(Peer peer) {
        long now = loop.nanos();
        if (peer.detector.startsPing(peer.expectedNanos(now), now, extras)) {
            ping(peer, reply -> peer.detector.pingEnded());
        }
        if (peer.callDetector.isDown(now)) {
            watch(peer);
        }
    }

    /** Asks a loading server now and then how far it has come. That spares it all searches of the ground that it lacks. */
    public void followLoading(Peer peer, long now) {
        if (peer.isLoading() && now >= peer.askProgressNanos) {
            peer.askProgressNanos = Long.MAX_VALUE;
            ping(peer, reply -> {
                peer.unloaded = reply.getPing().getUnloaded();
                peer.askProgressNanos = loop.nanos() + PROGRESS_NANOS;
            });
        }
    }

    /** Of a server that is called directly. */
    void pingWitness(Peer peer, Calls.FlatReplies onReply) {
        readFlat(peer, null, Origin.NONE, loop.nanos(), PING_TIMEOUT_NANOS, onReply);
    }

    private void ping(Peer peer, Consumer<Message> onReply) {
        read(peer, Message.newBuilder().setPing(Ping.getDefaultInstance()), PING_TIMEOUT_NANOS, true, onReply);
    }

    Stream<Peer> all() {
        return byNode().values().stream();
    }

    /** Called while a slow {@link #call} is in flight, to tell a server that is at work from one that has frozen. */
    public void watch(Peer peer) {
        FailureDetector detector = peer.callDetector;
        long now = loop.nanos();
        if (now - detector.heardNanos() > FailureDetector.STALLED_NANOS && detector.startsPing(0, now, extras)) {
            detector.owe(now);
            call(peer, Message.newBuilder().setPing(Ping.getDefaultInstance()), PING_TIMEOUT_NANOS, reply -> {
                detector.settle();
                detector.pingEnded();
            });
        }
    }

    /** Likewise, once the call is slow. A link that is seldom used was quiet before the call, which says nothing. */
    public void watch(Peer peer, long sentNanos) {
        if (loop.nanos() - sentNanos > FailureDetector.STALLED_NANOS) {
            watch(peer);
        }
    }

    /** The silence, or the usual delay, past which a server is kept out of use and its reads are hedged. */
    public long slowNanos() {
        return Math.max(MIN_SLOW_NANOS, 2 * hedgeDelay.nanos());
    }

    /** Null if the map does not know the server, or it has gone for good. */
    @Nullable
    Peer ofReplica(long replica) {
        Map<Long, Peer> all = byNode();
        long node = Ids.nodeOf(replica);
        int slot = (int) node & (recent.length - 1);
        Peer peer = recent[slot];
        if (peer == null || peer.node() != node) {
            peer = all.get(node);
            recent[slot] = peer;
        }
        return peer;
    }

    /** For a message: it is down, or its link for reads has closed since it was last asked. */
    boolean seemsAway(Peer peer) {
        return peer.isDown(loop.nanos()) || reads.hasClosed(peer.server.getAddress());
    }

    /** The voters through which one that is down may be tried. A relay would only add to the work of any that is late. */
    List<Peer> relays(Members members, long now) {
        List<Peer> relays = new ArrayList<>();
        for (long voter : members.getVotersList()) {
            Peer peer = ofReplica(voter);
            if (peer != null && peer.isPrompt(now)) {
                relays.add(peer);
            }
        }
        return relays;
    }

    /** The server that answered last, if any has. */
    @Nullable
    Peer lastHeard() {
        return lastHeard;
    }

    void close() {
        reads.close();
    }

    @SuppressWarnings("ReferenceEquality") // the map keeps its list until a server changes
    private Map<Long, Peer> byNode() {
        List<Server> servers = map.servers();
        if (servers != listed) {
            servers.forEach(this::learn);
            listed = servers;
            Arrays.fill(recent, null);
        }
        return byNode;
    }

    private void learn(Server server) {
        if (server.getState() == Server.State.GONE) {
            byNode.remove(server.getId());
        } else {
            byNode.computeIfAbsent(server.getId(), id -> new Peer(server, attention)).server = server;
        }
    }

    /** Tells the server not to begin the request once this time has passed. */
    public static void setTimeout(Message.Builder request, long nanos) {
        request.setTimeoutMs(timeoutMs(nanos));
    }

    private static int timeoutMs(long nanos) {
        return (int) Math.max(1, nanos / 1_000_000);
    }

    private void send(Peer peer, Calls direct, Message.Builder request, long timeoutNanos, Consumer<Message> onReply) {
        if (request.getTimeoutMs() == 0 && !request.hasPing()) {
            setTimeout(request, timeoutNanos);
        }
        if (peer.relay == null) {
            direct.call(peer.server.getAddress(), request, timeoutNanos, onReply);
        } else {
            Relayed.call(calls, peer.relay.server.getAddress(), peer.server.getId(), request, timeoutNanos, onReply);
        }
    }

    private void late(Peer peer, long now) {
        peer.lateNanos = now;
        extras.late(now);
    }

    /** The time by which items expire, as the last reply to a read told it. */
    public long timeMillis() {
        return loop.nanos() / 1_000_000 + timeAheadMillis;
    }

    private void heard(Peer peer, FailureDetector detector, Message reply, long now) {
        peer.displaced = reply.getFailure().getCause().equals(Wire.OTHER_CLUSTER);
        if (isLost(reply)) {
            detector.lost(reply.getFailure().getCode() == Failure.Code.NOT_SENT, now);
            return;
        }
        if (!reply.hasPing() && !reply.hasFailure()) {
            extras.answered();
        }
        if (Window.easeOf(reply) < 0 || Window.isBusy(reply.getFailure())) {
            late(peer, now);
        }
        heard(peer, detector, reply.getWarmth(), reply.getClock(), reply.getVersion(), now);
        heardTime(reply.getTimeMs(), reply.getTimeIsGuessed(), now);
    }

    private void heard(Peer peer, FailureDetector detector, Warmth warmth, long clock, int version, long now) {
        if (peer.isStalled(now)) {
            peer.reads.restart(now);
            late(peer, now);
            if (peer.isDown(now)) {
                overload.cameBack(now);
            }
        }
        detector.heard(now);
        peer.warmth = warmth;
        if (peer.isCold()) {
            peer.reads.beWary(now);
            if (peer.reads.inFlight(now) > 0) {
                overload.neededCold(now);
            }
        }
        peer.warmthNanos = now;
        lastHeard = peer.relay == null ? peer : lastHeard;
        if (clock != 0) {
            peer.clockAheadMicros = clock - now / 1000;
            pastClock.heard(peer.clockAheadMicros, now);
            peer.clusterVersion = version;
        }
    }

    private void heardTime(long timeMs, boolean guessed, long now) {
        if (timeMs != 0 && !(guessed && knowsTime)) {
            knowsTime = !guessed;
            timeAheadMillis = timeMs - now / 1_000_000;
        }
    }
}
