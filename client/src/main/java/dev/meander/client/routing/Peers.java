package dev.meander.client.routing;

import dev.meander.protocol.Calls;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Relayed;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.Server;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls to servers, and what their replies teach: who is healthy, and the version clock. */
public final class Peers {
    private static final long PING_TIMEOUT_NANOS = 3_000_000_000L;
    private static final long MIN_PROBE_GAP_NANOS = 5_000_000;
    private static final long DOWN_PROBE_GAP_NANOS = 100_000_000;
    private static final long WATCH_NANOS = 250_000_000;
    private static final long MIN_SLOW_NANOS = 2_000_000;

    public final Stamps stamps;

    private final Loop loop;
    private final Calls calls;
    private final HedgeDelay hedgeDelay;
    private final Map<Long, Peer> byNode = new HashMap<>();
    private @Nullable Peer lastHeard;

    Peers(Loop loop, Calls calls, HedgeDelay hedgeDelay) {
        this.loop = loop;
        this.stamps = new Stamps(loop);
        this.calls = calls;
        this.hedgeDelay = hedgeDelay;
    }

    /** For a call that may rightly take long. */
    public void call(Peer peer, Message.Builder request, long timeoutNanos, Consumer<Message> onReply) {
        send(peer, request, timeoutNanos, reply -> {
            heard(peer, reply, loop.nanos());
            onReply.accept(reply);
        });
    }

    /** For a call that a healthy server answers at once. If {@code timed}, its delay says how fast the server is. */
    public void read(Peer peer, Message.Builder request, long timeoutNanos, boolean timed, Consumer<Message> onReply) {
        long sent = loop.nanos();
        peer.owe(sent);
        peer.stampedNanos = sent;
        request.setNanos(sent).setMachine(loop.machine());
        if (timed && !request.hasPing() && peer.gathered++ == 0) {
            loop.execute(() -> peer.gathered = 0);
        }
        send(peer, request, timeoutNanos, reply -> {
            long now = loop.nanos();
            peer.settle();
            if (!isLost(reply) && peer.relay == null) {
                peer.observeClock(reply, now);
            }
            heard(peer, reply, now);
            if (timed && !reply.hasFailure()) {
                peer.observe(now - sent, slowNanos(), now);
            }
            onReply.accept(reply);
        });
    }

    /** Whether the request or its reply was lost on the way, so that the failure is not the server's word. */
    public static boolean isLost(Message reply) {
        return reply.getCall() == 0 && reply.hasFailure();
    }

    /** A server turns away a wrong token by closing the link, which waiting will not cure. */
    public static Failure failureOf(Message reply) {
        Failure failure = reply.getFailure();
        return isLost(reply) && failure.getMessage().contains(": unauthorized: ")
                ? failure.toBuilder().setCode(Failure.Code.UNAUTHORIZED).build()
                : failure;
    }

    /** Pings the server, unless a ping is under way or one was sent just now. */
    public void probe(Peer peer) {
        long now = loop.nanos();
        long gap = peer.failed ? DOWN_PROBE_GAP_NANOS : Math.max(MIN_PROBE_GAP_NANOS, 2 * peer.expectedNanos(now));
        if (!peer.pinging && now - peer.pingedNanos >= Math.min(gap, WATCH_NANOS)) {
            peer.pinging = true;
            peer.pingedNanos = now;
            ping(peer, reply -> peer.pinging = false);
        }
    }

    void ping(Peer peer, Consumer<Message> onReply) {
        read(peer, Message.newBuilder().setPing(Ping.getDefaultInstance()), PING_TIMEOUT_NANOS, true, onReply);
    }

    Stream<Peer> all() {
        return byNode.values().stream();
    }

    /** Called while a slow call is in flight, to tell a server that is at work from one that has frozen. */
    public void watch(Peer peer) {
        if (loop.nanos() - peer.heardNanos > WATCH_NANOS) {
            probe(peer);
        }
    }

    /** The expected delay past which a server is kept out of use. */
    long slowNanos() {
        return Math.max(MIN_SLOW_NANOS, 2 * hedgeDelay.nanos());
    }

    /** Null if the map does not know the server, or it has gone for good. */
    @Nullable
    Peer ofReplica(long replica) {
        return byNode.get(Ids.nodeOf(replica));
    }

    /** The server that answered last, if any has. */
    @Nullable
    Peer lastHeard() {
        return lastHeard;
    }

    void learn(Server server) {
        if (server.getState() == Server.State.GONE) {
            byNode.remove(server.getId());
        } else {
            byNode.computeIfAbsent(server.getId(), id -> new Peer(server)).server = server;
        }
    }

    private void send(Peer peer, Message.Builder request, long timeoutNanos, Consumer<Message> onReply) {
        if (peer.relay == null) {
            calls.call(peer.server.getAddress(), request, timeoutNanos, onReply);
        } else {
            Relayed.call(calls, peer.relay.server.getAddress(), peer.server.getId(), request, timeoutNanos, onReply);
        }
    }

    private void heard(Peer peer, Message reply, long now) {
        if (isLost(reply)) {
            // One call that ran out of time says little against a server that is answering others.
            peer.failed |=
                    reply.getFailure().getCode() == Failure.Code.NOT_SENT || now - peer.heardNanos > Peer.DOWN_NANOS;
            return;
        }
        peer.failed = false;
        peer.heardNanos = now;
        lastHeard = peer.relay == null ? peer : lastHeard;
        if (reply.getClock() != 0) {
            stamps.heard(reply.getClock(), now);
        }
    }
}
