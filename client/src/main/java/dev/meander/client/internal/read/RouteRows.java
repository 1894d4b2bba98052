package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.Row;
import dev.meander.geo.Corridor;
import dev.meander.protocol.RowGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures rows against a route. Where that passes one place thousands of times, as laps and the track of a parked vehicle do, each row
 * there costs so many edges. So it is done in slices, between which the loop serves other calls.
 */
final class RouteRows {
    /** In edges. About a tenth of a millisecond. */
    private static final int SLICE_WORK = 10_000;

    private static final int ROW_WORK = 20;

    private record Reply(ArrayDeque<Chunk> chunks, List<Row> rows, Consumer<List<Row>> then) {}

    private final Scope scope;
    private final SearchSpec search;
    private final Corridor.Gauge gauge;
    private final ArrayDeque<Reply> backlog = new ArrayDeque<>();

    /** In the first reply's first chunk. */
    private @Nullable RowGroup cursor;

    /** Runs when a later slice has finished a reply. */
    Runnable onProgress = () -> {};

    RouteRows(Scope scope, SearchSpec search, Corridor corridor) {
        this.scope = scope;
        this.search = search;
        this.gauge = corridor.gauge();
    }

    /** Gives the rows at once if they are few, and otherwise later, unless the call has ended by then. */
    void measure(List<Chunk> chunks, Consumer<List<Row>> then) {
        backlog.add(new Reply(new ArrayDeque<>(chunks), new ArrayList<>(), then));
        if (backlog.size() == 1) {
            runSlice();
        }
    }

    /** The replies that have yet to be given. */
    int backlog() {
        return backlog.size();
    }

    /** True if it has finished a reply. */
    private boolean runSlice() {
        Reply reply = backlog.element();
        for (long last = gauge.edgesMeasured() + SLICE_WORK;
                gauge.edgesMeasured() < last && !reply.chunks.isEmpty();
                last -= ROW_WORK) {
            Chunk chunk = reply.chunks.element();
            RowGroup rows = cursor == null ? chunk.rows() : cursor;
            cursor = rows.next() ? rows : null;
            if (cursor == null) {
                reply.chunks.remove();
            } else {
                Corridor.Offset offset = gauge.offsetOf(rows.lat(), rows.lon());
                reply.rows.add(Row.ranked(chunk, rows, offset, search.criteria.order()));
            }
        }
        boolean finished = reply.chunks.isEmpty();
        if (finished) {
            backlog.remove();
        }
        if (!backlog.isEmpty()) {
            scope.slices().execute(() -> {
                if (!scope.hasEnded() && runSlice()) {
                    onProgress.run();
                }
            });
        }
        if (finished) {
            reply.then.accept(reply.rows);
        }
        return finished;
    }
}
