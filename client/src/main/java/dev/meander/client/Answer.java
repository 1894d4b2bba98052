package dev.meander.client;

import dev.meander.client.internal.read.Found;
import dev.meander.client.internal.rows.Row;
import java.util.ArrayList;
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
    private final Found found;
    private final int size;
    private volatile @Nullable List<Row> order;

    Answer(Found found) {
        this.found = found;
        this.size = found.size();
    }

    public int size() {
        return size;
    }

    /** Reads the items without making an object for each. */
    public Cursor cursor() {
        return new Cursor(
                found.chunks(), found.search().sorted ? order() : null, found.search().centre, found.readMillis());
    }

    /** Decodes every item. */
    public List<Hit> hits() {
        return decode(cursor -> new Hit(cursor.item(), cursor.distanceMeters()));
    }

    /** Decodes every item of a {@link Search#along search along a route}. */
    public List<RouteHit> routeHits() {
        return decode(cursor -> new RouteHit(cursor.item(), cursor.distanceMeters(), cursor.alongMeters()));
    }

    /** Decodes every item. */
    public List<Item> items() {
        return decode(Cursor::item);
    }

    /** For {@link Search#after}. Present if the search had a limit and reached it, though the next page may be empty. An order or a route has no pages. */
    public Optional<String> next() {
        if (found.search().limit == 0 || found.search().isRanked() || size < found.search().limit) {
            return Optional.empty();
        }
        return Optional.of(PageCursor.text(
                found.search(), Collections.max(order(), Row.CUTTING).bookmark()));
    }

    /** How many servers the search has contacted, hedges, retries and witnesses included. */
    public int serversContacted() {
        return found.trace().servers().size();
    }

    /** How many of those were only witnesses, and searched nothing. */
    public int witnesses() {
        return serversContacted() - found.trace().searching();
    }

    /** How the search has run, up to this page. Any answer can say; it costs nothing until asked. */
    public Explain explain() {
        return found.trace().explain(found.search().area);
    }

    @Override
    public String toString() {
        return size + " items: " + found.search();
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
            sorted = found.search().isRanked() ? Row.listedByRank(found.measured()) : Row.listed(found.measured());
            order = sorted;
        }
        return sorted;
    }
}
