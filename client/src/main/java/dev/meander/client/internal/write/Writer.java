package dev.meander.client.internal.write;

import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Usage;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.LeaderSearch;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.routing.Window;
import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Increments;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of each write: another attempt, or its outcome. A released write is in exactly one place: ready,
 * delayed, in its home's lane, or with the sender.
 */
public final class Writer implements Lanes.Owner {
    private static final long TICK_NANOS = 25_000_000;
    private static final long MAX_PAUSE_NANOS = 200_000_000;
    private static final long PING_POLL_NANOS = 500_000;

    /** A home may take about an election's time to refuse a write for its ground, since it asks every replica. */
    private static final long REFUSAL_NANOS = 1_000_000_000;

    /** The causes of refusals that a late server can bring about. Others, such as a grant's limit, hold whoever is away. */
    private static final Set<String> BACKLOGS =
            Set.of("writes_home_behind", "writes_ground_behind", "range_overloaded");

    private final Cluster cluster;
    private final ClientOptions options;
    private final WriteOrder order;
    private final WriteSender sender;
    private final Lanes lanes;
    private final ArrayDeque<PendingWrite> ready = new ArrayDeque<>();
    private final List<PendingWrite> delayed = new ArrayList<>();
    private boolean flushing;
    private boolean ticking;
    private boolean polling;
    private boolean closed;

    public Writer(Cluster cluster, ClientOptions options, Usage usage) {
        this.order = new WriteOrder(usage, cluster.peers.stamps, cluster.loop::nanos, this::release);
        this.cluster = cluster;
        this.options = options;
        this.sender = new WriteSender(cluster, this::attempted);
        this.lanes = new Lanes(cluster, sender, this, options.timeout().toNanos());
    }

    /** False, with nothing done, if too many writes are waiting. */
    public boolean submit(List<WriteSpec> writes, PendingWrite.Caller caller, long deadline) {
        if (!caller.isBulk() && order.isSwamped(writes.get(0).name)) {
            caller.done(0, WriteOrder.swamped(writes.get(0).name));
            return true;
        }
        if (!order.addAll(writes, caller, deadline, options.maxWrites())) {
            return false;
        }
        if (!ticking) {
            ticking = true;
            cluster.loop.schedule(TICK_NANOS, this::tick);
        }
        return true;
    }

    public void close() {
        closed = true;
        sender.recallAll(Errors.CLOSED);
        ready.addAll(delayed);
        delayed.clear();
        lanes.returnAll();
        flush();
    }

    /** Gives its share of the client's limits back, and no outcomes. It is of no use after that. */
    public void abandon() {
        order.abandon();
    }

    @Override
    public void reconsider(PendingWrite pending) {
        ready.add(pending);
    }

    @Override
    public void delay(PendingWrite pending) {
        delayed.add(pending);
    }

    private void release(PendingWrite pending) {
        ready.add(pending);
        flushSoon();
    }

    private void flushSoon() {
        if (!flushing && !closed) {
            flushing = true;
            cluster.loop.execute(this::flush);
        }
    }

    private void tick() {
        if (closed) {
            return;
        }
        sender.recallFromDead();
        ready.addAll(delayed);
        delayed.clear();
        long now = cluster.loop.nanos();
        for (PendingWrite pending : sender.late(now)) {
            pending.doubt();
            order.fail(
                    pending,
                    ErrorCode.OUTCOME_UNKNOWN,
                    pending.refusal.isEmpty() ? "no reply in time" : pending.refusal);
        }
        lanes.returnLate(now);
        flush();
        lanes.shedOverload(now);
        ticking = !order.isEmpty();
        if (ticking) {
            cluster.loop.schedule(TICK_NANOS, this::tick);
        } else {
            lanes.trim();
        }
    }

    private void flush() {
        flushing = false;
        long now = cluster.loop.nanos();
        for (PendingWrite pending; (pending = ready.poll()) != null; ) {
            file(pending, now);
        }
        lanes.drain(now);
        sender.flush();
        if (!ready.isEmpty()) {
            flushSoon();
        }
    }

    private void file(PendingWrite pending, long now) {
        if (pending.done) {
            return;
        }
        Route route = cluster.map.route(pending.homeKey());
        if (closed) {
            order.fail(pending, ErrorCode.UNAVAILABLE, Errors.CLOSED);
        } else if (pending.isAbandoned()) {
            PendingWrite awaited = pending.unfold(put -> !put.hasLostCaller());
            order.fail(pending, ErrorCode.UNAVAILABLE, Errors.ABANDONED);
            if (awaited != null) {
                release(awaited);
            }
        } else if (pending.deadlineNanos <= now) {
            expire(pending.takeLate(now), route, now);
            file(pending, now);
        } else if (now < pending.pausedUntilNanos) {
            delayed.add(pending);
        } else if (route == null) {
            if (cluster.isHopeless(null)) {
                refuse(pending, cluster.unavailable(null, ""));
            } else {
                delayed.add(pending);
            }

        } else if (pending.tour != null) {
            tour(pending, pending.tour, route, now);
        } else {
            lanes.add(pending, route, now);
        }
    }

    /** A write sent to a server that has just died or frozen would be in doubt, when it could have been refused. */
    @Override
    public boolean isFresh(Peer peer, long now) {
        if (peer.isFresh(now)) {
            return true;
        }
        cluster.peers.probe(peer);
        if (!polling) {
            polling = true;
            cluster.loop.schedule(Math.max(PING_POLL_NANOS, peer.silenceNanos(now) / 4), () -> {
                polling = false;
                flush();
            });
        }
        return false;
    }

    /** The server that called the write unavailable may be the one that is cut off, so the others get a say. */
    private void tour(PendingWrite pending, LeaderSearch tour, Route route, long now) {
        Peer peer = tour.next(route, now);
        if (peer == null) {
            pending.tour = null;
            if (tour.wasMisled(route)) {
                // That server had missed a split. The new home may only be choosing its first leader.
                resend(pending);
            } else if (tour.missedLeader() && !pending.toured) {
                pending.toured = true;
                resend(pending);
            } else if ((cluster.isLoading(route) ? lanes.mayAwaitLoading(pending, now) : tour.isDisputed())
                    && !cluster.isHopeless(route, false)) {
                // That server may have been cut off, while the others are only changing their leader.
                resend(pending);
            } else if (outwaitsOutage(pending, tour.blamesGround() ? groundOf(pending.write) : route, now)) {
                pause(pending);
                resend(pending);
            } else {
                refuseWithFollowers(pending, Wire.failure(Failure.Code.UNAVAILABLE, pending.refusal), now);
            }
        } else if (!isFresh(peer, now) || !sender.offer(peer, pending)) {
            delayed.add(pending);
        }
    }

    private boolean outwaitsOutage(PendingWrite pending, @Nullable Route blamed, long now) {
        if (blamed == null || !pending.mayOutwait || !lanes.hasTimeToRetry(pending, now)) {
            return false;
        }
        cluster.watchVoters(blamed);
        return cluster.isShortHanded(blamed) && !cluster.isHopeless(blamed, true);
    }

    /** Whether a failure explains that the write's home or ground is behind. */
    private boolean outwaitsBacklog(PendingWrite pending, Failure failure, long now) {
        return BACKLOGS.contains(failure.getCause())
                && lanes.hasTimeToRetry(pending, now)
                && Stream.of(cluster.map.route(pending.homeKey()), groundOf(pending.write))
                        .anyMatch(route -> route != null && cluster.isShortHanded(route));
    }

    /** Null if the write names no new place. */
    private @Nullable Route groundOf(WriteSpec write) {
        Key destination = write.destination();
        return destination == null ? null : cluster.map.route(destination);
    }

    /**
     * The refusal holds for the writes that have waited behind this one and need the same ranges. Those that have no time
     * left for one of their own share it, since sending them would leave them in doubt. A put that was folded into this one,
     * and does not need the same ranges, gets an attempt of its own if it has the time.
     */
    private void refuseWithFollowers(PendingWrite refused, Failure failure, long now) {
        long horizon = now + REFUSAL_NANOS;
        // A home hands a write back in time.
        long soonest = now + WriteSender.RETURN_NANOS;
        PendingWrite spared = refused.inDoubt
                ? null
                : refused.unfold(put -> put.ownDeadlineNanos > soonest && !needsAllOf(put.write, refused.write));
        PendingWrite next = refused.inDoubt || spared != null ? null : order.behind(refused);
        refuse(refused, failure);
        if (spared != null) {
            release(spared);
        }
        while (next != null && !next.done && next.deadlineNanos <= horizon && needsAllOf(next.write, refused.write)) {
            PendingWrite after = next.ownDeadlineNanos <= horizon ? order.behind(next) : null;
            refuse(next.takeLate(horizon), failure);
            next = after;
        }
    }

    /** Of two writes of one item, which have its home and its present ground in common. */
    private boolean needsAllOf(WriteSpec write, WriteSpec other) {
        Key own = write.destination();
        Route ground = groundOf(other);
        return (write.extras.ttlMillis() > 0 || other.extras.ttlMillis() == 0)
                && (other.destination() == null
                        || (own != null && ground != null && ground.span().contains(own)));
    }

    /** A write in doubt cannot be refused; it goes on trying for a known outcome until its deadline. */
    @Override
    public void refuse(PendingWrite pending, Failure failure) {
        if (pending.inDoubt) {
            pending.refusal = failure.getMessage();
            resend(pending);
        } else {
            order.finish(pending, new Outcome(0, false, Errors.of(failure)));
        }
    }

    private void resend(PendingWrite pending) {
        if (pending.refusedBy != null) {
            sender.turnedAway(pending.refusedBy, pending);
            pending.refusedBy = null;
            pending.resent = true;
        }
        delayed.add(pending);
    }

    private void expire(PendingWrite pending, @Nullable Route route, long now) {
        if (pending.inDoubt) {
            order.fail(pending, ErrorCode.OUTCOME_UNKNOWN, pending.refusal);
        } else if (pending.turnedAway) {
            order.fail(pending, ErrorCode.UNAVAILABLE, pending.refusal);
        } else if (pending.overloaded || (pending.stamp == 0 && route != null && lanes.hasLeader(route, now))) {
            order.fail(
                    pending,
                    ErrorCode.OVERLOADED,
                    pending.overloaded
                            ? "the cluster had no room for the write within the timeout"
                            : "the write's time ran out in this client, which had too many before it or stood still");
        } else {
            refuse(pending, cluster.unavailable(route, pending.refusal));
        }
    }

    private void attempted(PendingWrite pending, Peer peer, WriteResult result) {
        flushSoon();
        if (pending.scout) {
            lanes.scouted(pending, result);
        }
        if (!result.hasFailure()) {
            cluster.outages.served(pending.homeKey());
            order.finish(
                    pending,
                    new Outcome(
                            result.getVersion(),
                            result.getExisted(),
                            null,
                            Increments.fields(result.getFieldsAfter()),
                            result.getReplayed()));
            return;
        }
        Failure failure = result.getFailure();
        if (result.getReplayed()) {
            order.finish(
                    pending, new Outcome(0, false, conflictOf(pending, result).asReplayed()));
            return;
        }
        if (failure.getCause().equals(Wire.KEY_IN_DOUBT)) {
            pending.doubt();
            order.fail(pending, ErrorCode.OUTCOME_UNKNOWN, failure.getMessage());
            return;
        }
        pending.overloaded = failure.getCode() == Failure.Code.OVERLOADED;
        boolean dropping = failure.getCause().equals(LayerNames.CLOSED);
        pending.turnedAway = dropping || failure.getCode() == Failure.Code.STALE_STAMP;
        if (pending.tour == null || pending.tour.isBestReason(failure)) {
            pending.refusal = failure.getMessage();
            pending.mayOutwait =
                    failure.getCause().isEmpty() || failure.getCause().equals(Wire.NO_MAJORITY);
        }
        switch (failure.getCode()) {
            case CONFLICT -> {
                if (failure.getCause().equals(Wire.OVERTAKEN)) {
                    overtaken(pending, peer, failure);
                } else {
                    order.finish(pending, new Outcome(0, false, conflictOf(pending, result)));
                }
            }
            case MISROUTED -> {
                if (pending.tour != null) {
                    pending.tour.dispute();
                }
                misrouted(pending, peer, failure);
            }
            case UNAVAILABLE -> {
                if (pending.tour == null) {
                    pending.tour = new LeaderSearch(cluster.peers);
                    pending.refusedBy = peer;
                }
                pending.tour.calledUnavailable(failure);
                misrouted(pending, peer, failure);
            }
            case STALE_STAMP -> {
                failure.getHintsList().forEach(cluster.map::learn);
                pending.inDoubt &= !result.getVoided();
                if (pending.inDoubt) {
                    order.fail(pending, ErrorCode.OUTCOME_UNKNOWN, "its home no longer remembers it");
                } else {
                    cluster.peers.stamps.refused(pending.stamp, peer);
                    pending.stamp = 0;
                    // After all disks have gone back, the map may keep a later epoch than the home has.
                    pending.homeEpoch = result.hasHomeEpoch() ? result.getHomeEpoch() : pending.homeEpoch;
                    delayed.add(pending);
                }
            }
            case NOT_SENT -> handedBack(pending, failure);
            case OVERLOADED -> {
                if (Window.isBusy(failure)) {
                    // The window has narrowed, and decides when it goes again.
                    ready.add(pending);
                } else {
                    pending.refusedBy = peer;
                    if (pending.caller.isBulk()) {
                        resend(pending);
                    } else if (outwaitsBacklog(pending, failure, cluster.loop.nanos())) {
                        pause(pending);
                        resend(pending);
                    } else {
                        lanes.refusedByHome(failure, cluster.loop.nanos());
                        refuse(pending, failure);
                    }
                }
            }
            case INVALID, TOO_LARGE, UNAUTHORIZED ->
                order.fail(pending, Errors.of(failure).code(), failure.getMessage());
            default -> {
                failure.getHintsList().forEach(cluster.map::learn);
                pending.doubt();
                pending.tour = null;
                delayed.add(pending);
            }
        }
    }

    /** The home has no receipt of the write, and refuses every copy that has a fence. */
    private void overtaken(PendingWrite pending, Peer peer, Failure failure) {
        if (pending.hasBetterFence(peer, cluster.peers.pastClock)) {
            ready.add(pending);
        } else {
            pending.inDoubt &= pending.sentUnfenced;
            order.fail(pending, ErrorCode.UNAVAILABLE, failure.getMessage());
        }
    }

    private static MeanderException conflictOf(PendingWrite pending, WriteResult result) {
        return pending.write.needsItem() && !result.getExisted()
                ? Errors.onLoop(ErrorCode.NOT_FOUND, "there is no item " + pending.write.name)
                : Errors.of(result.getFailure());
    }

    /** The attempt has had no effect. Another follows, unless it would have too little time for a known outcome. */
    private void handedBack(PendingWrite pending, Failure failure) {
        long now = cluster.loop.nanos();
        long leftNanos = pending.ownDeadlineNanos - now;
        String cause = failure.getCause();

        if (cause.equals(Wire.GROUND_SILENT) && leftNanos <= WriteSender.RETURN_NANOS + TICK_NANOS) {
            refuseWithFollowers(pending, Wire.failure(Failure.Code.UNAVAILABLE, failure.getMessage()), now);
        } else if (cause.equals(Wire.LATE) && !pending.cameLate) {
            pending.cameLate = true;
            release(pending);
        } else {
            if (cause.equals(LayerNames.CLOSED)) {
                pause(pending);
            }
            delayed.add(pending);
        }
    }

    /** No attempt is made so near the deadline that the write could end in doubt. */
    private void pause(PendingWrite pending) {
        long now = cluster.loop.nanos();
        pending.tour = null;
        pending.pauseNanos = Math.min(Math.max(2 * pending.pauseNanos, TICK_NANOS / 2), MAX_PAUSE_NANOS);
        pending.pausedUntilNanos =
                pending.deadlineNanos - now > 2 * pending.pauseNanos ? now + pending.pauseNanos : pending.deadlineNanos;
    }

    private void misrouted(PendingWrite pending, Peer peer, Failure failure) {
        Route route = cluster.map.route(pending.homeKey());
        LeaderSearch search = pending.tour != null ? pending.tour : route == null ? null : lanes.search(route);
        if (route != null && search != null) {
            search.refusedBy(peer, route);
        }
        cluster.misrouted(failure.getHintsList());
        ready.add(pending);
    }
}
