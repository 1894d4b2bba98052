package dev.meander.protocol;

import com.google.protobuf.ByteString;

/**
 * Where a page of a home's layers begins, in the order of {@link String#compareTo}. It is never empty, since a request
 * without one comes from a client that knows no pages. A server that knows none ignores it, and sends all layers.
 */
public final class LayerCursor {
    /** No layer has an empty name. */
    public static final ByteString FIRST = after("");

    private LayerCursor() {}

    public static ByteString after(String layer) {
        return ByteString.copyFromUtf8(">" + layer);
    }

    /** The layer that the page follows. The cursor must not be empty. */
    public static String layerOf(ByteString cursor) {
        return cursor.substring(1).toStringUtf8();
    }
}
