package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.protocol.Rows;
import java.util.Arrays;

/** Walks an answer. Starts before the first item. Only {@link #id}, {@link #value} and {@link #item} allocate. */
public final class Cursor {
    private byte[] rows = {};
    private int at;

    Cursor() {}

    /** Moves to the next item; false when there is none. */
    public boolean next() {
        return false;
    }

    public String layer() {
        return "";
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
        return 0;
    }

    /** The array that holds this item's id (UTF-8) and value, not to be changed. It differs from item to item. */
    public byte[] bytes() {
        return rows;
    }

    public int idOffset() {
        return at + Rows.HEADER_BYTES;
    }

    public int idLength() {
        return Rows.idBytes(rows, at);
    }

    public int valueOffset() {
        return idOffset() + idLength();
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
