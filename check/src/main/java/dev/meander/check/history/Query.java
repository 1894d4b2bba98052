package dev.meander.check.history;

import java.util.List;

/**
 * What a read asked for.
 *
 * @param limit 0 for everything
 * @param layers none means all
 * @param item {@code layer/id} for a get, else empty
 * @param bare whether values are left out
 */
public record Query(Kind kind, Place centre, double radius, int limit, List<String> layers, String item, boolean bare) {
    /** More than half the globe. */
    public static final double EVERYWHERE = 20_100_000;

    public enum Kind {
        CIRCLE,
        SORTED,
        NEAREST,
        STREAM,
        GET,
        EXPORT
    }

    public static Query search(Kind kind, Place centre, double radius, List<String> layers) {
        return new Query(kind, centre, radius, 0, layers, "", false);
    }

    public static Query nearest(Place centre, double radius, int limit, List<String> layers) {
        return new Query(Kind.NEAREST, centre, radius, limit, layers, "", false);
    }

    public static Query get(String item) {
        return new Query(Kind.GET, new Place(0, 0), EVERYWHERE, 0, List.of(), item, false);
    }

    public static Query everything(Kind kind, List<String> layers) {
        return search(kind, new Place(0, 0), EVERYWHERE, layers);
    }

    public Query withoutValues() {
        return new Query(kind, centre, radius, limit, layers, item, true);
    }

    public static String layerOf(String item) {
        return item.substring(0, item.indexOf('/'));
    }

    public static String idOf(String item) {
        return item.substring(item.indexOf('/') + 1);
    }

    /** Whether it reads the ground, as a get and an export need not. */
    public boolean searches() {
        return kind != Kind.GET && kind != Kind.EXPORT;
    }
}
