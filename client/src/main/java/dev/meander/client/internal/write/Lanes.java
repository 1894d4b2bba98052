package dev.meander.client.internal.write;

import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.LeaderSearch;
import dev.meander.client.internal.routing.Peer;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.WriteResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Queues writes by home range, finds each home's leader once for all of them, and hands them to the sender. */
final class Lanes {
    private static final long ROUND_GAP_NANOS = 50_000_000;
    private static final long SCOUT_GAP_NANOS = 25_000_000;
    /** After this long without a write, a lane's refusals say nothing about who leads now. */
    private static final long STALE_ROUND_NANOS = 1_000_000_000;

    private static final int MAX_IDLE_LANES = 16_384;

    /** So many writes can time out together and still end on time. */
    private static final int FLOOD_WRITES = 32_768;

    private static final long REFUSING_NANOS = 500_000_000;
    /** Shedding that a home has set off goes on for about this long by itself. */
    private static final long CAUSE_NANOS = 2_000_000_000L;

    private static final long SHED_NANOS = 100_000_000;
    private static final Failure SHED =
            Wire.failure(Failure.Code.OVERLOADED, "the servers are given more writes than they can save");

    private static final int LOOKS_PER_TIMEOUT = 50;

    private static final int WAIT_PER_TIME_LEFT = 4;
    private static final Failure NO_ROOM =
            Wire.failure(Failure.Code.OVERLOADED, "the cluster had no room for the write within the timeout");

    /** Takes back the writes that leave a lane unsent. */
    interface Owner {
        /** To be looked at again now. */
        void reconsider(PendingWrite pending);

        /** To be looked at again in a while. */
        void delay(PendingWrite pending);

        void refuse(PendingWrite pending, Failure failure);

        /** Whether the server has just been heard from. If not, the lanes are drained again soon. */
        boolean isFresh(Peer peer, long now);
    }

    private final class Lane {
        final WriteQueue singles = new WriteQueue();
        /** These pass another window, and must not hold up the rest when that is full. */
        final WriteQueue patients = new WriteQueue();

        final LeaderSearch search = new LeaderSearch(cluster.peers);
        Route route;
        long notBeforeNanos;
        long filedNanos;
        /** Its leader fell silent or was not found, so single writes look for one: all of them would swamp the replicas. */
        boolean leaderless;

        /** Its first single write has found no room in its leader's window. */
        boolean full;

        /** When any of its writes last found no room. */
        long crowdedNanos = Long.MIN_VALUE / 2;

        Lane(Route route) {
            this.route = route;
        }

        boolean isEmpty() {
            return singles.isEmpty() && patients.isEmpty();
        }

        int size() {
            return singles.size() + patients.size();
        }

        void takeAll(Consumer<PendingWrite> to) {
            singles.takeAll(to);
            patients.takeAll(to);
        }
    }

    private final Cluster cluster;
    private final WriteSender sender;
    private final Owner owner;
    private final long timeoutNanos;
    private final Map<Long, Lane> lanes = new LinkedHashMap<>();
    private final Set<Lane> waiting = new LinkedHashSet<>();
    private long refusingUntilNanos = Long.MIN_VALUE;

    /** The latest. While it is recent, the writes that are shed give it as their cause. */
    private Failure homesRefusal = SHED;

    Lanes(Cluster cluster, WriteSender sender, Owner owner, long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
        this.cluster = cluster;
        this.sender = sender;
        this.owner = owner;
    }

    void add(PendingWrite pending, Route route, long now) {
        Lane lane = lane(route);
        if (pending.stamp == 0 && now - lane.filedNanos > STALE_ROUND_NANOS) {
            lane.search.restart();
        }
        lane.filedNanos = now;
        lane.leaderless |= pending.heldBy != null && pending.heldBy.isDown(now);
        if (lane.isEmpty()) {
            waiting.add(lane);
        }
        pending.waitingSinceNanos = Math.min(pending.waitingSinceNanos, now);
        (pending.isPatient() ? lane.patients : lane.singles).add(pending);
    }

    LeaderSearch search(Route route) {
        return lane(route).search;
    }

    /** If so, a write that was never sent has waited for room, and not for the home. */
    boolean hasLeader(Route route, long now) {
        Lane lane = lane(route);
        Peer peer = lane.search.next(route, now);
        return peer != null && peer.isFresh(now) && !lane.leaderless && cluster.reachesMajority(route);
    }

    /** For half of its time, so that its last attempt is answered before its deadline. */
    boolean mayAwaitLoading(PendingWrite pending, long now) {
        return pending.deadlineNanos - now >= timeoutNanos / 2;
    }

    /** Whether another attempt would most likely have a known outcome. */
    boolean hasTimeToRetry(PendingWrite pending, long now) {
        return pending.deadlineNanos - now >= timeoutNanos / (WAIT_PER_TIME_LEFT + 1);
    }

    void drain(long now) {
        List<Lane> served = new ArrayList<>(0);
        waiting.removeIf(lane -> {
            int before = lane.size();
            drain(lane, now);
            return lane.isEmpty() || (lane.size() < before && served.add(lane));
        });
        // Lanes take turns at their leader's window.
        waiting.addAll(served);
    }

    /** A home refuses single writes only in an overload, so that need not be found out here. */
    void refusedByHome(Failure why, long now) {
        homesRefusal = why;
        refusingUntilNanos = now + REFUSING_NANOS;
    }

    /** In an overload, refuses the single writes that have waited for room for more than a short time. */
    void shedOverload(long now) {
        List<Lane> full = waiting.stream().filter(lane -> lane.full).toList();
        boolean overloaded = cluster.overload.shedsWrites(
                full.stream().mapToInt(lane -> lane.singles.size()).sum(), now);
        if (overloaded || now < refusingUntilNanos) {
            for (Lane lane : full) {
                while (!lane.singles.isEmpty() && now - lane.singles.first().waitingSinceNanos > SHED_NANOS) {
                    // One home's refusals say nothing of reads.
                    if (overloaded) {
                        cluster.overload.shed(1);
                    }
                    owner.refuse(lane.singles.remove(), now < refusingUntilNanos + CAUSE_NANOS ? homesRefusal : SHED);
                }
            }
        }
    }

    void returnLate(long now) {
        waiting.forEach(lane -> {
            lane.singles.takeLate(now, owner::reconsider);
            lane.patients.takeLate(now, owner::reconsider);
        });
        if (waiting.stream().mapToLong(Lane::size).sum() > FLOOD_WRITES) {
            waiting.forEach(this::shed);
        }
    }

    /** In a flood, single writes do not wait for a home whose majority is out of reach. */
    private void shed(Lane lane) {
        cluster.watchVoters(lane.route);
        if (lane.leaderless && !cluster.reachesMajority(lane.route)) {
            Failure failure = cluster.unavailable(lane.route, "");
            lane.singles.takeAll(pending -> owner.refuse(pending, failure));
        }
    }

    void returnAll() {
        waiting.forEach(lane -> lane.takeAll(owner::reconsider));
    }

    /** Only while no write is in progress. */
    void trim() {
        if (lanes.size() > MAX_IDLE_LANES) {
            lanes.clear();
        }
    }

    /** A lane that waits for its single write goes on at once. */
    void scouted(PendingWrite pending, WriteResult result) {
        pending.scout = false;
        Route route = cluster.map.route(pending.homeKey());
        Lane lane = route == null ? null : lanes.get(route.range().getId());
        if (lane != null && lane.leaderless) {
            lane.leaderless = result.getFailure().getCode() == Failure.Code.MISROUTED;
            lane.notBeforeNanos = 0;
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

    private void drain(Lane lane, long now) {
        lane.full = false;
        if (lane.isEmpty() || now < lane.notBeforeNanos) {
            return;
        }
        Route route = cluster.map.route(
                (lane.singles.isEmpty() ? lane.patients : lane.singles).first().homeKey());
        if (route == null || route.range().getId() != lane.route.range().getId()) {
            lane.takeAll(owner::reconsider);
            return;
        }
        lane.route = route;
        Peer peer = lane.search.next(route, now);
        if (peer == null) {
            endRound(lane, now);
        } else if (owner.isFresh(peer, now)) {
            offer(lane, lane.patients, peer, now);
            lane.full = !offer(lane, lane.singles, peer, now) && !lane.leaderless;
        }
    }

    /** False if a write has found no room. */
    private boolean offer(Lane lane, WriteQueue queue, Peer peer, long now) {
        Route route = lane.route;
        for (; !queue.isEmpty() && now >= lane.notBeforeNanos; queue.remove()) {
            PendingWrite pending = queue.first();
            if (pending.done
                    || pending.deadlineNanos <= now
                    || pending.isAbandoned()
                    || !route.span().contains(pending.homeKey())) {
                owner.reconsider(pending);
            } else if (peer.equals(pending.heldBy)) {
                owner.delay(pending);
            } else if (!pending.inDoubt && !mayAwaitLoading(pending, now) && peer.isLoading()) {
                awaitLoading(pending, route, peer, now);
            } else if (isTooLate(lane, pending, now)) {
                boolean outwaited = pending.resent && !pending.overloaded;
                owner.refuse(pending, outwaited ? cluster.unavailable(route, pending.refusal) : NO_ROOM);
            } else if (!sender.offer(peer, pending)) {
                lane.crowdedNanos = now;
                return false;
            } else if (lane.leaderless) {
                pending.scout = true;
                lane.notBeforeNanos = now + SCOUT_GAP_NANOS;
            }
        }
        return true;
    }

    /** Sent now, the write would most likely end in doubt, and hold up those that have the time. A server that has loaded needs less. */
    private void awaitLoading(PendingWrite pending, Route route, Peer peer, long now) {
        if (hasTimeToRetry(pending, now)) {
            cluster.peers.followLoading(peer, now);
            pending.pausedUntilNanos = now + timeoutNanos / LOOKS_PER_TIMEOUT;
            owner.delay(pending);
        } else {
            owner.refuse(pending, cluster.unavailable(route, peer.name() + " is still loading its ranges"));
        }
    }

    /**
     * Behind a long backlog, a write that is sent near its deadline would most likely end in doubt. A wait that a failure could
     * explain shows no such backlog.
     */
    private boolean isTooLate(Lane lane, PendingWrite pending, long now) {
        long waited = now - pending.waitingSinceNanos;
        boolean backlogged = now - lane.crowdedNanos < STALE_ROUND_NANOS
                && waited > cluster.map.failover().stallNanos();
        return !pending.inDoubt
                && (pending.overloaded || backlogged)
                && waited > WAIT_PER_TIME_LEFT * (pending.ownDeadlineNanos - now);
    }

    private void endRound(Lane lane, long now) {
        lane.search.restart();
        lane.notBeforeNanos = now + ROUND_GAP_NANOS;
        lane.leaderless = true;
        if (cluster.isHopeless(lane.route)) {
            // Later writes get their own round at once, and with it a quick answer.
            lane.notBeforeNanos = now;
            Failure failure = cluster.unavailable(lane.route, "");
            lane.takeAll(pending -> owner.refuse(pending, failure));
        }
    }
}
