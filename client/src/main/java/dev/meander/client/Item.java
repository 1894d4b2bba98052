package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A stored item. Its version rises with every change. Values are compared by content. */
@SuppressWarnings("ArrayRecordComponent")
public record Item(String layer, String id, double lat, double lon, byte[] value, long version) {
    public static final String DEFAULT_LAYER = "default";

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
                && Arrays.equals(value, item.value);
    }

    @Override
    public int hashCode() {
        return Objects.hash(layer, id, version);
    }

    @Override
    public String toString() {
        return layer + "/" + id + " at " + lat + "," + lon + " (version " + version + ", " + value.length + " bytes)";
    }
}
