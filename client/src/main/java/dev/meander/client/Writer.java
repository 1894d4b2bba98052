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
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of each write: another attempt, or its outcome. A released write is in exactly one place: ready,
 * delayed, among the resends, in its home's lane, or with the sender.
 */
final class Writer implements Lanes.Owner {
    private static final long TICK_NANOS = 25_000_000;
    private static final long PING_POLL_NANOS = 500_000;

    private static final java.util.concurrent.atomic.AtomicLongArray TALLY = new java.util.concurrent.atomic.AtomicLongArray(3);
    static {
        Thread thread = new Thread(() -> {
            while (true) {
                java.util.concurrent.locks.LockSupport.parkNanos(4_000_000_000L);
                long hits = TALLY.getAndSet(0, 0), misses = TALLY.getAndSet(1, 0), home = TALLY.getAndSet(2, 0);
                if (hits + home > 0) System.err.println("tally " + 100 * hits / (hits + home) + "/" + 100 * misses / (hits + home));
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
    private final Cluster cluster;
    private final ClientOptions options;
    private final WriteOrder order;
    private final WriteSender sender;
    private final Lanes lanes;
    private final Resends resends;
    private final MovingLayers moving;
    private final ArrayDeque<PendingWrite> ready = new ArrayDeque<>();
    private final List<PendingWrite> delayed = new ArrayList<>();
    private boolean flushing;
    private boolean ticking;
    private boolean polling;
    private boolean closed;

    Writer(Cluster cluster, ClientOptions options, Usage usage) {
        this.order = new WriteOrder(usage, this::release);
        this.cluster = cluster;
        this.options = options;
        this.sender = new WriteSender(cluster, this::attempted);
        this.lanes = new Lanes(cluster, sender, this);
        this.moving = new MovingLayers(options.shortMoveShare());
        this.resends = new Resends(cluster.loop);
    }

    /** False, with nothing done, if too many writes are waiting. */
    boolean submit(List<Write> writes, PendingWrite.Caller caller, long deadline) {
        if (!order.addAll(writes, caller, deadline, options.maxWrites())) {
            return false;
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
        lanes.returnAll();
        flush();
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
        if (moving.isMoving(pending.write)) {
            pending.preferGround();
        }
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
        lanes.returnLate(now);
        flush();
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
        Route route = cluster.map.route(pending.routeKey());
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
    @Override
    public void refuse(PendingWrite pending, Failure failure) {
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
        Peer leader = route == null ? null : lanes.search(route).next(route, now);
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
        TALLY.incrementAndGet(pending.groundKey == null ? 2 : result.hasFailure() ? 1 : 0);
        if (pending.scout) {
            lanes.scouted(pending, result);
        }
        if (!result.hasFailure()) {
            cluster.outages.served(pending.routeKey());
            moving.saved(pending.write, result.getShortMove());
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
                boolean missing = pending.write.needsItem() && !result.getExisted();
                order.finish(
                        pending,
                        new Outcome(
                                0,
                                false,
                                missing
                                        ? MeanderException.onLoop(
                                                ErrorCode.NOT_FOUND, "there is no item " + pending.write.name)
                                        : MeanderException.of(failure)));
            }
            case ASK_HOME -> {
                cluster.outages.served(pending.routeKey());
                pending.groundKey = null;
                pending.tour = null;
                ready.add(pending);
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
                    cluster.peers.stamps.refused(pending.stamp);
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

    private void misrouted(PendingWrite pending, Peer peer, Failure failure) {
        Route route = cluster.map.route(pending.routeKey());
        LeaderSearch search = pending.tour != null ? pending.tour : route == null ? null : lanes.search(route);
        if (route != null && search != null) {
            search.refusedBy(peer, route);
        }
        cluster.misrouted(failure.getHintsList());
        ready.add(pending);
    }
}
