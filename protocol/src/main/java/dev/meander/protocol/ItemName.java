package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A layer and an id, as they are sent and stored: the layer's length in one byte, the layer, the id. */
public final class ItemName implements Comparable<ItemName> {
    public static final int MAX_LAYER_BYTES = 128;
    public static final int MAX_ID_BYTES = 512;
    public static final int MAX_VALUE_BYTES = 1 << 20;

    private final byte[] bytes;
    private final long hash;
    /** Decoded when first needed. Threads that race for it decode the same. */
    private @Nullable String layer;

    /** Keeps the array, and trusts it to be well formed. */
    public ItemName(byte[] bytes) {
        // Part of the storage format: Fingerprint64 is fixed for ever.
        this(bytes, Hashing.farmHashFingerprint64().hashBytes(bytes).asLong() >>> 1);
    }

    /** Also trusts the hash. */
    ItemName(byte[] bytes, long hash) {
        this.bytes = bytes;
        this.hash = hash;
    }

    /** Trusts the bytes to be well formed. */
    public static ItemName of(ByteString name) {
        return new ItemName(name.toByteArray());
    }

    /** Trusts both parts to be within their limits. */
    public static ItemName of(byte[] layer, byte[] id) {
        byte[] bytes = new byte[1 + layer.length + id.length];
        bytes[0] = (byte) layer.length;
        System.arraycopy(layer, 0, bytes, 1, layer.length);
        System.arraycopy(id, 0, bytes, 1 + layer.length, id.length);
        return new ItemName(bytes);
    }

    /** Of any bytes. Empty, as no layer is, if they are too short. */
    public static String layerOf(ByteString name) {
        int end = 1 + (name.isEmpty() ? 0 : name.byteAt(0) & 0xFF);
        return end > name.size() ? "" : name.substring(1, end).toStringUtf8();
    }

    public static boolean isWellFormed(ByteString name) {
        int layer = name.isEmpty() ? 0 : name.byteAt(0) & 0xFF;
        int id = name.size() - 1 - layer;
        return layer >= 1
                && layer <= MAX_LAYER_BYTES
                && id >= 1
                && id <= MAX_ID_BYTES
                && name.substring(1, 1 + layer).isValidUtf8()
                && name.substring(1 + layer).isValidUtf8();
    }

    /** The array itself, not to be changed. */
    public byte[] bytes() {
        return bytes;
    }

    public ByteString toWire() {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Where the id starts in {@link #bytes}. */
    public int idOffset() {
        return 1 + (bytes[0] & 0xFF);
    }

    public String layer() {
        String decoded = layer;
        if (decoded == null) {
            decoded = new String(bytes, 1, idOffset() - 1, UTF_8);
            layer = decoded;
        }
        return decoded;
    }

    public String id() {
        return new String(bytes, idOffset(), bytes.length - idOffset(), UTF_8);
    }

    /** Never negative. */
    public long hash() {
        return hash;
    }

    public Key homeKey() {
        return Key.home(hash);
    }

    public Key groundKey(long cell) {
        return new Key(cell, hash);
    }

    /** By {@link #bytes}. It also keeps a hash map quick when many names share their hash. */
    @Override
    public int compareTo(ItemName other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ItemName name && hash == name.hash && Arrays.equals(bytes, name.bytes);
    }

    @Override
    public int hashCode() {
        return (int) hash;
    }

    @Override
    public String toString() {
        return layer() + "/" + id();
    }
}
