package dev.meander.client.internal.feed;

import com.google.common.base.Suppliers;
import dev.meander.client.GridCell;
import dev.meander.client.internal.call.AwaitMap;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.Grid;
import dev.meander.client.internal.read.GridRead;
import dev.meander.client.internal.read.SearchSpec;
import dev.meander.client.internal.read.Searches;
import dev.meander.client.internal.routing.Alarms.Alarm;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.HistoryRecord.Kind;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import dev.meander.wire.FeedPosition;
import dev.meander.wire.HistoryRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the items of a search by tile, each exactly once, as of one time of the history.
 *
 * <ol>
 *   <li>The area's leaders close a time, the <em>cut</em>, which is after every acknowledged write.
 *   <li>Any replicas count their rows, and say which time of the history those are of. That is never before the cut.
 *   <li>Meanwhile the homes finish the moves that were under way at the cut.
 *   <li>The records since the cut are undone where the counts have them. That leaves the rows of the cut.
 *   <li>An item that had arrived by then and not yet departed had two. Its departure is among the records and its arrival is not,
 *       which tells the row to leave out.
 * </ol>
 *
 * <p>It reads the items' names instead if they are few, or if the history or the homes fail it. That needs no more than a search does.
 */
public final class GridCount {
    /** About what a name and a position take in a reply. */
    private static final int ROW_BYTES = 32;

    /** Each wait for the map, the leaders or the homes may take one part in so many of the timeout. */
    private static final int WAITS_PER_TIMEOUT = 8;

    private record Arrival(ItemName name, long version) {}

    private final Scope scope;
    private final SearchSpec search;
    private final int zoom;
    private final Consumer<List<GridCell>> done;
    private final FeedSpec feed;
    private final Supplier<List<Span>> covering;
    private final FeedPosition.Builder cut = FeedPosition.newBuilder();
    private final Grid grid;

    /** Of all that a search would not need. */
    private final Scope attempt;

    /** Those since the cut whose departures have yet to be read. */
    private final Set<Arrival> arrivals = new HashSet<>();

    private @Nullable Alarm patience;
    private @Nullable GridRead counted;
    private boolean settled;

    public GridCount(Scope scope, SearchSpec search, int zoom, Consumer<List<GridCell>> done) {
        this.scope = scope;
        this.search = search;
        this.zoom = zoom;
        this.done = done;
        this.feed = new FeedSpec(search.criteria.layers().stream().sorted().toList(), search.area, Span.HOMES);
        this.covering = Suppliers.memoize(feed::covering);
        this.grid = new Grid(scope, zoom);
        this.attempt = scope.part(error -> readNames());
        attempt.onRelease(this::endWait);
        scope.onRelease(() -> attempt.end(() -> {}));
    }

    public void start() {
        beginWait();
        new AwaitMap(attempt, this::estimate).resume();
    }

    private void estimate() {
        endWait();
        long many = Math.max(1, scope.options.pageBytes() / ROW_BYTES);
        new GridRead(scope, search, new Grid(scope, 0), many, estimate -> {
                    if (estimate.rows() < many) {
                        giveUp();
                    } else {
                        beginWait();
                        Poll.open(attempt, feed, cut, this::round, this::count);
                    }
                })
                .resume();
    }

    private void count() {
        beginWait();
        new AwaitMoves(attempt, () -> {
                    endWait();
                    settled = true;
                    correct();
                })
                .resume();
        new GridRead(scope, search, grid, Long.MAX_VALUE, read -> {
                    counted = read;
                    correct();
                })
                .resume();
    }

    private void correct() {
        GridRead read = counted;
        if (read != null && settled && !attempt.hasEnded()) {
            // Only a round that begins now can say how late the departures were.
            readHistory(
                    cut.getTime(),
                    read.latestHistoryTime(),
                    first -> undo(read, first, Math.max(read.latestHistoryTime(), first.newest)));
        }
    }

    private void readHistory(long after, long atLeast, Consumer<Interval> then) {
        beginWait();
        round(feed.request(after).setAtLeast(atLeast).setDepartures(true), then);
    }

    private void undo(GridRead read, Interval interval, long goal) {
        for (HistoryRecord record : interval.records) {
            if (!record.isOfItem() || record.kind() == Kind.ERASE) {
                // A drop can end a move without a departure.
                giveUp();
                return;
            }
            undo(read, record);
        }
        if (interval.through >= goal) {
            done.accept(grid.cells());
        } else {
            scope.progressed(interval.full);
            readHistory(interval.through, goal, next -> undo(read, next, goal));
        }
    }

    private void undo(GridRead read, HistoryRecord record) {
        Arrival arrival = new Arrival(record.name(), record.version());
        boolean twice = false;
        if (record.kind() == Kind.PUT) {
            arrivals.add(arrival);
        } else if (record.kind() == Kind.DEPART && !arrivals.remove(arrival)) {
            Position to = record.destination();
            twice = search.area.contains(to.lat(), to.lon());
        }
        byte[] row = record.row();
        if (feed.contains(row) && search.criteria.where().matches(row, Rows.attributesAt(row), row.length)) {
            int applied = record.time() > read.historyTimeAt(record.key()) ? 0 : record.kind() == Kind.PUT ? 1 : -1;
            grid.add(-applied - (twice ? 1L : 0L), Rows.lat(row, 0), Rows.lon(row, 0));
        }
    }

    private void round(HistoryRequest.Builder request, Consumer<Interval> then) {
        new HistoryRound(attempt, covering.get(), new Interval(attempt, request.build(), cut), then).resume();
    }

    private void beginWait() {
        endWait();
        attempt.renew();
        long nanos = scope.options.timeout().toNanos() / WAITS_PER_TIMEOUT;
        patience = scope.cluster.alarms.set(scope.cluster.loop.nanos() + nanos, this::giveUp);
    }

    private void endWait() {
        if (patience != null) {
            patience.cancel();
            patience = null;
        }
    }

    private void giveUp() {
        attempt.end(this::readNames);
    }

    private void readNames() {
        Grid named = new Grid(scope, zoom);
        Consumer<Chunk> add = chunk -> {
            for (RowGroup rows = chunk.rows(); rows.next(); ) {
                named.add(1, rows.lat(), rows.lon());
            }
        };
        Searches.positions(scope, search, add, () -> done.accept(named.cells()));
    }
}
