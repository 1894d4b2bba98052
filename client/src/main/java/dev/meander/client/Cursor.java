package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.geo.Circle;
import dev.meander.protocol.Rows;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks an answer. Starts before the first item. Only {@link #id}, {@link #value} and {@link #item} allocate. */
public final class Cursor {
    private final List<Chunk> chunks;
    /** The items in order, for a sorted answer; the chunks are then not used. */
    private final @Nullable List<Row> order;

    private final Circle centre;
    private int nextIndex;
    private int leftInChunk;
    private String layer = "";
    private byte[] rows = {};
    private int at;
    private int idAt;
    private int valueAt;

    Cursor(List<Chunk> chunks, @Nullable List<Row> order, Circle centre) {
        this.chunks = chunks;
        this.order = order;
        this.centre = centre;
    }

    /** Moves to the next item; false when there is none. */
    public boolean next() {
        if (leftInChunk > 0) {
            leftInChunk--;
            idAt += idLength();
            valueAt += valueLength();
            at += Rows.HEADER_BYTES;
            return true;
        }
        if (nextIndex == (order == null ? chunks.size() : order.size())) {
            return false;
        }
        Chunk chunk;
        if (order == null) {
            chunk = chunks.get(nextIndex++);
            leftInChunk = chunk.count - 1;
            at = chunk.headersAt;
            idAt = chunk.idsAt;
            valueAt = chunk.valuesAt;
        } else {
            Row row = order.get(nextIndex++);
            chunk = row.chunk;
            at = row.at;
            idAt = row.idAt;
            valueAt = row.valueAt;
        }
        layer = chunk.layer;
        rows = chunk.rows;
        return true;
    }

    public String layer() {
        return layer;
    }

    public double lat() {
        return Rows.lat(rows, at);
    }

    public double lon() {
        return Rows.lon(rows, at);
    }

    public long version() {
        return Rows.version(rows, at);
    }

    public double distanceMeters() {
        return order == null ? centre.distanceMeters(lat(), lon()) : order.get(nextIndex - 1).distanceMeters;
    }

    /** The array that holds this item's id (UTF-8) and value, not to be changed. It differs from item to item. */
    public byte[] bytes() {
        return rows;
    }

    public int idOffset() {
        return idAt;
    }

    public int idLength() {
        return Rows.idBytes(rows, at);
    }

    public int valueOffset() {
        return valueAt;
    }

    public int valueLength() {
        return Rows.valueBytes(rows, at);
    }

    public String id() {
        return new String(rows, idOffset(), idLength(), UTF_8);
    }

    public byte[] value() {
        return Arrays.copyOfRange(rows, valueOffset(), valueOffset() + valueLength());
    }

    public Item item() {
        return new Item(layer(), id(), lat(), lon(), value(), version());
    }
}
