package dev.meander.client.internal.rows;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.meander.client.Item;
import dev.meander.geo.Circle;
import dev.meander.geo.Corridor;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.KeySort;
import dev.meander.protocol.Order;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import dev.meander.wire.WireItem;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item of a chunk with its distance, for sorting. */
public final class Row {
    /** The memory that sorting takes for each row. */
    public static final int BYTES = 64;

    /** What a group of one row takes beyond its id, value and attributes. */
    private static final int GROUP_BYTES = 96;

    /** How an answer is listed. */
    private static final Comparator<Row> LISTING = (a, b) ->
            a.distanceMeters != b.distanceMeters ? Double.compare(a.distanceMeters, b.distanceMeters) : byName(a, b);

    /** How a limit cuts: as the servers cut, who read a pile in the order of its keys. */
    public static final Comparator<Row> CUTTING = (a, b) -> {
        if (a.distanceMeters != b.distanceMeters) {
            return Double.compare(a.distanceMeters, b.distanceMeters);
        }
        int byKey = a.key().compareTo(b.key());
        return byKey != 0 ? byKey : byName(a, b);
    };

    /**
     * What goes before the distance, in a search with an order or a route.
     *
     * @param rank with the rest, as an {@link Order} has them. Without one it is how far along the row is.
     */
    private record Standing(double rank, int rest, double alongMeters) {
        static final Standing NONE = new Standing(0, 0, Double.NaN);
    }

    private static final Comparator<Row> BY_RANK = (a, b) -> a.standing.rank != b.standing.rank
            ? Double.compare(a.standing.rank, b.standing.rank)
            : Integer.compare(a.standing.rest, b.standing.rest);

    private static final Comparator<Row> RANKED_LISTING = BY_RANK.thenComparing(LISTING);
    public static final Comparator<Row> RANKED_CUTTING = BY_RANK.thenComparing(CUTTING);

    public final Chunk chunk;
    public final int headAt;
    public final int valueAt;
    public final int valueBytes;
    public final int attributesAt;
    public final int attributeBytes;
    public final double distanceMeters;
    private Standing standing = Standing.NONE;
    private byte @Nullable [] id;
    private @Nullable ItemName name;
    private @Nullable Key key;
    private boolean detached;

    private Row(Chunk chunk, RowGroup current, double distanceMeters) {
        this.chunk = chunk;
        this.headAt = current.headAt();
        this.valueAt = current.valueAt();
        this.valueBytes = current.valueBytes();
        this.attributesAt = current.attributesAt();
        this.attributeBytes = current.attributeBytes();
        this.distanceMeters = distanceMeters;
    }

    public static void addAll(Chunk chunk, Circle centre, List<Row> into) {
        for (RowGroup rows = chunk.rows(); rows.next(); ) {
            into.add(new Row(chunk, rows, centre.distanceMeters(rows.lat(), rows.lon())));
        }
    }

    /** Puts the rows in the order of an answer, and returns them. */
    public static List<Row> listed(List<Row> rows) {
        KeySort.sort(rows, row -> row.distanceMeters, LISTING);
        return rows;
    }

    /** As {@link #addAll}, for rows that have their attributes if there is an order. Distances are from any corridor's route. */
    public static void addRanked(
            Chunk chunk, Circle centre, @Nullable Corridor corridor, @Nullable Order order, List<Row> into) {
        Corridor.Gauge gauge = corridor == null ? null : corridor.gauge();
        for (RowGroup rows = chunk.rows(); rows.next(); ) {
            Corridor.Offset offset = gauge == null
                    ? new Corridor.Offset(centre.distanceMeters(rows.lat(), rows.lon()), Double.NaN)
                    : gauge.offsetOf(rows.lat(), rows.lon());
            into.add(ranked(chunk, rows, offset, order));
        }
    }

    /** One such row. */
    public static Row ranked(Chunk chunk, RowGroup current, Corridor.Offset offset, @Nullable Order order) {
        Row row = new Row(chunk, current, offset.distanceMeters());
        if (order == null) {
            row.standing = new Standing(offset.alongMeters(), 0, offset.alongMeters());
        } else {
            int at = order.find(chunk.bytes, row.attributesAt, row.attributesAt + row.attributeBytes);
            row.standing = new Standing(order.rank(chunk.bytes, at), order.rest(chunk.bytes, at), offset.alongMeters());
        }
        return row;
    }

    /** As {@link #listed}, for such rows. */
    public static List<Row> listedByRank(List<Row> rows) {
        KeySort.sort(rows, row -> row.standing.rank, RANKED_LISTING);
        return rows;
    }

    /** NaN unless the search has a route. */
    public double alongMeters() {
        return standing.alongMeters;
    }

    /** Whether it keeps no other row's bytes in memory. */
    public boolean isDetached() {
        return detached;
    }

    /** About the memory of its chunk once it is detached. */
    public long detachedBytes() {
        return ArraySpace.of(
                Chunk.BYTES + GROUP_BYTES + Rows.storedIdBytes(chunk.bytes, headAt) + valueBytes + attributeBytes);
    }

    /** The same row, in an array of its own. */
    public Row detached() {
        return detached ? this : detached(true);
    }

    public Row detached(boolean withAttributes) {
        Chunk own = copy(withAttributes);
        RowGroup only = own.rows();
        only.next();
        Row copy = new Row(own, only, distanceMeters);
        copy.standing = standing;
        copy.detached = true;
        return copy;
    }

    /** A chunk of only this row, in an array of its own. */
    public Chunk copy(boolean withAttributes) {
        WireItem item = WireItem.newBuilder()
                .setLat(lat())
                .setLon(lon())
                .setVersion(version())
                .setValue(unsafeWrap(chunk.bytes, valueAt, valueBytes))
                .setAttributes(attributes())
                .build();
        return Chunk.of(name(), item, true, withAttributes);
    }

    public ByteString attributes() {
        return unsafeWrap(chunk.bytes, attributesAt, attributeBytes);
    }

    public Item item(long nowMillis) {
        int end = attributesAt + attributeBytes;
        return new Item(
                chunk.layer,
                name().id(),
                lat(),
                lon(),
                Arrays.copyOfRange(chunk.bytes, valueAt, valueAt + valueBytes),
                KeptVersions.shown(chunk.bytes, attributesAt, end, version()),
                Attributes.fields(chunk.bytes, attributesAt, end),
                Attributes.timeLeft(chunk.bytes, attributesAt, end, nowMillis));
    }

    public double lat() {
        return Rows.lat(chunk.bytes, headAt);
    }

    public double lon() {
        return Rows.lon(chunk.bytes, headAt);
    }

    public long version() {
        return Rows.version(chunk.bytes, headAt);
    }

    public Bookmark bookmark() {
        return new Bookmark(lat(), lon(), name());
    }

    public ItemName name() {
        if (name == null) {
            name = ItemName.of(chunk.layerBytes(), id());
        }
        return name;
    }

    public Key key() {
        if (key == null) {
            key = name().groundKey(Geo.cell(lat(), lon()));
        }
        return key;
    }

    private byte[] id() {
        if (id == null) {
            id = Rows.id(chunk.bytes, headAt);
        }
        return id;
    }

    private static int byName(Row a, Row b) {
        return a.chunk.layer.equals(b.chunk.layer)
                ? Arrays.compareUnsigned(a.id(), b.id())
                : Arrays.compareUnsigned(a.chunk.layerBytes(), b.chunk.layerBytes());
    }
}
