package dev.meander.server.query;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Area;
import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.index.Ground;
import dev.meander.protocol.Wire;
import dev.meander.server.range.Replicas;
import dev.meander.wire.GridPart;
import dev.meander.wire.QueryReply;
import dev.meander.wire.WireSpan;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the bounds of pages out of the reply to a grant's search, since a page ends at a row of any layer. An answered span is
 * cut back to what the caller may know: a bound of its request, of its area or of a range, or a row of its layers. The caller
 * asks again for the rest, as it does for all that is not answered.
 */
final class ShownBounds {
    /** A stretch with so many bytes holds several rows, and its roundest key is none's. */
    static final int CROWD_BYTES = 4 << 20;

    /** So does one with so many pages. */
    private static final int CROWD_PAGES = 256;

    private final Replicas replicas;
    private final List<String> layers;

    /** By their first keys. */
    private final NavigableMap<Key, Ground.Part> parts = new TreeMap<>();

    /** The asked keys of the ranges that the search has held. */
    private final SpanSet held = new SpanSet();

    private final Set<Key> askedStarts = new HashSet<>();
    private boolean paged;

    ShownBounds(Replicas replicas, List<String> layers) {
        this.replicas = replicas;
        this.layers = layers;
    }

    /** @param asked the keys around the part that are asked of its range */
    void add(Ground.Part part, Span asked) {
        parts.put(part.span().start(), part);
        held.add(asked);
        askedStarts.add(asked.start());
        paged |= !part.span().equals(asked);
    }

    /** @param searched the area in which the answer's rows lie */
    void trim(QueryReply.Builder reply, Area searched) {
        if (!paged || reply.getAnsweredCount() == 0) {
            return;
        }
        SpanSet unanswered = new SpanSet(held.spans());
        reply.getAnsweredList().forEach(span -> unanswered.remove(Wire.span(span)));
        // A grid goes through all that is asked, and has no covering.
        List<Span> covering = reply.getGridCount() > 0 ? List.of(Span.GROUND) : searched.covering();
        SpanSet known = new SpanSet(held.spans());
        for (Span gap : unanswered.spans()) {
            covering.stream()
                    .map(gap::intersect)
                    .filter(keys -> !keys.isEmpty() && (reply.getGridCount() > 0 || searched.meets(keys)))
                    .forEach(known::remove);
        }
        reply.clearAnswered();
        for (Span span : known.spans()) {
            Span shown = new Span(firstShown(span), lastShown(span));
            if (!shown.isEmpty() && !unanswered.covers(shown)) {
                reply.addAnswered(Wire.of(shown));
            }
        }
        joinGrid(reply);
    }

    private Key firstShown(Span known) {
        if (askedStarts.contains(known.start())) {
            return known.start();
        }
        Key limit = Key.min(known.end(), rangeAt(known.start()).end());
        Key shown = ownRows(partsIn(known).values(), known)
                .map(rows -> Key.min(limit, rows.start()))
                .orElse(limit);
        return roundestIfCrowded(new Span(known.start(), shown), shown);
    }

    private Key lastShown(Span known) {
        if (!held.contains(known.end())) {
            return known.end();
        }
        Key limit = Key.max(known.start(), rangeAt(known.end()).start());
        Key shown = ownRows(partsIn(known).reversed().values(), known)
                .map(rows -> Key.max(limit, rows.end()))
                .orElse(limit);
        return roundestIfCrowded(new Span(shown, known.end()), shown);
    }

    /** Or else a search could never cross a stretch of others' rows that does not fit in memory. */
    private Key roundestIfCrowded(Span stretch, Key otherwise) {
        boolean crowded = !stretch.isEmpty()
                && (replicas.guide().bytesIn(stretch) >= CROWD_BYTES
                        || partsIn(stretch).size() >= CROWD_PAGES);
        return crowded ? Cells.coarseBetween(stretch.start(), stretch.end()) : otherwise;
    }

    /** Of the first of these parts that has any within the span. */
    private Optional<Span> ownRows(Collection<Ground.Part> among, Span span) {
        return among.stream()
                .map(Ground.Part::index)
                .filter(Objects::nonNull)
                .flatMap(index -> index.extent(layers, span).stream())
                .findFirst();
    }

    private NavigableMap<Key, Ground.Part> partsIn(Span span) {
        return parts.subMap(span.start(), true, span.end(), false);
    }

    private Span rangeAt(Key key) {
        return requireNonNull(replicas.owning(key)).span();
    }

    /** Leaves one part for each range in each answered span. The keys that have been cut off had no rows to count. */
    private void joinGrid(QueryReply.Builder reply) {
        List<GridPart> pages = List.copyOf(reply.getGridList());
        SpanSet shown =
                new SpanSet(reply.getAnsweredList().stream().map(Wire::span).toList());
        reply.clearGrid();
        Key joinedUpTo = Key.FIRST;
        for (GridPart page : pages) {
            Key start = Wire.span(page.getSpan()).start();
            if (start.isBefore(joinedUpTo)) {
                GridPart.Builder joined = reply.getGridBuilder(reply.getGridCount() - 1);
                WireSpan span = joined.getSpan();
                joined.mergeFrom(page).setSpan(span);
            } else if (shown.contains(start)) {
                joinedUpTo = Key.min(shown.firstAbsent(start), rangeAt(start).end());
                reply.addGrid(page.toBuilder().setSpan(Wire.of(new Span(start, joinedUpTo))));
            }
        }
    }
}
