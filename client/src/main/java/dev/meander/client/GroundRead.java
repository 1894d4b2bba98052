package dev.meander.client;

import dev.meander.client.routing.Budget;
import dev.meander.client.routing.Peer;
import dev.meander.client.routing.Peers;
import dev.meander.client.routing.Replicas.Routed;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read that any replica can serve. It holds the rules that queries and fetches share: when to hedge, whom not to ask
 * again just yet, and when to give up. The subclass knows what work is still open.
 */
abstract class GroundRead<W extends Routed> extends Operation {
    private static final long NEVER = Long.MAX_VALUE;
    /** Past this silence, asking another replica is no longer a hedge, and needs no budget. */
    private static final long FAILOVER_SILENCE_NANOS = 200_000_000;

    private static final long MAX_SLEEP_NANOS = 1_000_000_000;
    private static final long EXCLUSION_NANOS = 200_000_000;
    private static final long BULK_HEDGE_NANOS = 25_000_000;
    /** For how many hedge delays a read may wait at a server that is answering others. */
    private static final int QUEUED_DELAYS = 4;

    /** One request in flight. */
    final class Ask {
        final Peer peer;
        final List<W> work;
        final long sentNanos;
        /** Its work is open again for others, though its reply is still welcome. */
        boolean overdue;

        private final Budget hedges;
        private long reviewNanos;
        private boolean timed;

        private Ask(Peer peer, List<W> work, long sentNanos, Budget hedges) {
            this.peer = peer;
            this.work = work;
            this.sentNanos = sentNanos;
            this.hedges = hedges;
        }
    }

    final Trace trace;
    final List<Ask> asks = new ArrayList<>(2);
    private final List<Peer> excluded = new ArrayList<>(0);
    private long readmitNanos = NEVER;
    private boolean backingOff;
    private boolean overloaded;
    private boolean paused;
    private boolean refused;
    /** It may try the replicas of a range that is out, for this round. */
    private boolean scouting;

    private double lot = -1;
    private String lastRefusal = "";
    private @Nullable Route lastRoute;

    GroundRead(Scope scope, Trace trace) {
        super(scope);
        this.trace = trace;
    }

    /** Asks for the open work that no timely ask covers, or ends the read if none is left. */
    abstract void proceed();

    /** Takes any reply but a failure. */
    abstract void received(Ask ask, Message reply);

    /** Whether so much has been done that an overloaded server is worth waiting for. */
    abstract boolean isBulk();

    /** Whether the caller has no room for more rows, so that time does not count. */
    abstract boolean isPaused();

    @Override
    final void advance() {
        long now = cluster.loop.nanos();
        if (paused) {
            progressed(true);
        }
        if (now >= readmitNanos) {
            excluded.clear();
            readmitNanos = NEVER;
            backingOff = false;
            scouting = false;
        }
        for (int i = 0; i < asks.size(); i++) {
            review(asks.get(i), now);
        }
        proceed();
        if (hasEnded()) {
            return;
        }
        paused = isPaused() && asks.stream().allMatch(ask -> ask.overdue);
        if (paused) {
            return;
        }
        if (nanosLeft() <= 0) {
            giveUp(asks.isEmpty() ? lastRoute : asks.get(0).work.get(0).route());
            return;
        }
        long wake = Math.min(readmitNanos, now + Math.min(nanosLeft(), MAX_SLEEP_NANOS));
        for (int i = 0; i < asks.size(); i++) {
            wake = Math.min(wake, asks.get(i).reviewNanos);
        }
        wakeBy(wake);
    }

    final boolean isUsable(Peer peer) {
        if (!excluded.isEmpty() && excluded.contains(peer)) {
            return false;
        }
        for (int i = 0; i < asks.size(); i++) {
            // When all fall silent together, as in a pause of this process, going from one to the next triples the
            // load.
            if (asks.get(i).overdue
                    && (asks.get(i).peer == peer || peer.silenceNanos(cluster.loop.nanos()) > FAILOVER_SILENCE_NANOS)) {
                return false;
            }
        }
        return true;
    }

    final void ask(Peer peer, List<W> work, Message.Builder request, boolean small) {
        if (!isAdmitted(work)) {
            return;
        }
        Route route = work.get(0).route();
        if (refused && !scouting) {
            scouting = cluster.outages.mayTry(route.span());
            if (!scouting) {
                stranded(route);
                return;
            }
        }
        Budget hedges = small ? cluster.hedges : cluster.pageHedges;
        boolean hedge = false;
        for (int i = 0; i < asks.size(); i++) {
            hedge |= asks.get(i).overdue;
        }
        if (!hedge) {
            hedges.earn();
            cluster.overloadRetries.earn();
        }
        trace.asked(peer, hedge);
        Ask ask = new Ask(peer, work, cluster.loop.nanos(), hedges);
        long delay = cluster.hedgeDelay.nanos();
        cluster.keepAlive.reading(route, peer, ask.sentNanos);
        ask.timed = small;
        ask.reviewNanos = ask.sentNanos + (small ? delay : Math.max(BULK_HEDGE_NANOS, 4 * delay));
        asks.add(ask);
        // A server that is talking has not lost the request, and asking again would only add to its queue.
        cluster.peers.read(peer, request, options.timeout().toNanos(), small, reply -> replied(ask, reply));
    }

    /** Fails the read if some of this work is throttled. A long answer that has begun never is. */
    final boolean isAdmitted(List<W> work) {
        if (!cluster.throttle.isActive() || isBulk()) {
            return true;
        }
        if (lot < 0) {
            lot = cluster.loop.random().nextDouble();
        }
        for (W part : work) {
            if (!cluster.throttle.admits(part.route(), lot)) {
                fail(MeanderException.onLoop(
                        ErrorCode.OVERLOADED,
                        "the servers of range " + part.route().range().getId() + " keep refusing reads"));
                return false;
            }
        }
        // Once it has passed, its retries and further rounds pass too.
        lot = 0;
        return true;
    }

    /** The server did not do all that it was asked, so others come first for a while. */
    final void refusedBy(Peer peer, List<RangeHint> hints) {
        refused = true;
        exclude(peer);
        cluster.misrouted(hints);
    }

    /** No replica of this route can be asked now; null stands for a key that has no route. */
    final void stranded(@Nullable Route route) {
        lastRoute = route;
        boolean hopeless = !awaitsLiveServer() && (overloaded ? !isBulk() : cluster.isHopeless(route));
        if (hopeless) {
            giveUp(route);
        } else if (!backingOff) {
            backingOff = true;
            readmitNanos = backOff();
        }
    }

    final boolean wasRefused() {
        return refused;
    }

    final void noteRefusal(String reason) {
        lastRefusal = reason;
    }

    private boolean awaitsLiveServer() {
        long now = cluster.loop.nanos();
        return asks.stream().anyMatch(ask -> ask.overdue && !ask.peer.isDown(now));
    }

    private void review(Ask ask, long now) {
        if (now < ask.reviewNanos) {
            return;
        }
        long age = now - ask.sentNanos;
        if (ask.timed) {
            ask.timed = false;
            cluster.hedgeDelay.observe(true);
        }
        // A server that is answering has only a queue, as all have after a pause of this process. Hedging that would
        // use up the budget and lengthen the other queues.
        long delay = cluster.hedgeDelay.nanos();
        if (!ask.overdue && age < QUEUED_DELAYS * delay && ask.peer.silenceNanos(now) < delay / 2) {
            ask.reviewNanos = now + delay / 2;
            return;
        }
        ask.overdue = ask.overdue
                || ask.peer.isDown(now)
                || ask.peer.silenceNanos(now) > FAILOVER_SILENCE_NANOS
                || (options.hedging()
                        && cluster.replicas.hasQuicker(ask.work.get(0).route(), ask.peer, age)
                        && ask.hedges.spend());
        if (age > FAILOVER_SILENCE_NANOS) {
            cluster.peers.watch(ask.peer);
        }
        ask.reviewNanos = now + (ask.overdue ? FAILOVER_SILENCE_NANOS : Math.min(age, FAILOVER_SILENCE_NANOS / 2));
    }

    private void replied(Ask ask, Message reply) {
        if (ask.timed && !reply.hasFailure()) {
            cluster.hedgeDelay.observe(cluster.loop.nanos() > ask.reviewNanos);
        }
        if (hasEnded() || !asks.remove(ask)) {
            return;
        }
        if (reply.hasFailure()) {
            failed(ask, reply);
        } else {
            overloaded = false;
            if (cluster.throttle.isActive()) {
                ask.work.forEach(part -> cluster.throttle.served(part.route()));
            }
            received(ask, reply);
        }
        resume();
    }

    private void failed(Ask ask, Message reply) {
        Failure failure = reply.getFailure();
        lastRoute = ask.work.get(0).route();
        if (!Peers.isLost(reply)) {
            lastRefusal = failure.getMessage();
        }
        switch (failure.getCode()) {
            case INVALID, TOO_LARGE, UNAUTHORIZED, OUTLASTED, READ_FAILED -> fail(MeanderException.of(failure));
            case OVERLOADED -> {
                exclude(ask.peer);
                boolean covered = ask.overdue || awaitsLiveServer() || isBulk();
                if (!covered && (overloaded || !cluster.overloadRetries.spend())) {
                    ask.work.forEach(part -> cluster.throttle.refused(part.route()));
                    fail(MeanderException.of(failure));
                }
                overloaded = true;
            }
            default -> {
                if (Peers.isLost(reply)) {
                    exclude(ask.peer);
                } else {
                    refusedBy(ask.peer, failure.getHintsList());
                }
            }
        }
    }

    private void exclude(Peer peer) {
        // A server that has no leases refuses fast, and so would look the best to the next read.
        peer.reportLoad(100);
        excluded.add(peer);
        readmitNanos = Math.min(readmitNanos, cluster.loop.nanos() + EXCLUSION_NANOS);
    }

    private void giveUp(@Nullable Route route) {
        fail(
                overloaded
                        ? MeanderException.onLoop(ErrorCode.OVERLOADED, lastRefusal)
                        : MeanderException.of(cluster.unavailable(route, lastRefusal)));
    }
}
