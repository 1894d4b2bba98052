package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.Row;
import dev.meander.geo.Circle;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Walks an answer. Starts before the first item. Only {@link #id}, {@link #value}, {@link #fields} and {@link #item} allocate for each
 * item, and {@link #bytes} where values have thousands of bytes.
 */
public final class Cursor {
    private static final int COPIES_BYTES = 4 << 10;

    private final List<Chunk> chunks;
    /** The items in order, for a sorted answer; the chunks are then not used. */
    private final @Nullable List<Row> order;

    private final Circle centre;
    private final long readMillis;
    private int nextIndex;
    private @Nullable Chunk chunk;
    private RowGroup rows = new RowGroup();

    // Where the current item is in its chunk.
    private int headAt;
    private int valueAt;
    private int valueBytes;
    private int attributesAt;
    private int attributeBytes;

    /** For {@link #bytes}, the ids and values of items whose UUIDs came packed. Nothing in it is ever overwritten. */
    private byte[] copies = {};

    private int copiesEnd;
    /** Where the current item is in those, or -1. */
    private int copyAt;

    Cursor(List<Chunk> chunks, @Nullable List<Row> order, Circle centre, long readMillis) {
        this.readMillis = readMillis;
        this.chunks = chunks;
        this.order = order;
        this.centre = centre;
    }

    /** Moves to the next item; false when there is none. */
    public boolean next() {
        copyAt = -1;
        if (order != null) {
            return nextInOrder(order);
        }
        while (!rows.next()) {
            if (nextIndex == chunks.size()) {
                return false;
            }
            chunk = chunks.get(nextIndex++);
            rows = chunk.rows();
        }
        headAt = rows.headAt();
        valueAt = rows.valueAt();
        valueBytes = rows.valueBytes();
        attributesAt = rows.attributesAt();
        attributeBytes = rows.attributeBytes();
        return true;
    }

    public String layer() {
        return chunk().layer;
    }

    public double lat() {
        return Rows.lat(chunk().bytes, headAt);
    }

    public double lon() {
        return Rows.lon(chunk().bytes, headAt);
    }

    public long version() {
        byte[] bytes = chunk().bytes;
        return KeptVersions.shown(bytes, attributesAt, attributesAt + attributeBytes, Rows.version(bytes, headAt));
    }

    public double distanceMeters() {
        return order == null ? centre.distanceMeters(lat(), lon()) : order.get(nextIndex - 1).distanceMeters;
    }

    /** How far {@link Search#along along the route} it is. NaN in any other search. */
    public double alongMeters() {
        return order == null ? Double.NaN : order.get(nextIndex - 1).alongMeters();
    }

    /** The array that holds this item's id (UTF-8) and value, not to be changed. It differs from item to item. */
    public byte[] bytes() {
        return isCopied() ? copies : chunk().bytes;
    }

    /** For a gateway: copies the id's {@link #idLength} bytes to the start of the array. */
    public void copyId(byte[] into) {
        Rows.copyId(chunk().bytes, headAt, into, 0);
    }

    /** For a gateway: as {@link #bytes}, but never a copy. It has the value at {@link #rawValueOffset}, and may lack the id. */
    public byte[] rawBytes() {
        return chunk().bytes;
    }

    public int rawValueOffset() {
        return valueAt;
    }

    public int idOffset() {
        return isCopied() ? copyAt : headAt + Rows.HEADER_BYTES;
    }

    public int idLength() {
        return Rows.idBytes(chunk().bytes, headAt);
    }

    public int valueOffset() {
        return isCopied() ? copyAt + idLength() : valueAt;
    }

    public int valueLength() {
        return valueBytes;
    }

    /** What its fields take in memory. */
    public int fieldBytes() {
        return attributeBytes;
    }

    public String id() {
        return new String(Rows.id(chunk().bytes, headAt), UTF_8);
    }

    public byte[] value() {
        return Arrays.copyOfRange(chunk().bytes, valueAt, valueAt + valueBytes);
    }

    /** As in {@link Item}. */
    public Map<String, Object> fields() {
        return Attributes.fields(chunk().bytes, attributesAt, attributesAt + attributeBytes);
    }

    /** For a gateway: the same fields, in the same order, without a map. */
    public void visitFields(Attributes.Visitor visitor) {
        Attributes.visit(chunk().bytes, attributesAt, attributesAt + attributeBytes, visitor);
    }

    /** As in {@link Item}. */
    public @Nullable Duration timeLeft() {
        return Attributes.timeLeft(chunk().bytes, attributesAt, attributesAt + attributeBytes, readMillis);
    }

    public Item item() {
        return new Item(layer(), id(), lat(), lon(), value(), version(), fields(), timeLeft());
    }

    private boolean nextInOrder(List<Row> sorted) {
        if (nextIndex == sorted.size()) {
            return false;
        }
        Row next = sorted.get(nextIndex++);
        chunk = next.chunk;
        headAt = next.headAt;
        valueAt = next.valueAt;
        valueBytes = next.valueBytes;
        attributesAt = next.attributesAt;
        attributeBytes = next.attributeBytes;
        return true;
    }

    /** Copies the item first, if its id is not there as text. */
    private boolean isCopied() {
        if (copyAt < 0 && Rows.hasPackedUuid(chunk().bytes, headAt)) {
            int needed = idLength() + valueBytes;
            if (copiesEnd + needed > copies.length) {
                copies = new byte[Math.max(needed, COPIES_BYTES)];
                copiesEnd = 0;
            }
            copyAt = copiesEnd;
            copiesEnd += needed;
            int valueTo = Rows.copyId(chunk().bytes, headAt, copies, copyAt);
            System.arraycopy(chunk().bytes, valueAt, copies, valueTo, valueBytes);
        }
        return copyAt >= 0;
    }

    private Chunk chunk() {
        if (chunk == null) {
            throw new IllegalStateException("the cursor is before the first item; call next()");
        }
        return chunk;
    }
}
