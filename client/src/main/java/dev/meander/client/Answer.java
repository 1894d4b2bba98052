package dev.meander.client;

import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The items that a search found, or one page of them: a view over the bytes that the servers sent. Safe to share
 * between threads. Decoding and sorting happen on the thread that reads it, not on the client's loop.
 */
public final class Answer {
    private final Search search;
    private final Trace.Snapshot trace;
    private final List<Chunk> chunks;
    private final List<Row> rows;
    private final int size;

    /** By the cluster's clock. */
    private final long readMillis;

    private volatile @Nullable List<Row> order;

    /** Holds the items of both lists; {@code rows} only if the search is sorted. */
    Answer(Search search, long readMillis, Trace.Snapshot trace, List<Chunk> chunks, List<Row> rows) {
        this.search = search;
        this.readMillis = readMillis;
        this.trace = trace;
        this.chunks = chunks;
        this.rows = rows;
        this.size = rows.size() + Chunk.count(chunks);
    }

    public int size() {
        return size;
    }

    /** Reads the items without making an object for each. */
    public Cursor cursor() {
        return new Cursor(chunks, search.sorted ? order() : null, search.centre, readMillis);
    }

    /** Decodes every item. */
    public List<Hit> hits() {
        return decode(cursor -> new Hit(cursor.item(), cursor.distanceMeters()));
    }

    /** Decodes every item. */
    public List<Item> items() {
        return decode(Cursor::item);
    }

    /** For {@link Search#after}. Present if the search had a limit and reached it, though the next page may be empty. */
    public Optional<String> next() {
        if (search.limit == 0 || size < search.limit) {
            return Optional.empty();
        }
        byte[] last = Collections.max(rows, Row.CUTTING).bookmark().toWire().toByteArray();
        return Optional.of(Base64.getUrlEncoder().withoutPadding().encodeToString(last));
    }

    /** How many servers the search has contacted, hedges and retries included. */
    public int serversContacted() {
        return trace.servers().size();
    }

    /** How the search has run, up to this page. Any answer can say; it costs nothing until asked. */
    public Explain explain() {
        return trace.explain(search.area);
    }

    @Override
    public String toString() {
        return size + " items: " + search;
    }

    private <T> List<T> decode(Function<Cursor, T> decoder) {
        List<T> all = new ArrayList<>(size);
        for (Cursor cursor = cursor(); cursor.next(); ) {
            all.add(decoder.apply(cursor));
        }
        return all;
    }

    private List<Row> order() {
        List<Row> sorted = order;
        if (sorted == null) {
            sorted = new ArrayList<>(size);
            sorted.addAll(rows);
            for (Chunk chunk : chunks) {
                Row.addAll(chunk, search.centre, sorted);
            }
            sorted = Row.listed(sorted);
            order = sorted;
        }
        return sorted;
    }
}
