package dev.meander.client.internal.feed;

import com.google.common.math.IntMath;
import dev.meander.client.ClientOptions;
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
import dev.meander.protocol.HistoryRecord;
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

    /** Of all replies together. */
    private static final int MAX_BYTES = 32 << 20;

    /**
     * @param records in order
     * @param newest no change that was acknowledged before the round is later
     * @param full whether some server had more than a page
     * @param leaders the spans that each has answered for
     */
    record Result(
            List<HistoryRecord> records,
            long through,
            long newest,
            boolean full,
            long epoch,
            Map<Peer, SpanSet> leaders) {}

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

    private final HistoryRequest question;
    private final long cursorEpoch;
    private final Consumer<Result> done;
    private final List<Ask> asks = new ArrayList<>();
    private final List<HistoryRecord> records = new ArrayList<>();
    private final Map<Peer, SpanSet> leaders = new LinkedHashMap<>();
    private List<Part> unasked = new ArrayList<>();

    /** Those whose servers have all refused, until {@link #retryNanos}. */
    private final List<Part> resting = new ArrayList<>();

    private long retryNanos;
    private long through;
    private long newest;
    private long epoch;
    private boolean full;
    private String lastRefusal = "";

    /** @param cursorEpoch the round fails if any of the ground has been recovered since this recovery epoch */
    HistoryRound(Scope scope, List<Span> ground, HistoryRequest question, long cursorEpoch, Consumer<Result> done) {
        super(scope);
        this.question = question;
        this.cursorEpoch = cursorEpoch;
        this.done = done;
        this.through = question.getUntil();
        ground.forEach(span -> unasked.add(new Part(span, new LeaderSearch(cluster.peers), null)));
    }

    /** Nobody waits for a backlog by the millisecond, so its pages are larger than a search's. */
    static int pageBytes(ClientOptions options) {
        return IntMath.saturatedMultiply(options.pageBytes(), 4);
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
        HistoryRequest.Builder request = question.toBuilder()
                .setUntil(through)
                .setAtLeast(Math.min(through, question.getAtLeast()))
                .setPageBytes(Math.min(
                        pageBytes(options), (int) Math.min(MAX_BYTES, options.maxAnswerBytes() / 4) / servers))
                .setPast(target.past);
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
        if (reply.hasHistoryReply()) {
            take(ask, reply.getHistoryReply());
        } else {
            refused(ask, reply);
        }
        if (hasEnded()) {
            return;
        }
        if (!unasked.isEmpty()) {
            resume();
        } else if (asks.isEmpty() && resting.isEmpty()) {
            finish();
        }
    }

    private void take(Ask ask, HistoryReply reply) {
        if (reply.getEpoch() > cursorEpoch) {
            fail(FeedCursor.expired("a range has been recovered since"));
            return;
        }
        if (reply.getUnrecorded()) {
            fail(FeedCursor.expired("no feed has read its layers for longer than the history is kept"));
            return;
        }
        through = Math.min(through, reply.getThrough());
        newest = Math.max(newest, reply.getNewest());
        epoch = Math.max(epoch, reply.getEpoch());
        full |= reply.getFull();
        scope.hold(reply.getRecords().size());
        records.addAll(HistoryRecord.listOf(reply.getRecords().toByteArray()));
        SpanSet led = ask.parts.get(0).holders == null
                ? leaders.computeIfAbsent(ask.peer, peer -> new SpanSet())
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
            through = Math.min(through, miss.getHasFrom());
            unasked.add(new Part(span, part.search, FormerHolders.of(miss)));
        } else {
            led.remove(span);
            seekLeader(span.equals(part.span) ? part : new Part(span, new LeaderSearch(cluster.peers), null), ask.peer);
        }
    }

    private void refused(Ask ask, Message reply) {
        Failure failure = Peers.failureOf(reply);
        // A relay that has lost the far server fails the call in the same ways as this client would.
        if (!Peers.isLost(reply) ? !isPassing(failure) : failure.getCode() == Failure.Code.UNAUTHORIZED) {
            fail(Errors.of(failure));
            return;
        }
        lastRefusal = Peers.isLost(reply) ? lastRefusal : failure.getMessage();
        for (Part part : ask.parts) {
            if (part.holders == null) {
                seekLeader(part, ask.peer);
            } else {
                unasked.add(new Part(
                        part.span, part.search, part.holders.after(ask.peer, HistoryReply.Miss.getDefaultInstance())));
            }
        }
        cluster.misrouted(failure.getHintsList());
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

    private void finish() {
        records.removeIf(record -> record.time() > through);
        records.sort(HistoryRecord.ORDER);
        if (records.stream().anyMatch(record -> record.kind() == HistoryRecord.Kind.BREAK)) {
            fail(FeedCursor.expired(
                    "the history has a gap since, as from a recovery, or a time in which no feed read it"));
            return;
        }
        end();
        done.accept(new Result(records, through, newest, full, epoch, leaders));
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
