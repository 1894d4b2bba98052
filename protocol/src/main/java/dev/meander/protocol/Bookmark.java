package dev.meander.protocol;

import com.google.protobuf.ByteString;
import dev.meander.geo.Circle;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where a page of the nearest items ends: its last item in the order of distance, key and name. It holds that item's
 * position and name and nothing of the servers, so it stays good whatever happens to the item or to the ranges.
 */
public record Bookmark(double lat, double lon, ItemName name) {
    private static final int NAME_AT = 2 * Double.BYTES;

    /** Throws {@link IllegalArgumentException} if these are not the bytes of a bookmark. */
    public static Bookmark of(ByteString wire) {
        if (wire.size() < NAME_AT || !ItemName.isWellFormed(wire.substring(NAME_AT))) {
            throw new IllegalArgumentException("malformed cursor");
        }
        ByteBuffer bytes = wire.asReadOnlyByteBuffer();
        Bookmark bookmark = new Bookmark(bytes.getDouble(), bytes.getDouble(), ItemName.of(wire.substring(NAME_AT)));
        Geo.checkPosition(bookmark.lat, bookmark.lon);
        return bookmark;
    }

    public ByteString toWire() {
        ByteBuffer bytes = ByteBuffer.allocate(NAME_AT + name.bytes().length);
        return ByteString.copyFrom(
                bytes.putDouble(lat).putDouble(lon).put(name.bytes()).flip());
    }

    public double distanceMeters(Circle from) {
        return from.distanceMeters(lat, lon);
    }

    public Key key() {
        return name.groundKey(Geo.cell(lat, lon));
    }

    /** Whether an item at the very same distance belongs to a later page. */
    public boolean precedesTied(Key key, ItemName other) {
        int order = key().compareTo(key);
        if (order == 0) {
            order = Arrays.compareUnsigned(name.bytes(), 1, name.idOffset(), other.bytes(), 1, other.idOffset());
        }
        return (order != 0 ? order : Arrays.compareUnsigned(name.bytes(), other.bytes())) < 0;
    }
}
