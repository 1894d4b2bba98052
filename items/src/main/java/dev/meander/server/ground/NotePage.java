package dev.meander.server.ground;

import com.google.protobuf.ByteString;
import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Note;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Consecutive notes packed in one array, which is also their form on disk. A note is addressed by the offset of its
 * end, since the newest are wanted first: its name comes first, then the fields at the offsets below, little-endian.
 */
final class NotePage {
    static final int FULL_BYTES = 4 << 10;
    /** The usual size of a full page's array. */
    static final int ROOM_BYTES = FULL_BYTES + 256;

    static final long ALL_LAYERS = -1;

    private static final int NUMBER = -74;
    private static final int VERSION = -66;
    private static final int CELL = -58;
    private static final int HASH = -50;
    private static final int TO_CELL = -42;
    private static final int FROM_LAT = -34;
    private static final int FROM_LON = -26;
    private static final int TO_LAT = -18;
    private static final int TO_LON = -10;
    private static final int NAME_BYTES = -2;
    private static final int FIELD_BYTES = 74;
    private static final long DELETED = -1;
    /** Of the name's length. The bits above are 0 unless it has a {@link KeptRows kept row}. */
    private static final int NAME_BITS = 10;

    /** Where it is stored. */
    final Key key;

    final long firstNumber;

    long highestVersion;
    /** The highest version in this page and all before it, which ends a search early. */
    long highestSoFar;

    /** The {@link #layerBit}s of its notes. */
    long layerBits;

    boolean unsaved;
    /** A checkpoint may still need what is in its array. */
    boolean lent;

    private ByteBuffer bytes;

    /** An empty page, which starts out in the given array. */
    NotePage(Key key, long firstNumber, byte[] room) {
        this.firstNumber = firstNumber;
        this.key = key;
        this.bytes = ByteBuffer.wrap(room).order(ByteOrder.LITTLE_ENDIAN);
    }

    NotePage(Key key, byte[] stored) {
        this.key = key;
        this.bytes = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN).position(stored.length);
        long first = 0;
        for (int end = end(); end > 0; end = previous(end)) {
            highestVersion = Math.max(highestVersion, version(end));
            layerBits |= layerBit(end);
            first = number(end);
        }
        this.firstNumber = first;
    }

    byte[] array() {
        return bytes.array();
    }

    int end() {
        return bytes.position();
    }

    int previous(int end) {
        return end - FIELD_BYTES - (bytes.getChar(end + NAME_BYTES) & ((1 << NAME_BITS) - 1));
    }

    void add(long number, ItemName name, ChangeRecord step, double fromLat, double fromLon, boolean keepsRow) {
        reserve(name.bytes().length + FIELD_BYTES)
                .put(name.bytes())
                .putLong(number)
                .putLong(step.version())
                .putLong(step.origin())
                .putLong(name.hash())
                .putLong(step.isDeletion() ? DELETED : step.cell())
                .putDouble(fromLat)
                .putDouble(fromLon)
                .putDouble(step.lat())
                .putDouble(step.lon())
                .putChar((char) (name.bytes().length | (keepsRow ? 1 << NAME_BITS : 0)));
        highestVersion = Math.max(highestVersion, step.version());
        layerBits |= layerBit(end());
    }

    void add(NotePage source, int end) {
        int start = source.previous(end);
        reserve(end - start).put(source.array(), start, end - start);
        highestVersion = Math.max(highestVersion, source.version(end));
        layerBits |= layerBit(end());
    }

    long number(int end) {
        return bytes.getLong(end + NUMBER);
    }

    long version(int end) {
        return bytes.getLong(end + VERSION);
    }

    long hash(int end) {
        return bytes.getLong(end + HASH);
    }

    ItemName name(int end) {
        return new ItemName(Arrays.copyOfRange(array(), previous(end), end - FIELD_BYTES));
    }

    boolean isAt(int end, long cell, ItemName name) {
        return bytes.getLong(end + HASH) == name.hash()
                && bytes.getLong(end + CELL) == cell
                && Arrays.equals(array(), previous(end), end - FIELD_BYTES, name.bytes(), 0, name.bytes().length);
    }

    boolean keepsRow(int end) {
        return bytes.getChar(end + NAME_BYTES) >>> NAME_BITS != 0;
    }

    boolean isDeletion(int end) {
        return bytes.getLong(end + TO_CELL) == DELETED;
    }

    /** Stands for the layer whose UTF-8 is there. Layers may share a bit. */
    static long layerBit(byte[] array, int from, int length) {
        int hash = 0;
        for (int i = from; i < from + length; i++) {
            hash = 31 * hash + array[i];
        }
        return 1L << hash;
    }

    long layerBit(int end) {
        int start = previous(end);
        return layerBit(array(), start + 1, bytes.get(start) & 0xFF);
    }

    boolean endsIn(int end, Area area) {
        return !isDeletion(end) && area.contains(bytes.getDouble(end + TO_LAT), bytes.getDouble(end + TO_LON));
    }

    Key origin(int end) {
        return new Key(bytes.getLong(end + CELL), bytes.getLong(end + HASH));
    }

    Key destination(int end) {
        return new Key(bytes.getLong(end + TO_CELL), bytes.getLong(end + HASH));
    }

    Note toWire(int end) {
        int start = previous(end);
        return Note.newBuilder()
                .setName(ByteString.copyFrom(array(), start, end - FIELD_BYTES - start))
                .setVersion(version(end))
                .setFromLat(bytes.getDouble(end + FROM_LAT))
                .setFromLon(bytes.getDouble(end + FROM_LON))
                .setDeleted(isDeletion(end))
                .setToLat(bytes.getDouble(end + TO_LAT))
                .setToLon(bytes.getDouble(end + TO_LON))
                .setToCell(isDeletion(end) ? 0 : bytes.getLong(end + TO_CELL))
                .build();
    }

    private ByteBuffer reserve(int size) {
        unsaved = true;
        if (bytes.remaining() < size) {
            int capacity = Math.max(end() + size, Math.min(2 * bytes.capacity(), ROOM_BYTES));
            bytes = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(bytes.flip());
        }
        return bytes;
    }
}
