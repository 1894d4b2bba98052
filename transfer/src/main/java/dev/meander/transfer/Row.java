package dev.meander.transfer;

import com.google.common.hash.Hashing;
import dev.meander.client.Item;
import dev.meander.client.Write;
import dev.meander.geo.Geometry;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One valid item of a file.
 *
 * @param line where it starts, from 1
 * @param ttl null if it never expires
 */
@SuppressWarnings("ArrayRecordComponent")
public record Row(
        long line,
        String layer,
        String id,
        double lat,
        double lon,
        byte[] value,
        Map<String, Object> fields,
        @Nullable Duration ttl,
        @Nullable Geometry geometry,
        Write write) {
    private static final int FIELD_BYTES = 12;

    public Row(long line, String layer, String id, double lat, double lon, byte[] value, Write write) {
        this(line, layer, id, lat, lon, value, Map.of(), null, null, write);
    }

    /** As an export would give it, but for its version. */
    public Item item() {
        return new Item(layer, id, lat, lon, value, 0, fields, ttl, geometry);
    }

    /** Of its layer and id. */
    long fingerprint() {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(layer.length() + ":" + layer + id)
                .asLong();
    }

    /** About what it takes to store. */
    int bytes() {
        return layer.length()
                + id.length()
                + value.length
                + FIELD_BYTES * fields.size()
                + (geometry == null ? 0 : geometry.encoded().length);
    }
}
