package dev.meander.client.internal.read;

import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.RequestSource;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.call.WaitingOperation;
import dev.meander.client.internal.routing.LeaderSearch;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.routing.Peers;
import dev.meander.client.internal.routing.Window;
import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Wire;
import dev.meander.wire.Drop;
import dev.meander.wire.Failure;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Message;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One question to the leader of a key's range, which is most often a home. */
public final class Locate extends WaitingOperation {
    private static final long WATCH_NANOS = 100_000_000;
    private static final long PING_POLL_NANOS = 500_000;

    private final Key key;
    private final Message request;
    private final Consumer<Message> onReply;
    private final LeaderSearch search;
    private @Nullable Peer asked;
    private String lastRefusal = "";
    private @Nullable Trace trace;

    /** By its last reply. Ordinary writes would only add to the load. */
    private boolean overloaded;

    /** The requests that have been sent, and are not known to have changed nothing. */
    private int unrefused;

    public Locate(Scope scope, Key key, LocateRequest request, Consumer<LocateReply> onReply) {
        this(
                scope,
                key,
                Message.newBuilder().setLocate(request).build(),
                reply -> onReply.accept(reply.getLocateReply()));
    }

    /** For any request that may be repeated. {@code onReply} hears of no failure but those that turn away an insert, or the ping before it. */
    public Locate(Scope scope, Key key, Message request, Consumer<Message> onReply) {
        super(scope);
        this.key = key;
        this.request = request;
        this.onReply = onReply;
        this.search = new LeaderSearch(cluster.peers);
    }

    /** Whether a page of names ends past where it began. If not, fails the call. */
    public static boolean leadsOn(Scope scope, Key from, ByteString after, LocateReply page) {
        return leadsOn(scope, from, after, Wire.key(page.getNext()), page.getAfter());
    }

    static boolean leadsOn(Scope scope, Key from, ByteString after, Key next, ByteString nextAfter) {
        if (next.isBefore(from) || (next.equals(from) && (nextAfter.isEmpty() || nextAfter.equals(after)))) {
            scope.fail(Errors.onLoop(ErrorCode.UNAVAILABLE, "a server's page does not say where it ends"));
            return false;
        }
        return true;
    }

    Locate tracedBy(Trace own) {
        trace = own;
        return this;
    }

    public boolean mayHaveTakenEffect() {
        return unrefused > 0;
    }

    @Override
    public boolean isPatient() {
        return scope.isPatient() || !request.hasLocate();
    }

    @Override
    public boolean hasBegun() {
        return scope.hasProgressed();
    }

    @Override
    protected void advance() {
        long now = cluster.loop.nanos();
        Route route = cluster.map.route(key);
        if (nanosLeft() <= 0) {
            giveUp(route);
            return;
        }
        if (asked != null && !asked.isDown(now)) {
            cluster.peers.watch(asked);
            wakeBy(now + Math.min(nanosLeft(), WATCH_NANOS));
            return;
        }
        RequestSource source = request.hasDrop() ? scope.source() : null;
        if (source != null && source.isAbandoned()) {
            fail(Errors.onLoop(ErrorCode.UNAVAILABLE, Errors.ABANDONED));
            return;
        }
        Peer peer = route == null ? null : search.next(route, now);
        asked = null;
        if (route != null && peer != null && !peer.lookups.hasRoom(now)) {
            awaitRoom(route, List.of(peer.lookups));
            wakeBy(now + nanosLeft());
            return;
        }
        stopWaiting();
        if (mayBeUnpacked() && isHurried() && !overloaded) {
            unpack(route);
        } else if (peer != null && (request.hasInsert() || source != null) && !peer.isFresh(now)) {
            // Sent to a server that has died or frozen, an insert would be in doubt. A fence needs the server's clock.
            cluster.peers.probe(peer);
            wakeBy(now + Math.min(nanosLeft(), Math.max(PING_POLL_NANOS, peer.silenceNanos(now) / 4)));
        } else if (route != null && peer != null) {
            asked = peer;
            if (trace != null) {
                trace.asked(peer, false);
            }
            Message.Builder message = request.toBuilder();
            scope.origin().addTo(message);
            if (source != null) {
                Drop.Builder drop =
                        message.getDropBuilder().setFence(cluster.peers.pastClock.at(source.fenceNanos(), peer));
                drop.setCaller(drop.getStamp() == 0 ? source.connection() : drop.getCaller());
            }
            if (request.hasInsert() && mayHaveTakenEffect()) {
                message.getInsertBuilder().setRepeat(true);
            }
            if (request.hasInsert() && nanosLeft() < 2 * cluster.map.failover().stallNanos()) {
                // The other half is for ordinary writes.
                message.getInsertBuilder().setPatienceMs((int) Math.max(1, nanosLeft() / 2_000_000));
            }
            // An insert may wait out an election and a lease.
            long timeout = request.hasInsert()
                    ? cluster.map.failover().stallNanos()
                    : cluster.map.failover().electionNanos();
            unrefused++;
            cluster.peers.lookUp(peer, message, timeout, reply -> replied(peer, route, reply));
            wakeBy(now + Math.min(nanosLeft(), WATCH_NANOS));
        } else if (cluster.isHopeless(route) && mayBeUnpacked()) {
            unpack(route);
        } else if (cluster.isHopeless(route)) {
            giveUp(route);
        } else {
            search.restart();
            wakeBy(backOff());
        }
    }

    private void replied(Peer peer, Route route, Message reply) {
        if (hasEnded()) {
            return;
        }
        Failure failure = reply.getFailure();
        unrefused -= reply.hasFailure() && failure.getCode() != Failure.Code.IN_DOUBT ? 1 : 0;
        if (!reply.hasFailure() || (request.hasInsert() && isTurnedAway(failure))) {
            failure.getHintsList().forEach(cluster.map::learn);
            end();
            cluster.outages.served(key);
            onReply.accept(reply);
            return;
        }
        if (failure.getCause().equals(Wire.OVERTAKEN)) {
            scope.reword(UnaryOperator.identity());
            fail(Errors.onLoop(ErrorCode.UNAVAILABLE, failure.getMessage()));
            return;
        }
        overloaded = failure.getCode() == Failure.Code.OVERLOADED;
        if (overloaded && (scope.isPatient() || Window.isBusy(failure))) {
            lastRefusal = failure.getMessage();
            asked = null;
            search.restart();
            wakeBy(backOff());
            return;
        }
        switch (failure.getCode()) {
            case INVALID, TOO_LARGE, UNAUTHORIZED, OVERLOADED, CONFLICT, READ_FAILED -> fail(Errors.of(failure));
            default -> {
                // That a follower does not lead says less than any other refusal.
                if (!Peers.isLost(reply) && (lastRefusal.isEmpty() || failure.getCode() != Failure.Code.MISROUTED)) {
                    lastRefusal = failure.getMessage();
                }
                search.refusedBy(peer, route);
                cluster.misrouted(failure.getHintsList());
                if (peer.equals(asked)) {
                    asked = null;
                    resume();
                }
            }
        }
    }

    /** An insert waits in the server's queue, so one that was sent again until the timeout would leave its whole batch in doubt. */
    private boolean isTurnedAway(Failure failure) {
        return failure.getCode() == Failure.Code.STALE_STAMP
                || failure.getCode() == Failure.Code.UNAUTHORIZED
                || (failure.getCode() == Failure.Code.UNAVAILABLE && mayBeUnpacked())
                || (failure.getCode() == Failure.Code.OVERLOADED && mayBeUnpacked() && isHurried());
    }

    /** Whether the time that is left is needed for ordinary writes. */
    private boolean isHurried() {
        return nanosLeft()
                < Math.min(
                        cluster.map.failover().stallNanos(),
                        scope.options.timeout().toNanos() / 2);
    }

    private void unpack(@Nullable Route route) {
        end();
        onReply.accept(Message.newBuilder()
                .setFailure(cluster.unavailable(route, lastRefusal))
                .build());
    }

    /** An insert needs the ranges of all its items. While none is in doubt they can go one by one, and each needs only its own. */
    private boolean mayBeUnpacked() {
        return request.hasPing() || (request.hasInsert() && !request.getInsert().getRepeat() && !mayHaveTakenEffect());
    }

    private void giveUp(@Nullable Route route) {
        if (route != null && isWaiting() && !mayHaveTakenEffect()) {
            shed(route);
        } else {
            fail(Errors.of(cluster.unavailable(route, lastRefusal)));
        }
    }
}
