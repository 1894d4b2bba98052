package dev.meander.client.internal.read;

import static java.util.Objects.requireNonNull;

import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.OpenGround.Division;
import dev.meander.client.internal.read.OpenGround.Piece;
import dev.meander.client.internal.routing.Peer;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Wire;
import dev.meander.wire.GridPart;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Has the servers count the rows of an area by tile, and adds the counts up. Each key is counted once, but keys are read at
 * different moments, so an item that moves may be counted twice or not at all.
 */
public final class GridRead extends GroundRead<Piece> {
    /** Each is for one range, so that the servers count side by side. More would only delay other reads. */
    private static final int MAX_ASKS = 12;

    private final SearchSpec search;
    private final Grid grid;
    private final long enoughRows;
    private final Consumer<GridRead> onEnd;
    private final OpenGround ground;

    /** By the first key of each span that was counted. */
    private final NavigableMap<Key, Long> historyTimes = new TreeMap<>();

    private long rows;
    private boolean paging;

    /** @param enoughRows it ends early once it has counted so many */
    public GridRead(Scope scope, SearchSpec search, Grid grid, long enoughRows, Consumer<GridRead> onEnd) {
        super(scope, new Trace());
        this.search = search;
        this.grid = grid;
        this.enoughRows = enoughRows;
        this.onEnd = onEnd;
        this.ground = new OpenGround(search.area);
    }

    public long rows() {
        return rows;
    }

    /** The counts have all records of this key of the area up to this time, and no later one. */
    public long historyTimeAt(Key key) {
        return requireNonNull(historyTimes.floorEntry(key)).getValue();
    }

    public long latestHistoryTime() {
        return historyTimes.values().stream().reduce(0L, Math::max);
    }

    @Override
    void proceed() {
        if (rows < enoughRows) {
            askForOpenGround();
        }
        if (!hasEnded() && (ground.isEmpty() || rows >= enoughRows)) {
            cancel(ask -> true);
            end();
            onEnd.accept(this);
        }
    }

    private void askForOpenGround() {
        SpanSet free = new SpanSet(ground.spans());
        // One that may end early starts slowly.
        int slots = enoughRows == Long.MAX_VALUE ? MAX_ASKS : Math.min(MAX_ASKS, 2 + historyTimes.size());
        for (Ask ask : asks) {
            if (!ask.overdue) {
                slots--;
                ask.work.get(0).spans().forEach(free::remove);
            }
        }
        if (slots <= 0) {
            return;
        }
        // The exact test of a range costs more than asking it, so it is kept for when some range may not answer.
        boolean exact = wasRefused() || asks.stream().anyMatch(ask -> ask.overdue);
        Division division = ground.divide(free.spans(), cluster.map, span -> !exact || search.area.meets(span), slots);
        if (division.unmapped()) {
            stranded(null);
        }
        for (int i = 0; i < division.pieces().size() && !hasEnded(); i++) {
            send(division.pieces().get(i));
        }
    }

    private void send(Piece piece) {
        Peer peer = cluster.replicas.best(piece.route(), List.of(), this::isUsable, List.of());
        if (peer == null) {
            if (piece.spans().stream().anyMatch(search.area::meets)) {
                stranded(piece.route());
            } else {
                piece.spans().forEach(ground::close);
            }
            return;
        }
        QueryRequest.Builder request =
                search.request(search.area).setGridZoom(grid.zoom()).setLaterPage(paging);
        piece.spans().forEach(span -> request.addSpans(Wire.of(span)));
        ask(peer, List.of(piece), Message.newBuilder().setQuery(request), false);
    }

    @Override
    void received(Ask ask, Message message) {
        QueryReply reply = message.getQueryReply();
        ask.peer.reportLoad(reply.getLoad());
        paging |= reply.getPageFull();
        reply.getGridList().forEach(this::take);
        if (reply.getGridCount() == 0) {
            noteLeftOut(reply.getWhyLeftOut());
            if (reply.getLoading()) {
                noteLoading(ask);
            }
            refusedBy(ask.peer, reply.getHintsList());
        } else if (reply.getHintsCount() > 0) {
            cluster.misrouted(reply.getHintsList());
        }
    }

    private void take(GridPart part) {
        Span span = Wire.span(part.getSpan());
        cluster.outages.served(span);
        // A sum cannot be divided, so it is of no use once another reply has answered any of its keys.
        if (ground.covers(span)) {
            ground.close(span);
            historyTimes.put(span.start(), part.getHistoryTime());
            for (int i = 0; i < part.getCountsCount(); i++) {
                grid.add(part.getCounts(i), part.getLats(i), part.getLons(i));
                rows += part.getCounts(i);
            }
            progressed(paging);
        }
    }

    @Override
    boolean isOpen(Piece piece) {
        return piece.spans().stream().anyMatch(ground::overlaps);
    }

    @Override
    boolean isBulk() {
        return paging;
    }

    @Override
    boolean isPaused() {
        return false;
    }
}
