package dev.meander.server.ground;

import com.google.protobuf.ByteString;
import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Note;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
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

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    /** Where it is stored. */
    final Key key;

    final long firstNumber;

    long lowestVersion = Long.MAX_VALUE;
    long highestVersion;
    /** The highest version in this page and all before it, which ends a search early. */
    long highestSoFar;

    /** The lowest in this page and all after it, by which a search for old notes starts late. */
    long lowestFromHere = Long.MAX_VALUE;

    /** The {@link #layerBit}s of its notes. */
    long layerBits;

    boolean unsaved;
    /** A checkpoint may still need what is in its array. */
    boolean lent;

    private byte[] bytes;
    private int size;

    /** An empty page, which starts out in the given array. */
    NotePage(Key key, long firstNumber, byte[] room) {
        this.firstNumber = firstNumber;
        this.key = key;
        this.bytes = room;
    }

    NotePage(Key key, byte[] stored) {
        this.key = key;
        this.bytes = stored;
        this.size = stored.length;
        long first = 0;
        for (int end = end(); end > 0; end = previous(end)) {
            include(end);
            first = number(end);
        }
        this.firstNumber = first;
    }

    byte[] array() {
        return bytes;
    }

    int end() {
        return size;
    }

    /** Reads about where the next note will begin and end. */
    long touch() {
        return bytes[Math.max(0, size - 1)] + bytes[Math.min(bytes.length - 1, size + FIELD_BYTES)] + layerBits;
    }

    int previous(int end) {
        return end - FIELD_BYTES - (lengthAt(end) & ((1 << NAME_BITS) - 1));
    }

    void add(long number, ItemName name, ChangeRecord step, double fromLat, double fromLon, boolean keepsRow) {
        int start = reserve(name.bytes().length + FIELD_BYTES);
        System.arraycopy(name.bytes(), 0, bytes, start, name.bytes().length);
        LONG.set(bytes, size + NUMBER, number);
        LONG.set(bytes, size + VERSION, step.version());
        LONG.set(bytes, size + CELL, step.origin());
        LONG.set(bytes, size + HASH, name.hash());
        LONG.set(bytes, size + TO_CELL, step.isDeletion() ? DELETED : step.cell());
        LONG.set(bytes, size + FROM_LAT, Double.doubleToRawLongBits(fromLat));
        LONG.set(bytes, size + FROM_LON, Double.doubleToRawLongBits(fromLon));
        LONG.set(bytes, size + TO_LAT, Double.doubleToRawLongBits(step.lat()));
        LONG.set(bytes, size + TO_LON, Double.doubleToRawLongBits(step.lon()));
        CHAR.set(bytes, size + NAME_BYTES, (char) (name.bytes().length | (keepsRow ? 1 << NAME_BITS : 0)));
        include(size);
    }

    void add(NotePage source, int end) {
        int start = source.previous(end);
        int at = reserve(end - start);
        System.arraycopy(source.bytes, start, bytes, at, end - start);
        include(size);
    }

    private void include(int end) {
        lowestVersion = Math.min(lowestVersion, version(end));
        highestVersion = Math.max(highestVersion, version(end));
        layerBits |= layerBit(end);
    }

    long number(int end) {
        return longAt(end + NUMBER);
    }

    long version(int end) {
        return longAt(end + VERSION);
    }

    long hash(int end) {
        return longAt(end + HASH);
    }

    ItemName name(int end) {
        return new ItemName(Arrays.copyOfRange(bytes, previous(end), end - FIELD_BYTES));
    }

    boolean isAt(int end, long cell, ItemName name) {
        return longAt(end + HASH) == name.hash()
                && longAt(end + CELL) == cell
                && Arrays.equals(bytes, previous(end), end - FIELD_BYTES, name.bytes(), 0, name.bytes().length);
    }

    boolean keepsRow(int end) {
        return lengthAt(end) >>> NAME_BITS != 0;
    }

    boolean isDeletion(int end) {
        return longAt(end + TO_CELL) == DELETED;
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
        return layerBit(bytes, start + 1, bytes[start] & 0xFF);
    }

    boolean endsIn(int end, Area area) {
        return !isDeletion(end) && area.contains(doubleAt(end + TO_LAT), doubleAt(end + TO_LON));
    }

    Key origin(int end) {
        return new Key(longAt(end + CELL), longAt(end + HASH));
    }

    Key destination(int end) {
        return new Key(longAt(end + TO_CELL), longAt(end + HASH));
    }

    Note toWire(int end) {
        int start = previous(end);
        return Note.newBuilder()
                .setName(ByteString.copyFrom(bytes, start, end - FIELD_BYTES - start))
                .setVersion(version(end))
                .setFromLat(doubleAt(end + FROM_LAT))
                .setFromLon(doubleAt(end + FROM_LON))
                .setDeleted(isDeletion(end))
                .setToLat(doubleAt(end + TO_LAT))
                .setToLon(doubleAt(end + TO_LON))
                .setToCell(isDeletion(end) ? 0 : longAt(end + TO_CELL))
                .build();
    }

    /** Returns where the room starts. */
    private int reserve(int more) {
        unsaved = true;
        size += more;
        if (size > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size, Math.min(2 * bytes.length, ROOM_BYTES)));
        }
        return size - more;
    }

    private long longAt(int at) {
        return (long) LONG.get(bytes, at);
    }

    private double doubleAt(int at) {
        return Double.longBitsToDouble(longAt(at));
    }

    private int lengthAt(int end) {
        return (char) CHAR.get(bytes, end + NAME_BYTES);
    }
}
