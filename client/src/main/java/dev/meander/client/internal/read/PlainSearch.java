package dev.meander.client.internal.read;

import dev.meander.client.ClientStage;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.OpenGround.Division;
import dev.meander.client.internal.read.OpenGround.Piece;
import dev.meander.client.internal.routing.Alarms.Alarm;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.routing.Peers;
import dev.meander.client.internal.routing.Replicas.Plan;
import dev.meander.client.internal.routing.Witnesses;
import dev.meander.client.internal.rows.ArraySpace;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.Fingerprints;
import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Claim;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.FlatReply;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.WholeAnswer;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The usual search: a circle, a box, a small polygon or the nearest N, which one healthy server answers whole and in time. It sends the request that a
 * {@link Query} would send first, and takes only that one outcome. On any other it <em>hands over</em> to a query, which adopts the
 * request. So the rules for hedges, retries, pages and notes are all there, and cost the usual search nothing.
 */
final class PlainSearch implements Calls.FlatReplies {
    private static final int MAX_RANGES = 8;

    private final Scope scope;
    private final Cluster cluster;
    private final SearchSpec search;
    private final Trace trace;
    private final Consumer<List<Chunk>> onRows;
    private final Supplier<Query> otherwise;
    private final Route route;
    private final Peer peer;
    private final Witnesses.Round round;
    private final long sentNanos;
    private long call;
    private @Nullable Alarm alarm;

    /** While it waits for a witness. */
    private @Nullable WholeAnswer answer;

    /** Takes the reply, once a query has adopted the request. */
    private @Nullable Consumer<Message> successor;

    private PlainSearch(
            Scope scope,
            SearchSpec search,
            Trace trace,
            Consumer<List<Chunk>> onRows,
            Supplier<Query> otherwise,
            Route route,
            Peer peer) {
        this.scope = scope;
        this.cluster = scope.cluster;
        this.search = search;
        this.trace = trace;
        this.onRows = onRows;
        this.otherwise = otherwise;
        this.route = route;
        this.peer = peer;
        this.round = cluster.witnesses.round();
        this.sentNanos = cluster.loop.nanos();
    }

    /** Either {@code onRows} is given the whole answer, with each name once, or the query that {@code otherwise} makes is run. */
    static void run(
            Scope scope, SearchSpec search, Trace trace, Consumer<List<Chunk>> onRows, Supplier<Query> otherwise) {
        if (!start(scope, search, trace, onRows, otherwise)) {
            otherwise.get().resume();
        }
    }

    private static boolean start(
            Scope scope, SearchSpec search, Trace trace, Consumer<List<Chunk>> onRows, Supplier<Query> otherwise) {
        Cluster cluster = scope.cluster;
        Area area = search.area;
        if (area instanceof ClippedCircle || (search.isNearest() && !(area instanceof Circle))) {
            return false;
        }
        Route route = cluster.map.route(new Key(search.centre.cell(), 0));
        if (route == null) {
            return false;
        }
        List<Piece> pieces = List.of();
        Peer peer;
        if (search.isNearest() || NearestQuery.isEverywhere(cluster, route)) {
            peer = cluster.replicas.best(
                    route, NearestQuery.around(cluster, route, search.centre), any -> true, List.of());
        } else {
            List<Span> covering = area.quickCovering(key -> {
                Route owner = cluster.map.route(key);
                return owner == null ? null : owner.span();
            });
            Division division = new OpenGround(area).divide(covering, cluster.map, any -> true, MAX_RANGES);
            pieces = division.pieces();
            peer = division.whole() ? soleServer(cluster.replicas.plan(pieces, any -> true, List.of())) : null;
            // A shape's centre may be outside it.
            route = peer == null || area instanceof Circle
                    ? route
                    : pieces.get(0).route();
        }
        long now = cluster.loop.nanos();
        return peer != null
                && peer.relay == null
                && cluster.crowds.window(route, now) == null
                && peer.reads.hasRoom(now)
                && !peer.isLoading()
                && new PlainSearch(scope, search, trace, onRows, otherwise, route, peer).send(pieces);
    }

    private static @Nullable Peer soleServer(Plan<Piece> plan) {
        return plan.shares().size() == 1 && plan.stranded().isEmpty()
                ? plan.shares().get(0).peer()
                : null;
    }

    private boolean send(List<Piece> pieces) {
        QueryRequest request = search.limited(search.request(search.limit > 0 ? search.vicinity() : search.area))
                .setPageBytes(Query.soleReplyBytes(search, scope.options))
                .setWindowMicros(FlatRequest.SOLE_WINDOW)
                .build();
        boolean witnessed = FlatRequest.isPlain(request) && round.prepare(route, peer, trace.witnesses);
        for (int i = 0; witnessed && i < pieces.size(); i++) {
            witnessed = round.prepare(pieces.get(i).route(), peer, trace.witnesses);
        }
        if (!witnessed) {
            return false;
        }
        trace.asked(peer, false);
        trace.visited(route);
        call = cluster.peers.search(peer, request, scope.origin(), sentNanos, scope.options.timeout(), this);
        Peer warming = cluster.replicas.mirror(route, peer);
        if (warming != null) {
            cluster.peers.sendCopy(warming, Message.newBuilder().setQuery(request));
            trace.copiedTo(warming);
        }
        long patience = Math.min(scope.nanosLeft(), GroundRead.firstReviewNanos(cluster, peer));
        alarm = cluster.alarms.set(sentNanos + patience, this::handOver);
        return true;
    }

    @Override
    public void accept(Message reply) {
        if (successor == null) {
            handOver(reply);
        } else {
            successor.accept(reply);
        }
    }

    @Override
    public void acceptFlat(FlatReply reply) {
        if (successor != null || scope.hasEnded() || !(reply instanceof WholeAnswer whole)) {
            accept(reply.toMessage());
            return;
        }
        Claim claim = whole.claim();
        long came = cluster.loop.nanos();
        long bytes = ArraySpace.of(whole.rowGroups().size());
        if (claim == null || round.isConfirmed(peer, whole.header().causalNanos(), claim)) {
            take(whole, came, came);
        } else if (!scope.holdReply(bytes)) {
            accept(whole.toMessage());
        } else {
            answer = whole;
            round.confirm(peer, whole.header().causalNanos(), claim, trace.witnesses, current -> {
                scope.releaseReply(bytes);
                if (successor == null && current && !scope.hasEnded()) {
                    answer = null;
                    take(whole, came, cluster.loop.nanos());
                } else if (successor == null) {
                    handOver();
                }
            });
        }
    }

    private void take(WholeAnswer whole, long cameNanos, long confirmedNanos) {
        List<Chunk> chunks = Chunk.of(whole.rowGroups());
        if (whole.mayRepeat() && !Fingerprints.areDistinct(chunks)) {
            accept(whole.toMessage());
            return;
        }
        cancelAlarm();
        int bytes = whole.rowGroups().size();
        scope.stages().record(ClientStage.READ_REPLY, cameNanos - sentNanos);
        scope.stages().record(ClientStage.READ_WITNESS, confirmedNanos - cameNanos);
        FlatReply.Header told = whole.header();
        trace.timed(
                scope,
                new Trace.Trip(peer, sentNanos, told.waitedMicros(), told.searchMicros(), cameNanos, confirmedNanos));
        if (Peers.isSmallAnswer(bytes)) {
            cluster.hedgeDelay.observe(cameNanos - sentNanos > cluster.hedgeDelay.nanos());
        }
        cluster.hedges.used(bytes);
        peer.reportLoad(whole.load());
        for (int i = 0; i < whole.answered().size(); i++) {
            Span span = whole.answered().get(i);
            cluster.outages.served(span);
            if (!span.equals(route.span())) {
                cluster.map.routes(span).forEach(trace::visited);
            }
        }
        onRows.accept(chunks);
    }

    private void handOver() {
        handOver(answer == null ? null : answer.toMessage());
    }

    /** {@code reply} is null if none has come yet. */
    private void handOver(@Nullable Message reply) {
        cancelAlarm();
        answer = null;
        Query query = otherwise.get();
        successor = query.adopt(new GroundRead.Sent(peer, route, round, sentNanos, call));
        if (reply != null) {
            successor.accept(reply);
        }
        query.resume();
    }

    private void cancelAlarm() {
        if (alarm != null) {
            alarm.cancel();
        }
    }
}
