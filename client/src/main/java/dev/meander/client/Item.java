package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.internal.rows.ArraySpace;
import dev.meander.geo.Geometry;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Rows;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stored item. Its version rises with every change. Values are compared by content, and the time left is not compared.
 *
 * @param fields each a {@link Double}, {@link Boolean} or {@link String}, in the order of their names
 * @param timeLeft until it expires, as of when it was read and at least a millisecond; null if it never does
 * @param geometry null unless it is a shape. Searches, and gets without the value, leave it out.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Item(
        String layer,
        String id,
        double lat,
        double lon,
        byte[] value,
        long version,
        Map<String, Object> fields,
        @Nullable Duration timeLeft,
        @Nullable Geometry geometry) {
    public static final String DEFAULT_LAYER = "default";

    /** The record, and the objects around its names, value and time left. */
    private static final int OBJECT_BYTES = 176;

    private static final int MAP_BYTES = 176;
    /** An entry of the map, and the objects around its name and value. */
    private static final int FIELD_BYTES = 136;

    /** Items that a program saved as JSON before they had fields are read back with none. */
    public Item {
        fields = Objects.requireNonNullElse(fields, Map.of());
    }

    public Item(
            String layer,
            String id,
            double lat,
            double lon,
            byte[] value,
            long version,
            Map<String, Object> fields,
            @Nullable Duration timeLeft) {
        this(layer, id, lat, lon, value, version, fields, timeLeft, null);
    }

    public Item(String layer, String id, double lat, double lon, byte[] value, long version) {
        this(layer, id, lat, lon, value, version, Map.of(), null);
    }

    /** For Meander's own modules: the item of a row as it is stored, at this time by the cluster's clock. */
    public static Item ofStored(ItemName name, byte[] row, long nowMillis) {
        int attributes = Rows.attributesAt(row);
        return new Item(
                name.layer(),
                name.id(),
                Rows.lat(row, 0),
                Rows.lon(row, 0),
                Outlines.value(row),
                KeptVersions.shown(row, attributes, row.length, Rows.version(row, 0)),
                Attributes.fields(row, attributes, row.length),
                Attributes.timeLeft(row, attributes, row.length, nowMillis),
                Outlines.geometry(row));
    }

    /** The size of its value and its geometry. */
    public int contentBytes() {
        return value.length + (geometry == null ? 0 : geometry.encoded().length);
    }

    /** The same item as a plain point. */
    public Item withoutGeometry() {
        return geometry == null ? this : new Item(layer, id, lat, lon, value, version, fields, timeLeft);
    }

    /** About how many bytes of the heap it takes. */
    public long memory() {
        long bytes = OBJECT_BYTES + 2L * (layer.length() + id.length()) + ArraySpace.of(value.length);
        bytes += geometry == null ? 0 : ArraySpace.of(geometry.encoded().length);
        for (Map.Entry<String, Object> field : fields.entrySet()) {
            bytes += FIELD_BYTES + field.getKey().length();
            bytes += field.getValue() instanceof String text ? text.length() : 0;
        }
        return fields.isEmpty() ? bytes : bytes + MAP_BYTES;
    }

    /** The value, read as UTF-8. */
    public String text() {
        return new String(value, UTF_8);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Item item
                && version == item.version
                && layer.equals(item.layer)
                && id.equals(item.id)
                && Double.compare(lat, item.lat) == 0
                && Double.compare(lon, item.lon) == 0
                && Arrays.equals(value, item.value)
                && Objects.equals(geometry, item.geometry)
                && fields.equals(item.fields);
    }

    @Override
    public int hashCode() {
        return Objects.hash(layer, id, version);
    }

    @Override
    public String toString() {
        return layer + "/" + id + " at " + lat + "," + lon + " (version " + version + ", " + value.length + " bytes)"
                + (fields.isEmpty() ? "" : " " + fields);
    }

    /** A geometry counts too. */
    public boolean hasFieldsOrExpires() {
        return !fields.isEmpty() || timeLeft != null || geometry != null;
    }
}
