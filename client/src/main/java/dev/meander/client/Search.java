package dev.meander.client;

import static dev.meander.protocol.RequestLimits.MAX_LAYERS;

import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.read.SearchSpec;
import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import dev.meander.geo.Corridor;
import dev.meander.geo.Geo;
import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Order;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What to look for. Immutable. Every method throws {@link MeanderException} on bad input. */
public final class Search {
    /** Without the cursor. */
    final SearchSpec spec;

    private final @Nullable PageCursor cursor;

    private Search(SearchSpec spec, @Nullable PageCursor cursor) {
        this.spec = spec;
        this.cursor = cursor;
    }

    /** Everything within the radius, rim included. */
    public static Search circle(double lat, double lon, double radiusMeters) {
        Circle circle = Checks.valid(() -> new Circle(lat, lon, radiusMeters));
        return new Search(SearchSpec.everything(circle, circle), null);
    }

    /** The circle of no radius, which {@link AsyncClient#containing} takes. */
    public static Search point(double lat, double lon) {
        return circle(lat, lon, 0);
    }

    /** Everything in the box, edges included. West above east crosses the antimeridian. Distances are from its middle. */
    public static Search box(double south, double west, double north, double east) {
        return of(Checks.valid(() -> new Box(south, west, north, east)));
    }

    /** As {@link #box}, for the view of a map: longitudes past 180 are wrapped, and 360 degrees or more take in all. */
    public static Search wrappedBox(double south, double west, double north, double east) {
        return of(Checks.valid(() -> Box.wrapped(south, west, north, east)));
    }

    private static Search of(Box box) {
        double lon = box.west() + box.width() / 2;
        return shape(box, new Position((box.south() + box.north()) / 2, lon > 180 ? lon - 360 : lon));
    }

    /**
     * Everything inside the first ring and outside the others, edges included. Edges are great circles, and a ring stands for the side that a flat map shows, or for the smaller one if it jumps the antimeridian. Distances are from the centroid.
     */
    public static Search polygon(List<List<Position>> rings) {
        return polygons(List.of(rings));
    }

    /** Everything in any of these, each as in {@link #polygon}. They may have 32,000 vertices in all. */
    public static Search polygons(List<List<List<Position>>> parts) {
        Geometries.checkSize(parts);
        Polygon polygon = Checks.valid(() -> new Polygon(parts));
        return shape(polygon, polygon.centre());
    }

    /** Whether an item of one of its layers is in the area and meets the conditions. */
    boolean finds(Item item) {
        byte[] fields = Attributes.of(item.fields(), false);
        return spec.area.contains(item.lat(), item.lon())
                && spec.criteria.where().matches(fields, 0, fields.length);
    }

    /**
     * Everything within the radius of a route of 2 to 32,000 vertices, in order along it. Its edges are great circles. An item's
     * distance is from the nearest point of the route, and that point says how far along it is. Of equally near passes, the first counts.
     */
    public static Search along(List<Position> route, double radiusMeters) {
        if (route.size() > Corridor.MAX_VERTICES) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE,
                    "a route has at most " + Corridor.MAX_VERTICES + " vertices, not " + route.size());
        }
        Corridor corridor = Checks.valid(() -> new Corridor(route, radiusMeters));
        return shape(corridor, corridor.start()).sorted();
    }

    /** Measures distances from here, which need not be in the box or polygon. A circle moves. */
    public Search from(double lat, double lon) {
        return around(Checks.valid(() -> new Circle(lat, lon, spec.centre.radiusMeters())));
    }

    /** Only what is within this distance, in place of any radius given before. */
    public Search within(double radiusMeters) {
        return around(Checks.valid(() -> spec.centre.withRadius(radiusMeters)));
    }

    private Search around(Circle circle) {
        if (spec.corridor() != null) {
            throw Checks.invalid("a search along a route measures from the route, and has its radius already");
        }
        return with(spec.around(circle));
    }

    /** None means all. */
    public Collection<String> namedLayers() {
        return spec.criteria.layers();
    }

    /** As {@link Write#conditionMemory}. */
    public int conditionMemory() {
        return spec.criteria.where().memory();
    }

    /** Only these layers, of which there must be at least one. Without this call it searches all. */
    public Search layers(String... layers) {
        return layers(List.of(layers));
    }

    public Search layers(Collection<String> layers) {
        List<String> distinct = List.copyOf(layers.size() > 1 ? new LinkedHashSet<>(layers) : layers);
        if (distinct.isEmpty()) {
            throw Checks.invalid("a search needs at least one layer; to search all layers, do not call layers()");
        }
        if (distinct.size() > MAX_LAYERS) {
            throw new MeanderException(ErrorCode.TOO_LARGE, "a search can name at most " + MAX_LAYERS + " layers");
        }
        distinct.forEach(Checks::layer);
        return with(spec.layers(distinct));
    }

    /**
     * Only items that meet this condition too, such as {@code battery>30}: a field, one of {@code = != < <= > >=}, and a value. A value in double quotes is a text, and any other is read as the type that each item's field has. An item without the field does not match.
     */
    public Search where(String condition) {
        return where(Checks.valid(() -> spec.criteria.where().and(condition)));
    }

    /** Likewise, with a number, boolean or string that is taken as it is. Use this for values from users. */
    public Search where(String field, String operator, Object value) {
        return where(Checks.valid(() -> spec.criteria.where().and(field, operator, value)));
    }

    /**
     * Only items that meet this expression too, in the basic text form of CQL2: {@code size IN ('M','L') AND (battery > ? OR docked = true)}.
     * Each {@code ?} stands for the next of the values, which is a number, a boolean or a string, or within {@code IN (?)} a collection of those.
     */
    public Search filter(String expression, Object... values) {
        return where(Checks.valid(() -> spec.criteria.where().andCql(expression, Arrays.asList(values))));
    }

    /**
     * Sorts by a numeric field, least first, or after a minus greatest first: {@code orderBy("-rating").limit(20)}. Equals go nearest
     * first, and items without such a number come last.
     */
    public Search orderBy(String field) {
        return with(spec.orderedBy(Checks.valid(() -> new Order(field))));
    }

    /** Only the nearest {@code limit} that match, sorted. It is another name for {@link #limit}. */
    public Search nearest(int limit) {
        return limit(limit);
    }

    /** Only the first {@code limit} that match: by any {@link #orderBy order}, or else along any route, or else the nearest. */
    public Search limit(int limit) {
        if (limit < 1) {
            throw Checks.invalid("limit must be at least 1, not " + limit);
        }
        return with(spec.nearest(limit));
    }

    /**
     * The page after the one whose {@link Answer#next} this is. The search must already have its {@link #nearest limit}. Running it fails
     * unless its centre, area, layers and conditions are those of that page.
     */
    public Search after(String cursor) {
        if (spec.limit == 0) {
            throw Checks.invalid("a cursor needs a limit");
        }
        return new Search(spec, PageCursor.parse(cursor));
    }

    /** Nearest first; ties by layer, then id, both in the order of their UTF-8 bytes. */
    public Search sorted() {
        return with(spec.sorted());
    }

    /** Every value in the answer is empty. */
    public Search withoutValues() {
        return with(spec.withoutValues());
    }

    /** Items come without their fields and time left. Conditions still apply. */
    public Search withoutFields() {
        return with(spec.withoutFields());
    }

    @Override
    public String toString() {
        return spec.toString();
    }

    /** Throws if its cursor is of another search, which cannot be told until it is complete. */
    SearchSpec specWithCursor() {
        if (cursor != null && spec.isRanked()) {
            throw Checks.invalid("a search with an order or along a route has no pages; ask with a higher limit");
        }
        return cursor == null ? spec : cursor.continuing(spec);
    }

    private Search with(SearchSpec changed) {
        return new Search(changed, cursor);
    }

    private static Search shape(Area shape, Position middle) {
        return new Search(
                SearchSpec.everything(shape, new Circle(middle.lat(), middle.lon(), Geo.MAX_DISTANCE_METERS)), null);
    }

    private Search where(Filter where) {
        return with(spec.where(where));
    }
}
