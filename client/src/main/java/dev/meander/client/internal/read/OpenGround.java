package dev.meander.client.internal.read;

import dev.meander.client.internal.routing.Replicas.Routed;
import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that a query has yet to get an answer for. It succeeds only when none is left. */
final class OpenGround {
    /** The open keys of one range. */
    record Piece(Route route, List<Span> spans) implements Routed {}

    /** {@code unmapped}: some open keys have no route. {@code whole}: the pieces hold all the keys looked at. */
    record Division(List<Piece> pieces, boolean unmapped, boolean whole) {}

    private final Area searched;

    /** Null while all is open. Most searches end without needing their covering. */
    private @Nullable SpanSet open;
    /** The keys that have been read only up to some name, because more names share them than fit a page. */
    private List<Place> begun = List.of();

    OpenGround(Area area) {
        searched = area;
    }

    private SpanSet open() {
        if (open == null) {
            open = new SpanSet(searched.covering());
        }
        return open;
    }

    void closeAll() {
        open = new SpanSet();
    }

    void reopen(Area area) {
        area.covering().forEach(open()::add);
    }

    boolean isEmpty() {
        // A circle always covers its centre.
        return (open != null || !(searched instanceof Circle)) && open().isEmpty();
    }

    /** A copy. */
    List<Span> spans() {
        return open().spans();
    }

    boolean overlaps(Span span) {
        return open().overlaps(span);
    }

    boolean covers(Span span) {
        return open().covers(span);
    }

    void close(Span span) {
        open().remove(span);
    }

    /** Whether a reply that reads a key up to this name has rows that are still wanted. */
    boolean gainsFrom(Place readUpTo) {
        Span key = Wire.keySpan(readUpTo);
        ItemName last = ItemName.of(readUpTo.getName());
        return open().overlaps(key)
                && begun.stream()
                        .noneMatch(place -> Wire.keySpan(place).equals(key)
                                && ItemName.of(place.getName()).compareTo(last) >= 0);
    }

    void readUpTo(Place place) {
        if (gainsFrom(place)) {
            Span key = Wire.keySpan(place);
            begun = Stream.concat(
                            begun().stream().filter(old -> !Wire.keySpan(old).equals(key)), Stream.of(place))
                    .toList();
        }
    }

    /** How far each open key has been read, if at all. */
    List<Place> begun() {
        return begun.isEmpty()
                ? begun
                : begun.stream()
                        .filter(place -> open().overlaps(Wire.keySpan(place)))
                        .toList();
    }

    /** Closes all that lies outside the area's covering, or at or past {@code end}. */
    void narrow(Area area, Key end) {
        Key from = Key.FIRST;
        for (Span span : area.covering()) {
            open().remove(new Span(from, span.start()));
            from = span.end();
        }
        open().remove(new Span(Key.min(from, end), Key.END));
    }

    /** Closes open spans, from the first on, until one meets the area. True if none does. */
    boolean closeMisses(Area area) {
        for (Span span : open().spans()) {
            if (area.meets(span)) {
                return false;
            }
            open().remove(span);
        }
        return true;
    }

    /** Divides open spans by range, into at most {@code max} pieces. Closes each part that fails {@code matters}. */
    Division divide(List<Span> spans, ClusterMap map, Predicate<Span> matters, int max) {
        List<Piece> pieces = new ArrayList<>(2);
        boolean unmapped = false;
        Piece piece = null;
        for (Span span : spans) {
            for (Key from = span.start(); from.isBefore(span.end()); ) {
                Route route = piece != null && piece.route.span().contains(from) ? piece.route : map.route(from);
                Key to = route != null ? Key.min(span.end(), route.span().end()) : nextMapped(map, from, span.end());
                Span part = new Span(from, to);
                from = to;
                if (!matters.test(part)) {
                    open().remove(part);
                } else if (route == null) {
                    unmapped = true;
                } else if (piece != null && piece.route.position() == route.position()) {
                    piece.spans.add(part);
                } else if (pieces.size() == max) {
                    return new Division(pieces, unmapped, false);
                } else {
                    piece = new Piece(route, new ArrayList<>(4));
                    piece.spans.add(part);
                    pieces.add(piece);
                }
            }
        }
        return new Division(pieces, unmapped, !unmapped);
    }

    /** Another thread may just have learned the route at {@code from}, which does not count. */
    private static Key nextMapped(ClusterMap map, Key from, Key end) {
        return map.routes(new Span(from, end), 2).stream()
                .map(route -> route.span().start())
                .filter(from::isBefore)
                .findFirst()
                .orElse(end);
    }
}
