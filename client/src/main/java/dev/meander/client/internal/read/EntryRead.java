package dev.meander.client.internal.read;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.OpenGround.Piece;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Cells;
import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.protocol.Areas;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads the next entries of one value, in order, from one range. Entries never move, so it needs no notes. */
final class EntryRead extends GroundRead<Piece> {
    /** Of an entry in a reply, with an id of the usual length. */
    private static final int ENTRY_BYTES = 56;

    private static final Comparator<ItemName> ORDER =
            Comparator.comparingLong(ItemName::hash).thenComparing(Comparator.naturalOrder());

    /** Where a read goes on: at this key, and among its names after that one, unless that is empty. */
    record From(Key key, ByteString after) {
        static From after(ItemName entry, long cell) {
            return new From(entry.groundKey(cell), entry.toWire());
        }

        boolean isPast(ItemName entry) {
            return entry.hash() < key.hash()
                    || (entry.hash() == key.hash() && entry.compareTo(ItemName.of(after)) <= 0);
        }
    }

    /** @param hint the cell that its item had when it got the value */
    record Entry(ItemName name, long hint) {}

    private final IndexEntries index;
    private final From from;
    private final int wanted;
    private final BiConsumer<List<Entry>, From> onEntries;
    private final Runnable onClosed;

    /** @param onEntries is given about so many entries or none, and where the next ones start */
    EntryRead(
            Scope scope,
            Trace trace,
            IndexEntries index,
            From from,
            int wanted,
            BiConsumer<List<Entry>, From> onEntries,
            Runnable onClosed) {
        super(scope, trace);
        this.index = index;
        this.from = from;
        this.wanted = wanted;
        this.onEntries = onEntries;
        this.onClosed = onClosed;
    }

    static Circle pointOf(long cell) {
        Position centre = Cells.centre(cell);
        return new Circle(centre.lat(), centre.lon(), 0);
    }

    @Override
    void proceed() {
        if (!asks.stream().allMatch(ask -> ask.overdue)) {
            return;
        }
        Route route = cluster.map.route(from.key);
        Peer peer = route == null ? null : cluster.replicas.best(route, List.of(), this::isUsable, trace.servers());
        if (route == null || peer == null) {
            stranded(route);
            return;
        }
        long cell = from.key.cell();
        Span keys = new Span(from.key, Key.min(route.span().end(), new Key(cell + 1, 0)));
        QueryRequest.Builder request = Areas.write(pointOf(cell), QueryRequest.newBuilder())
                .addLayers(index.index.getLayer())
                .setIndex(index.index.getNumber())
                .addSpans(Wire.of(keys))
                .setPageBytes(ENTRY_BYTES * wanted);
        if (!from.after.isEmpty()) {
            request.addReadUpToBuilder().setCell(cell).setName(from.after);
        }
        trace.visited(route);
        ask(peer, List.of(new Piece(route, List.of(keys))), Message.newBuilder().setQuery(request), true);
    }

    @Override
    void received(Ask ask, Message message) {
        QueryReply reply = message.getQueryReply();
        if (reply.getIndexClosed()) {
            finish(onClosed);
            return;
        }
        Key end = reply.getAnsweredList().stream()
                .map(Wire::span)
                .filter(span -> span.contains(from.key))
                .map(Span::end)
                .findAny()
                .orElse(from.key);
        boolean amidKey =
                reply.hasReadUpTo() && Wire.keySpan(reply.getReadUpTo()).contains(end);
        if (end.equals(from.key) && !amidKey) {
            noteLeftOut(reply.getWhyLeftOut());
            if (reply.getLoading()) {
                noteLoading(ask);
            }
            refusedBy(ask.peer, reply.getHintsList());
            return;
        }
        From next = new From(end, amidKey ? reply.getReadUpTo().getName() : ByteString.EMPTY);
        List<Entry> entries = new ArrayList<>();
        for (Chunk chunk : Chunk.of(reply)) {
            for (RowGroup rows = chunk.rows(); rows.next(); ) {
                ItemName entry = index.nameOf(Rows.id(chunk.bytes, rows.headAt()));
                if (!from.isPast(entry) && (end.cell() > from.key.cell() || next.isPast(entry))) {
                    entries.add(new Entry(entry, ByteBuffer.wrap(chunk.bytes).getLong(rows.valueAt())));
                }
            }
        }
        entries.sort(Comparator.comparing(Entry::name, ORDER));
        finish(() -> onEntries.accept(entries, next));
    }

    private void finish(Runnable then) {
        cluster.outages.served(from.key);
        cancel(other -> true);
        end();
        then.run();
    }

    @Override
    boolean isOpen(Piece piece) {
        return true;
    }

    @Override
    boolean isBulk() {
        return false;
    }

    @Override
    boolean isPaused() {
        return false;
    }
}
