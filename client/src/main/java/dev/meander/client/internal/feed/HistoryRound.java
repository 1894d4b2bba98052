package dev.meander.client.internal.feed;

import com.google.common.collect.Iterables;
import dev.meander.client.ErrorCode;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Operation;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.routing.LeaderSearch;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.routing.Peers;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.HistoryReply;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the history of some ground from one time up to the latest that all of its servers can answer for. It sends one
 * request to each server that leads any of it. A leader that got its replica after that time names those who had it before.
 */
final class HistoryRound extends Operation {
    private static final long WATCH_NANOS = 100_000_000;

    /** Keys that are yet to be answered for. */
    private static final class Part {
        final Span span;
        final LeaderSearch search;

        /** Null unless their leader lacks their history. */
        final @Nullable FormerHolders holders;

        boolean refused;

        Part(Span span, LeaderSearch search, @Nullable FormerHolders holders) {
            this.span = span;
            this.search = search;
            this.holders = holders;
        }
    }

    private record Target(Peer peer, boolean past) {}

    private record Ask(Peer peer, List<Part> parts) {}

    private final Interval interval;
    private final Consumer<Interval> done;
    private final List<Ask> asks = new ArrayList<>();
    private List<Part> unasked = new ArrayList<>();

    /** Those whose servers have all refused, until {@link #retryNanos}. */
    private final List<Part> resting = new ArrayList<>();

    private long retryNanos;
    private String lastRefusal = "";

    HistoryRound(Scope scope, List<Span> ground, Interval interval, Consumer<Interval> done) {
        super(scope);
        this.interval = interval;
        this.done = done;
        ground.forEach(span -> unasked.add(new Part(span, new LeaderSearch(cluster.peers), null)));
    }

    @Override
    protected void advance() {
        long now = cluster.loop.nanos();
        for (Ask ask : List.copyOf(asks)) {
            if (ask.peer.isDown(now)) {
                asks.remove(ask);
                unasked.addAll(ask.parts);
            } else {
                cluster.peers.watch(ask.peer);
            }
        }
        if (now >= retryNanos) {
            unasked.addAll(resting);
            resting.clear();
        }
        if (nanosLeft() <= 0) {
            unasked.addAll(resting);
            giveUp(unasked.isEmpty() ? asks.get(0).parts.get(0) : unasked.get(0));
            return;
        }
        Map<Target, List<Part>> shares = new LinkedHashMap<>();
        List<Part> parts = unasked;
        unasked = new ArrayList<>();
        parts.forEach(part -> assign(part, shares, now));
        shares.forEach((target, share) -> send(target, share, shares.size()));
        long next = now + Math.min(nanosLeft(), WATCH_NANOS);
        wakeBy(resting.isEmpty() ? next : Math.min(next, retryNanos));
    }

    /** The keys that it still waits for. */
    SpanSet unanswered() {
        SpanSet keys = new SpanSet();
        asks.forEach(ask -> ask.parts.forEach(part -> keys.add(part.span)));
        Iterables.concat(unasked, resting).forEach(part -> keys.add(part.span));
        return keys;
    }

    private void assign(Part whole, Map<Target, List<Part>> shares, long now) {
        for (Key from = whole.span.start(); from.isBefore(whole.span.end()) && !hasEnded(); ) {
            Route route = cluster.map.route(from);
            Span span = new Span(
                    from,
                    route == null ? whole.span.end() : Key.min(route.span().end(), whole.span.end()));
            Part part =
                    span.equals(whole.span) ? whole : new Part(span, new LeaderSearch(cluster.peers), whole.holders);
            Peer peer = part.holders != null
                    ? part.holders.next(part.search, now)
                    : route == null ? null : leaderOf(part, route, now);
            if (peer != null) {
                shares.computeIfAbsent(new Target(peer, part.holders != null), key -> new ArrayList<>())
                        .add(part);
            } else {
                rest(part, route);
            }
            from = span.end();
        }
    }

    /** A search decodes the route, which is too slow for each of many thousands in every round. */
    private static @Nullable Peer leaderOf(Part part, Route route, long now) {
        Peer named = part.refused ? null : part.search.reach(route.leader(), now);
        return named != null ? named : part.search.next(route, now);
    }

    private void rest(Part part, @Nullable Route route) {
        if (part.holders != null && part.holders.areExhausted(cluster.map)) {
            fail(FeedCursor.expired("no server has the history of all ranges from then on"));
        } else if (part.holders == null && cluster.isHopeless(route)) {
            giveUp(part);
        } else {
            cluster.feed.refresh();
            part.search.restart();
            retryNanos = resting.isEmpty() ? backOff() : retryNanos;
            resting.add(part.holders == null ? part : new Part(part.span, part.search, part.holders.again()));
        }
    }

    private void send(Target target, List<Part> parts, int servers) {
        if (hasEnded()) {
            return;
        }
        parts.sort(Comparator.comparing(part -> part.span.start()));
        HistoryRequest.Builder request = interval.request(servers).setPast(target.past);
        parts.forEach(part -> request.addSpans(Wire.of(part.span)));
        Ask ask = new Ask(target.peer, parts);
        asks.add(ask);
        cluster.peers.call(
                ask.peer,
                Message.newBuilder().setHistory(request),
                cluster.map.failover().callNanos(),
                reply -> replied(ask, reply));
    }

    private void replied(Ask ask, Message reply) {
        if (hasEnded() || !asks.remove(ask)) {
            return;
        }
        if (Wire.isHistoryFrom(ask.peer.node(), reply)) {
            take(ask, reply.getHistoryReply());
        } else if (reply.hasHistoryReply()) {
            askElsewhere(ask);
        } else {
            refused(ask, reply);
        }
        if (hasEnded()) {
            return;
        }
        if (!unasked.isEmpty()) {
            resume();
        } else if (asks.isEmpty() && resting.isEmpty()) {
            end();
            interval.finish(done);
        }
    }

    private void take(Ask ask, HistoryReply reply) {
        interval.add(reply);
        SpanSet led = ask.parts.get(0).holders == null
                ? interval.leaders.computeIfAbsent(ask.peer, peer -> new SpanSet())
                : new SpanSet();
        ask.parts.forEach(part -> led.add(part.span));
        if (reply.getMissesCount() > 0) {
            lastRefusal = reply.getWhyMissed().isEmpty() ? lastRefusal : reply.getWhyMissed();
            reply.getMissesList().forEach(miss -> missed(ask, miss, led));
            cluster.misrouted(reply.getHintsList());
        }
        for (Part part : ask.parts) {
            if (led.covers(part.span)) {
                cluster.outages.served(part.span.start());
            }
        }
    }

    private void missed(Ask ask, HistoryReply.Miss miss, SpanSet led) {
        Part part = ask.parts.get(miss.getIndex());
        Span span = Wire.span(miss.getSpan());
        if (part.holders != null) {
            unasked.add(new Part(span, part.search, part.holders.after(ask.peer, miss)));
        } else if (miss.getLacking()) {
            // They may have applied more than is complete.
            interval.through = Math.min(interval.through, miss.getHasFrom());
            unasked.add(new Part(span, part.search, FormerHolders.of(miss)));
        } else {
            led.remove(span);
            seekLeader(span.equals(part.span) ? part : new Part(span, new LeaderSearch(cluster.peers), null), ask.peer);
        }
    }

    private void refused(Ask ask, Message reply) {
        Failure failure = Peers.failureOf(reply);
        // The client's other feeds may have filled the link, as when one large value goes to many. And among hundreds
        // of servers one is always busy.
        boolean busy = failure.getCause().equals(Wire.LINK_FULL)
                || (scope.isPatient() && failure.getCode() == Failure.Code.OVERLOADED);
        if (busy && nanosLeft() > WATCH_NANOS) {
            retryNanos = resting.isEmpty() ? backOff() : retryNanos;
            resting.addAll(ask.parts);
            wakeBy(retryNanos);
            return;
        }
        // A relay that has lost the far server fails the call in the same ways as this client would.
        if (!Peers.isLost(reply) ? !isPassing(failure) : failure.getCode() == Failure.Code.UNAUTHORIZED) {
            fail(Errors.of(failure));
            return;
        }
        lastRefusal = Peers.isLost(reply) ? lastRefusal : failure.getMessage();
        askElsewhere(ask);
        cluster.misrouted(failure.getHintsList());
    }

    private void askElsewhere(Ask ask) {
        for (Part part : ask.parts) {
            if (part.holders == null) {
                seekLeader(part, ask.peer);
            } else {
                unasked.add(new Part(
                        part.span, part.search, part.holders.after(ask.peer, HistoryReply.Miss.getDefaultInstance())));
            }
        }
    }

    private static boolean isPassing(Failure failure) {
        return switch (failure.getCode()) {
            case INVALID, TOO_LARGE, UNAUTHORIZED, OVERLOADED, READ_FAILED -> false;
            default -> true;
        };
    }

    private void seekLeader(Part part, Peer refuser) {
        part.refused = true;
        Route route = cluster.map.route(part.span.start());
        if (route != null) {
            part.search.refusedBy(refuser, route);
        }
        unasked.add(part);
    }

    private void giveUp(Part part) {
        fail(
                part.holders == null
                        ? Errors.of(cluster.unavailable(cluster.map.route(part.span.start()), lastRefusal))
                        : Errors.onLoop(
                                ErrorCode.UNAVAILABLE,
                                "the history at the cursor may be on " + part.holders.names(cluster.map)
                                        + ", which cannot give it now"));
    }
}
