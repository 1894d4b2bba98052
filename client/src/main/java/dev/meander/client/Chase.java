package dev.meander.client;

import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Fetched;
import dev.meander.wire.Note;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows the items of which a query has seen a note but no copy, since they may have moved into ground already read.
 */
final class Chase extends Fetch {
    private static final int MAX_NOTES = 500_000;
    /** Of the retention, which the server measures by its own clock. */
    private static final double SAFE_SHARE = 0.9;

    private final Search search;
    private final Results results;
    private final Map<ItemName, Note> newest = new LinkedHashMap<>();
    private List<Chunk> caught = new ArrayList<>();
    private Runnable onEnd = () -> {};
    private long beganNanos;

    Chase(Scope scope, Trace trace, Search search, Results results) {
        super(scope, trace);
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
                fail(MeanderException.onLoop(ErrorCode.OVERLOADED, "too many items moved while the search ran"));
            }
        }
    }

    /** Starts, once all the query's ground has been read. */
    void run(long beganNanos, Runnable onEnd) {
        this.beganNanos = beganNanos;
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
        if (!note.getDeleted() && results.area().contains(note.getToLat(), note.getToLon())) {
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
        if (fetched.hasItem() && fetched.getItem().getVersion() >= version) {
            WireItem item = fetched.getItem();
            if (results.area().contains(item.getLat(), item.getLon())) {
                caught.add(Chunk.of(want.name, item, search.values));
            }
            return true;
        }
        if (fetched.hasNote() && fetched.getNote().getVersion() >= version) {
            follow(want.name, fetched.getNote());
            return true;
        }
        if (fetched.getFloor() < version) {
            noteRefusal("its replicas have not caught up with a move of " + want.name);
            return false;
        }
        // The key's note has been forgotten. That is harmless only if the note was complete before the query began.
        Route route = cluster.map.route(want.key);
        long retentionMillis = route == null ? 0 : route.range().getRetentionMs();
        if (cluster.loop.nanos() - beganNanos >= SAFE_SHARE * retentionMillis * 1e6) {
            fail(MeanderException.onLoop(
                    ErrorCode.UNAVAILABLE,
                    "the search ran for longer than servers remember moves (notes.retention-ms), and lost track of "
                            + want.name));
        }
        return true;
    }

    @Override
    void replyDone() {
        if (!caught.isEmpty() && !hasEnded()) {
            List<Chunk> chunks = caught;
            caught = new ArrayList<>();
            results.add(chunks, false, false);
        }
    }

    @Override
    void finished() {
        onEnd.run();
    }
}
