package dev.meander.client.internal.read;

import com.google.common.math.IntMath;
import dev.meander.client.ClientOptions;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.OpenGround.Division;
import dev.meander.client.internal.read.OpenGround.Piece;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.routing.Replicas.Plan;
import dev.meander.client.internal.routing.Replicas.Share;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Wire;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.WireSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads an area: asks servers until the spans that they have answered tile it, then chases the items that slipped
 * between the replies. Which replies may be merged is decided by {@link NoteWindow}.
 */
class Query extends GroundRead<Piece> {
    /** Bounds the replies that one query can have on their way. */
    static final int MAX_ASKS = 32;

    static final int MAX_PIECES = 512;
    /** Enough pages in flight to keep the client busy; more would only delay the small replies queued behind them. */
    private static final int MAX_PAGE_ASKS = 4;
    /** An answer in one reply needs no notes, no table of names and no further round trips. */
    private static final int PAGES_IN_SOLE_REPLY = 4;

    final SearchSpec search;
    final OpenGround ground;
    private final Results results;
    private final NoteWindow window;
    private final Runnable onEnd;
    private Area narrowedTo;
    private @Nullable Chase chase;
    private boolean paging;
    private boolean asked;

    /** A server that is told no spans would load again the ranges that it has already answered for. */
    private boolean metColdGround;

    Query(Scope scope, Trace trace, SearchSpec search, Results results, Runnable onEnd) {
        super(scope, trace);
        this.search = search;
        this.results = results;
        this.onEnd = onEnd;
        this.narrowedTo = results.area();
        this.ground = new OpenGround(narrowedTo);
        this.window = new NoteWindow(cluster);
    }

    @Override
    final void proceed() {
        if (!ground.isEmpty()) {
            if (asks.isEmpty()) {
                window.restartIfUnused();
            }
            askForOpenGround();
        }
        if (ground.isEmpty() && !hasEnded()) {
            end();
            Chase moved = chase;
            onceCaughtUp(moved == null ? onEnd : () -> moved.run(() -> onceCaughtUp(onEnd)));
        }
    }

    /** In place of its first request. Returns what the reply is to be given to. */
    final Consumer<Message> adopt(Sent sent) {
        asked = true;
        window.beganAt(sent.nanos());
        List<Piece> pieces = firstPieces(sent.route());
        return adopt(sent, pieces.isEmpty() ? List.of(new Piece(sent.route(), List.of())) : pieces);
    }

    /** The ground that a first request to one server is for, given the route of the centre. */
    List<Piece> firstPieces(Route centre) {
        return ground.divide(ground.spans(), cluster.map, span -> true, MAX_PIECES)
                .pieces();
    }

    /** A second page costs most for rows without values, since there are many and each name must then be remembered. */
    static int soleReplyBytes(SearchSpec search, ClientOptions options) {
        return IntMath.saturatedMultiply(options.pageBytes(), (search.values ? 1 : 2) * PAGES_IN_SOLE_REPLY);
    }

    private void onceCaughtUp(Runnable next) {
        if (results.isBehind()) {
            results.onProgress(() -> onceCaughtUp(next));
        } else if (!scope.hasEnded()) {
            results.onProgress(() -> {});
            next.run();
        }
    }

    void askForOpenGround() {
        int timely = 0;
        for (int i = 0; i < asks.size(); i++) {
            timely += asks.get(i).overdue ? 0 : 1;
        }
        int slots = Math.min(results.room(), paging ? MAX_PAGE_ASKS : MAX_ASKS) - timely;
        // Planning a wide search costs as much for one free slot as for many.
        if (slots <= 0 || (!paging && timely > MAX_ASKS / 2 && results.room() > MAX_ASKS)) {
            return;
        }
        if (paging) {
            askForPages(slots);
        } else if (!askOneServer()) {
            askFewest(divide(unclaimed(), MAX_PIECES), slots, true);
        }
    }

    /** The usual case. It skips the exact test of each range: a server that holds them all holds one that matters. */
    private boolean askOneServer() {
        if (asked) {
            return false;
        }
        Division division = ground.divide(ground.spans(), cluster.map, span -> true, 8);
        if (!division.whole()) {
            return false;
        }
        Plan<Piece> plan = cluster.replicas.plan(division.pieces(), this::isUsable, List.of());
        if (plan.shares().size() != 1 || !plan.stranded().isEmpty()) {
            return false;
        }
        send(plan.shares().get(0).peer(), division.pieces(), false, true);
        return true;
    }

    final void askFewest(Division division, int slots, boolean withSpans) {
        Plan<Piece> plan = cluster.replicas.plan(division.pieces(), this::isUsable, trace.servers());
        if (!plan.stranded().isEmpty()) {
            stranded(plan.stranded().get(0).route());
        } else if (division.unmapped()) {
            stranded(null);
        }
        boolean sole = plan.shares().size() == 1 && asks.stream().allMatch(ask -> ask.overdue);
        for (int i = 0; i < Math.min(slots, plan.shares().size()) && !hasEnded(); i++) {
            Share<Piece> share = plan.shares().get(i);
            send(share.peer(), share.work(), withSpans, sole);
        }
    }

    /** A span's next page cannot be asked for before its last has come, so each span gets a request of its own. */
    private void askForPages(int slots) {
        Division division = divide(unclaimed(), slots);
        if (division.unmapped()) {
            stranded(null);
        }
        int left = slots;
        for (Piece piece : division.pieces()) {
            for (int i = 0; i < piece.spans().size() && left > 0 && !hasEnded(); i++) {
                Peer peer = cluster.replicas.best(piece.route(), List.of(), this::isUsable, trace.servers());
                if (peer == null) {
                    stranded(piece.route());
                    break;
                }
                send(
                        peer,
                        List.of(new Piece(piece.route(), List.of(piece.spans().get(i)))),
                        true,
                        false);
                left--;
            }
        }
    }

    final Division divide(List<Span> spans, int maxPieces) {
        return ground.divide(spans, cluster.map, results.area()::meets, maxPieces);
    }

    /** The open ground that no timely ask covers. */
    final List<Span> unclaimed() {
        SpanSet free = new SpanSet(ground.spans());
        for (Ask ask : asks) {
            if (!ask.overdue) {
                ask.work.forEach(piece -> piece.spans().forEach(free::remove));
            }
        }
        return free.spans();
    }

    /** {@code sole}: no other timely ask is, or is about to be, in flight. */
    final void send(Peer peer, List<Piece> pieces, boolean withSpans, boolean sole) {
        if (!findsRoom(pieces.get(0).route(), peer)) {
            return;
        }
        // A server gives hints only for spans that were named.
        boolean named = withSpans || wasRefused() || metColdGround;
        asked = true;
        QueryRequest.Builder request = request()
                .setWindowMicros(
                        !results.needsNotes()
                                ? 0
                                : window.microsToAsk(
                                        Wire.retentionMs(pieces.get(0).route().range()), sole))
                .setLaterPage(paging);
        ground.begun().forEach(request::addReadUpTo);
        if (sole) {
            request.setPageBytes(soleReplyBytes(search, options));
        }
        SpanSet spans = new SpanSet();
        for (Piece piece : pieces) {
            trace.visited(piece.route());
            if (named) {
                piece.spans().forEach(spans::add);
            }
        }
        spans.spans().forEach(span -> request.addSpans(Wire.of(span)));
        ask(peer, pieces, Message.newBuilder().setQuery(request), !paging);
    }

    QueryRequest.Builder request() {
        return search.request(results.area()).setPageBytes(options.pageBytes());
    }

    @Override
    void received(Ask ask, Message message) {
        QueryReply reply = message.getQueryReply();
        ask.peer.reportLoad(reply.getLoad());
        if (reply.getWhole() && window.isUnused()) {
            takeWhole(ask, reply);
            return;
        }
        metColdGround |= reply.getCold();
        List<Span> answered = new ArrayList<>(reply.getAnsweredCount());
        boolean useful = reply.hasReadUpTo() && ground.gainsFrom(reply.getReadUpTo());
        for (WireSpan wire : reply.getAnsweredList()) {
            Span span = Wire.span(wire);
            answered.add(span);
            cluster.outages.served(span);
            useful = useful || ground.overlaps(span);
        }
        boolean pageFull = reply.getPageFull() && !search.isNearest();
        if (useful && !take(ask, message, answered)) {
            if (window.keepsMissing()) {
                noteRefusal("its replies do not reach back to the start of the search");
                refusedBy(ask.peer, reply.getHintsList());
            }
            return;
        }
        paging |= pageFull && search.limit == 0;
        if (reply.getHintsCount() > 0) {
            cluster.misrouted(reply.getHintsList());
        }
        if (!(pageFull && useful) && !reply.getCold() && !ground.isEmpty() && stillOwes(ask)) {
            noteLeftOut(reply.getWhyLeftOut());
            if (reply.getLoading()) {
                noteLoading(ask);
            }
            refusedBy(ask.peer, List.of());
        }
    }

    /** The usual case: the server met no ground that it could not read, so there is nothing to tile or to merge. */
    private void takeWhole(Ask ask, QueryReply reply) {
        Span routed = ask.work.get(0).route().span();
        for (int i = 0; i < reply.getAnsweredCount(); i++) {
            Span span = Wire.span(reply.getAnswered(i));
            cluster.outages.served(span);
            if (!span.equals(routed)) {
                cluster.map.routes(span).forEach(trace::visited);
            }
        }
        ground.closeAll();
        results.addWhole(chunksOf(reply), reply.getMayRepeat());
    }

    private List<Chunk> chunksOf(QueryReply reply) {
        List<Chunk> chunks = Chunk.of(reply);
        if (results.keepsRows()) {
            scope.hold(search.memoryOf(chunks));
        }
        return chunks;
    }

    /** False if the reply had to be thrown away. */
    private boolean take(Ask ask, Message message, List<Span> answered) {
        QueryReply reply = message.getQueryReply();
        boolean first = results.needsNotes() && window.isUnused();
        NoteWindow.Verdict verdict =
                results.needsNotes() ? window.judge(message, ask.sentNanos) : NoteWindow.Verdict.MERGE;
        if (verdict == NoteWindow.Verdict.TOO_SHORT) {
            return false;
        }
        if (verdict != NoteWindow.Verdict.MERGE) {
            cancel(other -> true);
        }
        List<Chunk> chunks = chunksOf(reply);
        answered.forEach(ground::close);
        results.onProgress(this::resume);
        if (!merge(chunks, reply.getMayRepeat(), first, verdict == NoteWindow.Verdict.ONLY_IF_WHOLE)) {
            window.startOver();
            narrowedTo = results.area();
            ground.reopen(narrowedTo);
            return false;
        }
        if (reply.hasReadUpTo()) {
            ground.readUpTo(reply.getReadUpTo());
        }
        progressed(paging || reply.getPageFull() || metColdGround);
        if (reply.getNotesCount() > 0 && !(first && ground.isEmpty())) {
            if (chase == null) {
                chase = new Chase(scope, trace, search, results, window);
            }
            chase.note(reply.getNotesList());
        }
        return true;
    }

    /** False, with the results left empty, if the rows had to complete the search and do not. */
    boolean merge(List<Chunk> chunks, boolean mayRepeat, boolean first, boolean onlyIfWhole) {
        boolean whole = ground.closeMisses(results.area());
        if (onlyIfWhole && !whole) {
            return false;
        }
        results.add(chunks, mayRepeat, first && whole);
        narrow();
        return true;
    }

    /** Closes the ground that the results no longer need. */
    final void narrow() {
        if (!ground.isEmpty()
                && (!results.area().equals(narrowedTo) || results.end().isBefore(Key.FIRST_HOME))) {
            narrowedTo = results.area();
            ground.narrow(narrowedTo, results.end());
        }
    }

    /** Whether the server left open some asked ground that, even after its hints, the map says it holds. */
    private boolean stillOwes(Ask ask) {
        for (Piece piece : ask.work) {
            for (Span span : piece.spans()) {
                for (Route route : cluster.map.routes(span)) {
                    if (ask.peer.isVoterOf(route.range()) && ground.overlaps(span.intersect(route.span()))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    @Override
    final boolean isOpen(Piece piece) {
        return piece.spans().stream().anyMatch(ground::overlaps);
    }

    @Override
    final boolean isBulk() {
        return paging;
    }

    @Override
    final boolean isPaused() {
        return results.room() <= 0;
    }
}
