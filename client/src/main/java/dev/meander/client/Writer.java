package dev.meander.client;

import dev.meander.client.routing.Cluster;
import dev.meander.client.routing.LeaderSearch;
import dev.meander.client.routing.Peer;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes each write to the leader of its home, and decides its outcome. A released write is in exactly one place: ready,
 * delayed, among the resends, in its home's lane, or with the sender.
 */
final class Writer {
    private static final long TICK_NANOS = 25_000_000;
    private static final long PING_POLL_NANOS = 500_000;
    private static final long ROUND_GAP_NANOS = 50_000_000;
    /** After this long without a write, a lane's refusals say nothing about who leads now. */
    private static final long STALE_ROUND_NANOS = 1_000_000_000;

    private static final int MAX_IDLE_LANES = 16_384;

    /** The writes for one home range, which share the search for its leader. */
    private final class Lane {
        final WriteQueue queue = new WriteQueue();
        final LeaderSearch search = new LeaderSearch(cluster.peers);
        Route route;
        long notBeforeNanos;
        long filedNanos;
        /** The last round found no leader, so single writes look for one: all of them would swamp the replicas. */
        boolean leaderless;

        Lane(Route route) {
            this.route = route;
        }
    }

    private final Cluster cluster;
    private final ClientOptions options;
    private final WriteOrder order = new WriteOrder(this::release);
    private final WriteSender sender;
    private final Resends resends;
    private final ArrayDeque<PendingWrite> ready = new ArrayDeque<>();
    private final List<PendingWrite> delayed = new ArrayList<>();
    private final Map<Long, Lane> lanes = new LinkedHashMap<>();
    private final Set<Lane> waitingLanes = new LinkedHashSet<>();
    private boolean flushing;
    private boolean ticking;
    private boolean polling;
    private boolean closed;

    Writer(Cluster cluster, ClientOptions options) {
        this.cluster = cluster;
        this.options = options;
        this.sender = new WriteSender(cluster, this::attempted);
        this.resends = new Resends(cluster.loop);
    }

    /** False, with nothing done, if too many writes are waiting. */
    boolean submit(List<Write> writes, PendingWrite.Caller caller, long deadline) {
        if (!order.hasRoomFor(writes.size(), options.maxWrites())) {
            return false;
        }
        for (int i = 0; i < writes.size(); i++) {
            order.add(new PendingWrite(writes.get(i), caller, i, deadline));
        }
        if (!ticking) {
            ticking = true;
            cluster.loop.schedule(TICK_NANOS, this::tick);
        }
        return true;
    }

    void close() {
        closed = true;
        sender.recallAll(AsyncClient.CLOSED);
        ready.addAll(delayed);
        delayed.clear();
        resends.releaseAll(ready::add);
        waitingLanes.forEach(lane -> lane.queue.takeAll(ready::add));
        flush();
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
        resends.release(now, ready::add);
        waitingLanes.forEach(lane -> lane.queue.takeLate(now, ready::add));
        flush();
        ticking = !order.isEmpty();
        if (ticking) {
            cluster.loop.schedule(TICK_NANOS, this::tick);
        } else if (lanes.size() > MAX_IDLE_LANES) {
            lanes.clear();
        }
    }

    private void flush() {
        flushing = false;
        long now = cluster.loop.nanos();
        for (PendingWrite pending; (pending = ready.poll()) != null; ) {
            file(pending, now);
        }
        waitingLanes.removeIf(lane -> drain(lane, now));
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
            order.fail(pending, ErrorCode.UNAVAILABLE, AsyncClient.CLOSED);
        } else if (pending.deadlineNanos <= now) {
            expire(pending, route, now);
        } else if (route == null) {
            if (cluster.isHopeless(null)) {
                refuse(pending, cluster.unavailable(null, ""));
            } else {
                delayed.add(pending);
            }
        } else if (pending.tour != null) {
            tour(pending, pending.tour, route, now);
        } else {
            Lane lane = lane(route);
            if (pending.stamp == 0 && now - lane.filedNanos > STALE_ROUND_NANOS) {
                lane.search.restart();
            }
            lane.filedNanos = now;
            if (lane.queue.isEmpty()) {
                waitingLanes.add(lane);
            }
            lane.queue.add(pending);
        }
    }

    private Lane lane(Route route) {
        Lane lane = lanes.get(route.range().getId());
        if (lane == null) {
            lane = new Lane(route);
            lanes.put(route.range().getId(), lane);
        }
        lane.route = route;
        return lane;
    }

    /** True when the lane is left empty. */
    private boolean drain(Lane lane, long now) {
        if (lane.queue.isEmpty() || now < lane.notBeforeNanos) {
            return lane.queue.isEmpty();
        }
        Route route = cluster.map.route(lane.queue.first().homeKey());
        if (route == null || route.range().getId() != lane.route.range().getId()) {
            lane.queue.takeAll(ready::add);
            return true;
        }
        lane.route = route;
        Peer peer = lane.search.next(route, now);
        if (peer == null) {
            endRound(lane, now);
        } else if (isFresh(peer, now)) {
            for (; !lane.queue.isEmpty(); lane.queue.remove()) {
                PendingWrite pending = lane.queue.first();
                if (pending.done
                        || pending.deadlineNanos <= now
                        || !route.span().contains(pending.homeKey())) {
                    ready.add(pending);
                } else if (peer.equals(pending.heldBy)) {
                    delayed.add(pending);
                } else if (!sender.offer(peer, pending)) {
                    break;
                } else if (lane.leaderless) {
                    lane.queue.remove().scout = true;
                    lane.notBeforeNanos = now + TICK_NANOS;
                    break;
                }
            }
        }
        return lane.queue.isEmpty();
    }

    /** A write sent to a server that has just died or frozen would be in doubt, when it could have been refused. */
    private boolean isFresh(Peer peer, long now) {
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

    private void endRound(Lane lane, long now) {
        lane.search.restart();
        lane.notBeforeNanos = now + ROUND_GAP_NANOS;
        lane.leaderless = true;
        if (cluster.isHopeless(lane.route)) {
            // Later writes get their own round at once, and with it a quick answer.
            lane.notBeforeNanos = now;
            Failure failure = cluster.unavailable(lane.route, "");
            lane.queue.takeAll(pending -> refuse(pending, failure));
        }
    }

    /** The server that called the write unavailable may be the one that is cut off, so the others get a say. */
    private void tour(PendingWrite pending, LeaderSearch tour, Route route, long now) {
        Peer peer = tour.next(route, now);
        if (peer == null) {
            pending.tour = null;
            if (tour.missedLeader() && !pending.toured) {
                pending.toured = true;
                resend(pending);
            } else {
                refuse(pending, Wire.failure(Failure.Code.UNAVAILABLE, pending.refusal));
            }
        } else if (!isFresh(peer, now) || !sender.offer(peer, pending)) {
            delayed.add(pending);
        }
    }

    /** A write in doubt cannot be refused; it goes on trying for a known outcome until its deadline. */
    private void refuse(PendingWrite pending, Failure failure) {
        if (pending.inDoubt) {
            pending.refusal = failure.getMessage();
            resend(pending);
        } else {
            order.finish(pending, new Outcome(0, false, MeanderException.of(failure)));
        }
    }

    private void resend(PendingWrite pending) {
        if (pending.refusedBy == null) {
            delayed.add(pending);
        } else {
            resends.add(pending.refusedBy, pending);
            pending.refusedBy = null;
        }
    }

    private void expire(PendingWrite pending, @Nullable Route route, long now) {
        Peer leader = route == null ? null : lane(route).search.next(route, now);
        if (pending.inDoubt) {
            order.fail(pending, ErrorCode.OUTCOME_UNKNOWN, pending.refusal);
        } else if (pending.overloaded || (pending.stamp == 0 && leader != null && leader.isFresh(now))) {
            order.fail(pending, ErrorCode.OVERLOADED, "the cluster had no room for the write within the timeout");
        } else {
            refuse(pending, cluster.unavailable(route, pending.refusal));
        }
    }

    private void attempted(PendingWrite pending, Peer peer, WriteResult result) {
        flushSoon();
        if (pending.scout) {
            scouted(pending, result);
        }
        if (!result.hasFailure()) {
            cluster.outages.served(pending.homeKey());
            resends.answered(peer, pending);
            order.finish(pending, new Outcome(result.getVersion(), result.getExisted(), null));
            return;
        }
        Failure failure = result.getFailure();
        pending.overloaded = failure.getCode() == Failure.Code.OVERLOADED;
        if (pending.tour == null || failure.getCode() == Failure.Code.UNAVAILABLE) {
            pending.refusal = failure.getMessage();
        }
        switch (failure.getCode()) {
            case CONFLICT -> {
                resends.answered(peer, pending);
                order.finish(pending, new Outcome(0, false, MeanderException.of(failure)));
            }
            case MISROUTED -> misrouted(pending, peer, failure);
            case UNAVAILABLE -> {
                if (pending.tour == null) {
                    pending.tour = new LeaderSearch(cluster.peers);
                    pending.refusedBy = peer;
                }
                misrouted(pending, peer, failure);
            }
            case STALE_STAMP -> {
                if (pending.inDoubt) {
                    order.fail(pending, ErrorCode.OUTCOME_UNKNOWN, "its home no longer remembers it");
                } else {
                    pending.stamp = 0;
                    delayed.add(pending);
                }
            }
            case NOT_SENT -> delayed.add(pending);
            case OVERLOADED -> {
                pending.refusedBy = peer;
                if (pending.caller.isBulk()) {
                    resend(pending);
                } else {
                    refuse(pending, failure);
                }
            }
            case INVALID, TOO_LARGE, UNAUTHORIZED ->
                order.fail(pending, MeanderException.of(failure).code(), failure.getMessage());
            default -> {
                failure.getHintsList().forEach(cluster.map::learn);
                pending.inDoubt = true;
                pending.tour = null;
                delayed.add(pending);
            }
        }
    }

    /** A lane that waits for its single write goes on at once. */
    private void scouted(PendingWrite pending, WriteResult result) {
        pending.scout = false;
        Route route = cluster.map.route(pending.homeKey());
        Lane lane = route == null ? null : lanes.get(route.range().getId());
        if (lane != null && lane.leaderless) {
            lane.leaderless = result.getFailure().getCode() == Failure.Code.MISROUTED;
            lane.notBeforeNanos = 0;
        }
    }

    private void misrouted(PendingWrite pending, Peer peer, Failure failure) {
        Route route = cluster.map.route(pending.homeKey());
        LeaderSearch search = pending.tour != null ? pending.tour : route == null ? null : lane(route).search;
        if (route != null && search != null) {
            search.refusedBy(peer, route);
        }
        cluster.misrouted(failure.getHintsList());
        ready.add(pending);
    }
}
