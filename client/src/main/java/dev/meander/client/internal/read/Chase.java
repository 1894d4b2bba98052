package dev.meander.client.internal.read;

import static dev.meander.protocol.Clocks.USABLE_RETENTION;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.meander.client.ErrorCode;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Fetched;
import dev.meander.wire.Message;
import dev.meander.wire.Note;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows the items of which a query has seen a note but no copy, since they may have moved into ground already read.
 *
 * <p>An item may leave each key before the fetch comes. The row that it left there is a right answer only if it left
 * after the query began, and a note does not show that, since windows reach further back. But once a leased replica has
 * given the item's last note in its range, every later departure from that range is known to be that late. So a chase ends
 * at the latest when it comes to a range for the second time, as long as the server still has the row.
 */
final class Chase extends Fetch {
    private static final int MAX_NOTES = 500_000;

    private final SearchSpec search;
    private final Results results;
    private final Map<ItemName, Note> newest = new LinkedHashMap<>();

    /** Where each item has been looked for and not found. */
    private final SetMultimap<ItemName, Span> searched = HashMultimap.create();

    /** Whether the last result only led on. */
    private boolean ledOn;

    private List<Chunk> caught = new ArrayList<>();
    private Runnable onEnd = () -> {};
    private final NoteWindow window;

    /** An item whose note has been forgotten, and the shortest time for which such a note is sure to have been kept. */
    private @Nullable ItemName untraced;

    private double keptNanos = Double.MAX_VALUE;
    private long elapsedNanos;

    Chase(Scope scope, Trace trace, SearchSpec search, Results results, NoteWindow window) {
        super(scope, trace);
        this.window = window;
        this.search = search;
        this.results = results;
    }

    void note(List<Note> notes) {
        for (Note note : notes) {
            ItemName name = ItemName.of(note.getName());
            if (search.wants(name.layer())) {
                newest.merge(name, note, (old, other) -> other.getVersion() > old.getVersion() ? other : old);
            }
        }
        if (newest.size() > MAX_NOTES) {
            newest.keySet().removeIf(results::has);
            if (newest.size() > MAX_NOTES / 2) {
                fail(Errors.onLoop(ErrorCode.OVERLOADED, "too many items moved while the search ran"));
            }
        }
    }

    /** Starts, once all the query's ground has been read. */
    void run(Runnable onEnd) {
        this.onEnd = onEnd;
        newest.forEach((name, note) -> {
            if (!results.has(name)) {
                follow(name, note);
            }
        });
        newest.clear();
        resume();
    }

    private void follow(ItemName name, Note note) {
        ledOn = !note.getDeleted() && results.area().contains(note.getToLat(), note.getToLon());
        if (ledOn) {
            trace.chased();
            want(
                    name,
                    Place.newBuilder()
                            .setName(note.getName())
                            .setCell(note.getToCell())
                            .setVersion(note.getVersion())
                            .build());
        }
    }

    @Override
    boolean settle(Want want, Fetched fetched) {
        long version = want.place.getVersion();
        ledOn = false;
        WireItem item =
                itemOf(want, fetched, searched.get(want.name).stream().anyMatch(span -> span.contains(want.key)));
        if (item != null) {
            if (results.area().contains(item.getLat(), item.getLon())
                    && search.criteria.where().matches(item.getAttributes())) {
                caught.add(Chunk.of(want.name, item, search.values, search.attributes));
            }
            return true;
        }
        if (fetched.hasNote() && fetched.getNote().getVersion() >= version) {
            if (fetched.hasSearched()) {
                searched.put(want.name, Wire.span(fetched.getSearched()));
            }
            follow(want.name, fetched.getNote());
            missed(want.name);
            return true;
        }
        if (Math.max(fetched.getFloor(), fetched.getLoweredFloor()) < version) {
            noteRefusal("its replicas have not caught up with a move of " + want.name);
            return false;
        }
        // The key's note has been forgotten. That is harmless only if the note was complete before the query began.
        Route route = cluster.map.route(want.key);
        untraced = want.name;
        int listed = route == null ? 0 : Wire.retentionMs(route.range());
        int retentionMs = fetched.getLoweredRetentionMs() == 0 ? listed : fetched.getLoweredRetentionMs();
        keptNanos = Math.min(keptNanos, USABLE_RETENTION * retentionMs * 1e6);
        return true;
    }

    @Override
    void settledOne() {
        if (!ledOn) {
            super.settledOne();
        }
    }

    @Override
    boolean wantsValues() {
        return search.values;
    }

    @Override
    void replyDone(Message reply) {
        elapsedNanos = Math.max(elapsedNanos, window.elapsedNanos(reply));
        if (!caught.isEmpty() && !hasEnded()) {
            List<Chunk> chunks = caught;
            caught = new ArrayList<>();
            results.add(chunks, false, false);
        }
    }

    @Override
    void finished() {
        if (untraced == null || elapsedNanos < keptNanos) {
            onEnd.run();
        } else {
            scope.fail(Errors.onLoop(
                    ErrorCode.UNAVAILABLE,
                    "the search ran for longer than servers remember moves (notes.retention-ms), and lost track of "
                            + untraced));
        }
    }
}
