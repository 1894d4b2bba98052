package dev.meander.client.internal.read;

import dev.meander.client.Item;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.Row;
import dev.meander.geo.Area;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** A search for rows rather than items. An item in the middle of a move may come twice, and one that slips between two replies not at all. */
public final class AllCopies implements Results {
    public interface Sink {
        /** The version is the row's own, while the item may show a kept one. */
        void accept(ItemName name, long version, Item item);
    }

    private final Scope scope;
    private final SearchSpec search;
    private final Sink onRow;
    private long readTime;

    private AllCopies(Scope scope, SearchSpec search, Sink onRow) {
        this.scope = scope;
        this.search = search;
        this.onRow = onRow;
    }

    /** {@code onEnd} is given a time of the causal clock by which all rows had been read. */
    public static void read(Scope scope, SearchSpec search, Sink onRow, LongConsumer onEnd) {
        AllCopies copies = new AllCopies(scope, search, onRow);
        new Query(scope, new Trace(), search, copies, () -> onEnd.accept(copies.readTime)) {
            @Override
            void received(Ask ask, Message message) {
                copies.readTime = Math.max(copies.readTime, message.getCausalNanos());
                super.received(ask, message);
            }
        }.resume();
    }

    @Override
    public void add(List<Chunk> chunks, boolean mayRepeat, boolean alone) {
        List<Row> rows = new ArrayList<>();
        chunks.forEach(chunk -> Row.addAll(chunk, search.centre, rows));
        long nowMillis = scope.cluster.peers.timeMillis();
        rows.forEach(row -> onRow.accept(row.name(), row.version(), row.item(nowMillis)));
    }

    @Override
    public boolean needsNotes() {
        return false;
    }

    @Override
    public boolean has(ItemName name) {
        return true;
    }

    @Override
    public Area area() {
        return search.area;
    }
}
