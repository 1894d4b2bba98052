package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.Row;
import dev.meander.geo.Circle;
import dev.meander.protocol.Attributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Walks an answer. Starts before the first item. Only {@link #id}, {@link #value}, {@link #fields} and {@link #item} allocate for each
 * item, and {@link #bytes} where values have hundreds of bytes.
 */
public final class Cursor {
    private final List<Chunk> chunks;
    /** The items in order, for a sorted answer; the chunks are then not used. */
    private final @Nullable List<Row> order;

    private final Circle centre;
    private final long readMillis;
    private int nextIndex;
    private int leftInChunk;
    private @Nullable Chunk chunk;
    private int row;
    private int tailAt;
    private int valueAt;

    /** This item's id and value, if they have been asked for and its chunk is bulky. */
    private byte @Nullable [] copy;

    Cursor(List<Chunk> chunks, @Nullable List<Row> order, Circle centre, long readMillis) {
        this.readMillis = readMillis;
        this.chunks = chunks;
        this.order = order;
        this.centre = centre;
    }

    /** Moves to the next item; false when there is none. */
    public boolean next() {
        copy = null;
        if (leftInChunk > 0) {
            leftInChunk--;
            tailAt += chunk().tailBytes(row);
            valueAt += valueLength();
            row++;
            return true;
        }
        if (nextIndex == (order == null ? chunks.size() : order.size())) {
            return false;
        }
        if (order == null) {
            chunk = chunks.get(nextIndex++);
            leftInChunk = chunk.count - 1;
            row = 0;
            tailAt = chunk.tailsAt;
            valueAt = chunk.valuesAt;
        } else {
            Row next = order.get(nextIndex++);
            chunk = next.chunk;
            row = next.row;
            tailAt = next.tailAt;
            valueAt = next.valueAt;
        }
        return true;
    }

    public String layer() {
        return chunk().layer;
    }

    public double lat() {
        return chunk().lat(row);
    }

    public double lon() {
        return chunk().lon(row);
    }

    public long version() {
        return chunk().version(row);
    }

    public double distanceMeters() {
        return order == null ? centre.distanceMeters(lat(), lon()) : order.get(nextIndex - 1).distanceMeters;
    }

    /** The array that holds this item's id (UTF-8) and value, not to be changed. It differs from item to item. */
    public byte[] bytes() {
        if (!chunk().isBulky()) {
            return chunk().whole();
        }
        if (copy == null) {
            copy = chunk().idAndValue(row, tailAt, valueAt);
        }
        return copy;
    }

    public int idOffset() {
        return chunk().isBulky() ? 0 : chunk().idInWhole(row, tailAt);
    }

    public int idLength() {
        return chunk().idBytes(row);
    }

    public int valueOffset() {
        return chunk().isBulky() ? idLength() : chunk().valueInWhole(valueAt);
    }

    public int valueLength() {
        return chunk().valueBytes(row);
    }

    /** What its fields take in memory. */
    public int fieldBytes() {
        return chunk().attributesAt(row + 1) - chunk().attributesAt(row);
    }

    public String id() {
        return new String(chunk().id(row, tailAt), UTF_8);
    }

    public byte[] value() {
        return Arrays.copyOfRange(chunk().bytes, valueAt, valueAt + valueLength());
    }

    /** As in {@link Item}. */
    public Map<String, Object> fields() {
        return Attributes.fields(chunk().bytes, chunk().attributesAt(row), chunk().attributesAt(row + 1));
    }

    /** As in {@link Item}. */
    public @Nullable Duration timeLeft() {
        return Attributes.timeLeft(chunk().bytes, chunk().attributesAt(row), chunk().attributesAt(row + 1), readMillis);
    }

    public Item item() {
        return new Item(layer(), id(), lat(), lon(), value(), version(), fields(), timeLeft());
    }

    private Chunk chunk() {
        if (chunk == null) {
            throw new IllegalStateException("the cursor is before the first item; call next()");
        }
        return chunk;
    }
}
