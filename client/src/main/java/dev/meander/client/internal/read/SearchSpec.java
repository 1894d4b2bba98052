package dev.meander.client.internal.read;

import com.google.common.hash.Hashing;
import dev.meander.client.Item;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.Row;
import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Corridor;
import dev.meander.geo.Geo;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.Areas;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Order;
import dev.meander.wire.QueryRequest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a {@link dev.meander.client.Search} asks for, already checked. Immutable. */
public final class SearchSpec {
    /** Which items of the area count, and which of them come first. */
    public record Criteria(
            List<String> layers,
            Filter where,
            @Nullable Bookmark after,
            @Nullable Order order) {
        static final Criteria NONE = new Criteria(List.of(), Filter.ALL, null, null);
    }

    public final Area area;

    /** Distances are measured from this circle's centre. It holds all of the area. */
    public final Circle centre;

    public final Criteria criteria;

    /** 0 for everything. */
    public final int limit;

    public final boolean sorted;
    final boolean values;
    final boolean attributes;

    /** It asks for the shapes that contain its centre. */
    private final boolean containing;

    private SearchSpec(
            Area area,
            Circle centre,
            Criteria criteria,
            int limit,
            boolean sorted,
            boolean values,
            boolean attributes) {
        this(area, centre, criteria, limit, sorted, values, attributes, false);
    }

    private SearchSpec(
            Area area,
            Circle centre,
            Criteria criteria,
            int limit,
            boolean sorted,
            boolean values,
            boolean attributes,
            boolean containing) {
        this.containing = containing;
        this.area = area;
        this.centre = centre;
        this.criteria = criteria;
        this.limit = limit;
        this.sorted = sorted;
        this.values = values;
        this.attributes = attributes;
    }

    public static SearchSpec everything(Area area, Circle centre) {
        return new SearchSpec(area, centre, Criteria.NONE, 0, false, true, true);
    }

    public SearchSpec nearest(int limit) {
        return new SearchSpec(area, centre, criteria, limit, true, values, attributes);
    }

    /** To be called last. */
    SearchSpec containing() {
        return new SearchSpec(area, centre, criteria, 0, false, values, attributes, true);
    }

    public SearchSpec sorted() {
        return new SearchSpec(area, centre, criteria, limit, true, values, attributes);
    }

    public SearchSpec withoutValues() {
        return new SearchSpec(area, centre, criteria, limit, sorted, false, attributes);
    }

    public SearchSpec withoutFields() {
        return new SearchSpec(area, centre, criteria, limit, sorted, values, false);
    }

    public SearchSpec layers(List<String> layers) {
        return with(new Criteria(layers, criteria.where, criteria.after, criteria.order));
    }

    public SearchSpec after(Bookmark after) {
        return with(new Criteria(criteria.layers, criteria.where, after, criteria.order));
    }

    public SearchSpec orderedBy(Order order) {
        return with(new Criteria(criteria.layers, criteria.where, criteria.after, order))
                .sorted();
    }

    /** Whether a field or a route goes before the distance. */
    public boolean isRanked() {
        return criteria.order != null || corridor() != null;
    }

    /** Whether its area shrinks as items are found. */
    boolean isNearest() {
        return limit > 0 && !isRanked();
    }

    public @Nullable Corridor corridor() {
        return (area instanceof ClippedCircle clipped ? clipped.shape() : area) instanceof Corridor along
                ? along
                : null;
    }

    /** Adds the chunk's rows, with all that sorting them goes by. */
    void measure(Chunk chunk, List<Row> into) {
        if (isRanked()) {
            Row.addRanked(chunk, centre, corridor(), criteria.order, into);
        } else {
            Row.addAll(chunk, centre, into);
        }
    }

    /** The same for searches that find the same items in the same order, whatever their limits and cursors. */
    public long fingerprint() {
        QueryRequest.Builder request = Areas.write(area, QueryRequest.newBuilder())
                .setLat(centre.lat())
                .setLon(centre.lon())
                .addAllLayers(criteria.layers.stream().sorted().toList())
                .setWhere(criteria.where.identity());
        return Hashing.farmHashFingerprint64()
                .hashBytes(request.build().toByteArray())
                .asLong();
    }

    /** Without the parts that the search leaves out. */
    public Item trimmed(Item item) {
        return values && attributes
                ? item
                : new Item(
                        item.layer(),
                        item.id(),
                        item.lat(),
                        item.lon(),
                        values ? item.value() : new byte[0],
                        item.version(),
                        attributes ? item.fields() : Map.of(),
                        attributes ? item.timeLeft() : null,
                        item.geometry());
    }

    /** Of one reply's rows, with what sorting them will take. */
    long memoryOf(List<Chunk> chunks) {
        return Chunk.memory(chunks) + (sorted ? (long) Row.BYTES * Chunk.count(chunks) : 0);
    }

    /** Only names and positions, and so without any order by a field. */
    SearchSpec bare() {
        Criteria unordered = new Criteria(criteria.layers, criteria.where, criteria.after, null);
        return new SearchSpec(area, centre, unordered, limit, sorted, false, false);
    }

    SearchSpec withFields() {
        return new SearchSpec(area, centre, criteria, limit, sorted, values, true);
    }

    /** The area, with a circle that can shrink. */
    Vicinity vicinity() {
        return area instanceof Vicinity near ? near : new ClippedCircle(centre, area);
    }

    /** All that matches within this distance. */
    SearchSpec everythingWithin(double radiusMeters) {
        Vicinity near = vicinity().withRadius(radiusMeters);
        return new SearchSpec(near, near.circle(), criteria, 0, sorted, values, attributes);
    }

    public boolean wants(String layer) {
        return criteria.layers.isEmpty() || criteria.layers.contains(layer);
    }

    /** The request for this part of the area, but for the limit. */
    QueryRequest.Builder request(Area part) {
        QueryRequest.Builder request = QueryRequest.newBuilder()
                .addAllLayers(criteria.layers)
                .setWhere(criteria.where.toWire())
                .setContaining(containing)
                .setWithoutValues(!values)
                .setWithoutAttributes(!attributes);
        return Areas.write(part, criteria.after == null ? request : request.setAfter(criteria.after.toWire()));
    }

    QueryRequest.Builder limited(QueryRequest.Builder request) {
        return limit > 0 && criteria.order != null
                ? request.setLimit(limit).setOrder(criteria.order.toString())
                : request.setLimit(limit);
    }

    @Override
    public String toString() {
        return (limit > 0 ? (isRanked() ? "first " : "nearest ") + limit + " in " : "")
                + area
                + (criteria.layers.isEmpty() ? "" : " of " + criteria.layers)
                + (criteria.where.isEmpty() ? "" : " where " + criteria.where)
                + (criteria.order == null ? "" : " by " + criteria.order);
    }

    public SearchSpec around(Circle circle) {
        Area shape = area instanceof ClippedCircle clipped ? clipped.shape() : area;
        Area moved = area instanceof Circle
                ? circle
                : circle.radiusMeters() >= Geo.MAX_DISTANCE_METERS ? shape : new ClippedCircle(circle, shape);
        return new SearchSpec(moved, circle, criteria, limit, sorted, values, attributes);
    }

    public SearchSpec where(Filter where) {
        return with(new Criteria(criteria.layers, where, criteria.after, criteria.order));
    }

    private SearchSpec with(Criteria other) {
        return new SearchSpec(area, centre, other, limit, sorted, values, attributes);
    }
}
