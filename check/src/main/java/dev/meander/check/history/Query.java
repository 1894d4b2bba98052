package dev.meander.check.history;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a read asked for.
 *
 * @param limit 0 for everything; for {@link Kind#PAGED}, the size of a page
 * @param layers none means all
 * @param item {@code layer/id} for a get, else empty
 * @param bare whether values are left out
 * @param polygon if given, takes the place of the circle, which encloses it
 * @param ranking only with the kinds {@link Kind#SORTED} and {@link Kind#NEAREST}
 */
public record Query(
        Kind kind,
        Place centre,
        double radius,
        int limit,
        List<String> layers,
        String item,
        boolean bare,
        List<Where> where,
        @Nullable Polygon polygon,
        @Nullable Ranking ranking) {
    /** More than half the globe. */
    public static final double EVERYWHERE = 20_100_000;

    public enum Kind {
        CIRCLE,
        SORTED,
        NEAREST,
        STREAM,
        /** Every page of a nearest search, one after the other. */
        PAGED,
        GET,
        EXPORT,
        /** All that a backup gave back when it was restored. */
        BACKUP
    }

    public Query {
        where = Objects.requireNonNullElse(where, List.of());
    }

    public static Query search(Kind kind, Place centre, double radius, List<String> layers) {
        return new Query(kind, centre, radius, 0, layers, "", false, List.of(), null, null);
    }

    public static Query nearest(Place centre, double radius, int limit, List<String> layers) {
        return new Query(Kind.NEAREST, centre, radius, limit, layers, "", false, List.of(), null, null);
    }

    public static Query get(String item) {
        return new Query(Kind.GET, new Place(0, 0), EVERYWHERE, 0, List.of(), item, false, List.of(), null, null);
    }

    public static Query everything(Kind kind, List<String> layers) {
        return search(kind, new Place(0, 0), EVERYWHERE, layers);
    }

    public Query withoutValues() {
        return new Query(kind, centre, radius, limit, layers, item, true, where, polygon, ranking);
    }

    public Query inPagesOf(int items) {
        return new Query(Kind.PAGED, centre, radius, items, layers, item, bare, where, polygon, ranking);
    }

    public Query filtered(List<Where> conditions) {
        return new Query(kind, centre, radius, limit, layers, item, bare, conditions, polygon, ranking);
    }

    public Query within(Polygon shape) {
        return new Query(kind, centre, radius, limit, layers, item, bare, where, shape, ranking);
    }

    public Query rankedBy(Ranking first) {
        return new Query(kind, centre, radius, limit, layers, item, bare, where, polygon, first);
    }

    public boolean takes(String layer) {
        return layers.isEmpty() || layers.contains(layer);
    }

    public static String layerOf(String item) {
        return item.substring(0, item.indexOf('/'));
    }

    public static String idOf(String item) {
        return item.substring(item.indexOf('/') + 1);
    }

    /** Whether it asks for an area. */
    public boolean searches() {
        return kind != Kind.GET && kind != Kind.EXPORT && kind != Kind.BACKUP;
    }
}
