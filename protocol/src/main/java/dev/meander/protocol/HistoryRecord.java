package dev.meander.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * One record of the ground's history, read in place. Records lie back to back, on the disk as in a reply.
 *
 * <p>A record is, little-endian: its length (4 bytes), time (8), version (8), key (16), two numbers that depend on its
 * kind (16), its kind (1), the length of the layer (1), the layer, and for an item a {@link Rows row}. From cluster version 5 on a
 * change has its {@link #wallMicros wall time}: as the second of those numbers, or at the end of a drop. From version 6 on, the
 * {@link #shownVersion kept version} of a mirror's drop comes just before that.
 */
public final class HistoryRecord {
    /** Stored by ordinal. */
    public enum Kind {
        /** The item has a new version. Has the new row, and the {@link #origin}. */
        PUT,
        /** A put has replaced the row at this key, with one here or elsewhere. Has the old row, and the destination. */
        DEPART,
        /** Has the old row. */
        DELETE,
        /** Has the old row. */
        EXPIRE,
        /** The layer's items in a span are gone, up to the version. A byte in the place of a row says that there were none. */
        DROP,
        /** The history of a span and of some layers does not lead from before this time to after it. */
        BREAK,

        /** A drop has taken this row. It comes before the {@link #DROP}, and only watches read it. */
        ERASE
    }

    /** The order of the feed. Two changes of one item never have the same time. */
    public static final Comparator<HistoryRecord> ORDER =
            (a, b) -> a.time != b.time ? Long.compare(a.time, b.time) : Long.compare(a.hash(), b.hash());

    public static final long ALL_LAYERS = -1;
    public static final long NO_ORIGIN = -1;

    /** Below the bits of any longitude, which a deletion used to have there. */
    private static final long MAX_WALL_MICROS = 1L << 58;

    private static final int TIME_AT = 4;
    private static final int VERSION_AT = 12;
    private static final int KEY_AT = 20;
    private static final int DETAILS_AT = 36;
    private static final int KIND_AT = 52;
    private static final int LAYER_AT = 53;
    private static final Kind[] KINDS = Kind.values();
    private static final byte[] NO_LAYER = {0};
    private static final byte[] NO_ROW = {};
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);

    private final byte[] bytes;
    private final int at;
    private final long time;

    public HistoryRecord(byte[] bytes, int at) {
        this.bytes = bytes;
        this.at = at;
        this.time = number(TIME_AT);
    }

    /** {@code origin} is the cell that the item was in, or {@link #NO_ORIGIN} if it is new. */
    public static HistoryRecord put(long time, long cell, ItemName name, byte[] row, long origin, long wallMicros) {
        return of(Kind.PUT, time, Rows.version(row, 0), name.groundKey(cell), origin, wallMicros, name.bytes(), row);
    }

    /** For the row that the step takes from this cell. Its value is left out. */
    public static HistoryRecord removal(
            long time, long cell, ItemName name, byte[] row, ChangeRecord step, long wallMicros) {
        return of(
                !step.isDeletion() ? Kind.DEPART : step.isExpiry() ? Kind.EXPIRE : Kind.DELETE,
                time,
                step.version(),
                name.groundKey(cell),
                step.isDeletion() ? KeptVersions.of(step.attributes()) : Double.doubleToRawLongBits(step.lat()),
                step.isDeletion() ? wallMicros : Double.doubleToRawLongBits(step.lon()),
                name.bytes(),
                withoutValue(row));
    }

    public static HistoryRecord erasure(
            long time, long cell, ItemName name, byte[] row, long cut, long kept, long wallMicros) {
        return of(Kind.ERASE, time, cut, name.groundKey(cell), kept, wallMicros, name.bytes(), withoutValue(row));
    }

    public static HistoryRecord drop(
            long time, Span span, String layer, long cut, long kept, boolean foundItems, long wallMicros) {
        Key end = span.end();
        byte[] rest =
                new byte[(foundItems ? 0 : 1) + (wallMicros == 0 ? 0 : Long.BYTES) + (kept == 0 ? 0 : Long.BYTES)];
        if (wallMicros != 0) {
            LONG.set(rest, rest.length - Long.BYTES, wallMicros);
        }
        if (kept != 0) {
            LONG.set(rest, rest.length - 2 * Long.BYTES, kept);
        }
        return of(Kind.DROP, time, cut, span.start(), end.cell(), end.hash(), LayerNames.prefix(layer), rest);
    }

    /** One without a kept version. */
    public static HistoryRecord drop(
            long time, Span span, String layer, long cut, boolean foundItems, long wallMicros) {
        return drop(time, span, layer, cut, 0, foundItems, wallMicros);
    }

    public static HistoryRecord breakOf(long time, Span span, long layerBits) {
        Key end = span.end();
        return of(Kind.BREAK, time, layerBits, span.start(), end.cell(), end.hash(), NO_LAYER, NO_ROW);
    }

    /** The records that fill the array. */
    public static List<HistoryRecord> listOf(byte[] bytes) {
        return listOf(bytes, 0);
    }

    /** Likewise, from this offset on. */
    public static List<HistoryRecord> listOf(byte[] bytes, int from) {
        List<HistoryRecord> records = new ArrayList<>();
        for (int at = from; at < bytes.length; at += (int) INT.get(bytes, at)) {
            records.add(new HistoryRecord(bytes, at));
        }
        return records;
    }

    /** One of 64 bits, which layers may share. It is stored, so it must never change. The bytes start as a name does. */
    public static long layerBit(byte[] name, int at) {
        int hash = 0;
        for (int i = at + (name[at] & 0xFF); i > at; i--) {
            hash = (hash + name[i]) * 0x9E3779B1;
        }
        return 1L << (hash >>> 26);
    }

    /** No layers means all. */
    public static long layerBits(List<String> layers) {
        long bits = layers.isEmpty() ? ALL_LAYERS : 0;
        for (String layer : layers) {
            bits |= layerBit(LayerNames.prefix(layer), 0);
        }
        return bits;
    }

    public long layerBits() {
        return kind() == Kind.BREAK ? number(VERSION_AT) : layerBit(bytes, at + LAYER_AT);
    }

    public int length() {
        return (int) INT.get(bytes, at);
    }

    public void copyTo(byte[] target, int offset) {
        System.arraycopy(bytes, at, target, offset, length());
    }

    public Kind kind() {
        return KINDS[bytes[at + KIND_AT]];
    }

    /** Otherwise it is of a {@link #span}. */
    public boolean isOfItem() {
        return kind() != Kind.DROP && kind() != Kind.BREAK;
    }

    public long time() {
        return time;
    }

    /** Of the change. An old row has its own. */
    public long version() {
        return number(VERSION_AT);
    }

    /** The change's {@linkplain KeptVersions kept version}, if it has one, and otherwise its own. */
    public long shownVersion() {
        if (kind() == Kind.PUT) {
            int row = rowAt();
            int attributes = row + Rows.headBytes(bytes, row) + Rows.valueBytes(bytes, row);
            return KeptVersions.shown(bytes, attributes, at + length(), version());
        }
        if ((kind() == Kind.DELETE || kind() == Kind.ERASE) && number(DETAILS_AT) != 0) {
            return number(DETAILS_AT);
        }
        if (kind() == Kind.DROP && at + length() - rowAt() >= 2 * Long.BYTES) {
            return number(length() - 2 * Long.BYTES);
        }
        return version();
    }

    public Key key() {
        return new Key(number(KEY_AT), hash());
    }

    /** Of an item: that of its name. */
    public long hash() {
        return number(KEY_AT + Long.BYTES);
    }

    public Span span() {
        return new Span(key(), new Key(number(DETAILS_AT), number(DETAILS_AT + Long.BYTES)));
    }

    /** Of a drop: whether its span had any. */
    public boolean foundItems() {
        return (at + length() - rowAt()) % Long.BYTES == 0;
    }

    /**
     * When the change was logged, by the wall clock of its range's leader, in microseconds since 1970. Without one, as before cluster
     * version 5, it is the version, which began as such a reading.
     */
    public long wallMicros() {
        long wall = switch (kind()) {
            case PUT, DELETE, EXPIRE, ERASE -> number(DETAILS_AT + Long.BYTES);
            case DROP -> at + length() - rowAt() < Long.BYTES ? 0 : number(length() - Long.BYTES);
            case DEPART, BREAK -> 0;
        };
        return wall > 0 && wall < MAX_WALL_MICROS ? wall : version();
    }

    /** A drop loses its wall time, and any other record stays as it is. */
    public HistoryRecord withoutDropTime() {
        return kind() == Kind.DROP ? drop(time, span(), layer(), version(), foundItems(), 0) : this;
    }

    /** Of a put: the cell that has its {@link Kind#DEPART}, or {@link #NO_ORIGIN}. */
    public long origin() {
        return number(DETAILS_AT);
    }

    /** Of a departure. */
    public Position destination() {
        return new Position(
                Double.longBitsToDouble(number(DETAILS_AT)), Double.longBitsToDouble(number(DETAILS_AT + Long.BYTES)));
    }

    /** The layer is given by its {@link LayerNames#prefix}. */
    public boolean isOfLayer(byte[] prefix) {
        return Arrays.equals(bytes, at + LAYER_AT, rowAt(), prefix, 0, prefix.length);
    }

    public String layer() {
        return new String(bytes, at + LAYER_AT + 1, bytes[at + LAYER_AT] & 0xFF, UTF_8);
    }

    public ItemName name() {
        int row = rowAt();
        int idBytes = Rows.idBytes(bytes, row);
        byte[] name = Arrays.copyOfRange(bytes, at + LAYER_AT, row + idBytes);
        System.arraycopy(bytes, row + Rows.HEADER_BYTES, name, name.length - idBytes, idBytes);
        return new ItemName(name);
    }

    public byte[] row() {
        return Arrays.copyOfRange(bytes, rowAt(), at + length());
    }

    private int rowAt() {
        return at + LAYER_AT + 1 + (bytes[at + LAYER_AT] & 0xFF);
    }

    private long number(int offset) {
        return (long) LONG.get(bytes, at + offset);
    }

    private static HistoryRecord of(
            Kind kind, long time, long version, Key key, long first, long second, byte[] name, byte[] row) {
        int layerBytes = 1 + (name[0] & 0xFF);
        byte[] bytes = new byte[LAYER_AT + layerBytes + row.length];
        ByteBuffer.wrap(bytes)
                .order(LITTLE_ENDIAN)
                .putInt(bytes.length)
                .putLong(time)
                .putLong(version)
                .putLong(key.cell())
                .putLong(key.hash())
                .putLong(first)
                .putLong(second)
                .put((byte) Arrays.binarySearch(KINDS, kind))
                .put(name, 0, layerBytes)
                .put(row);
        return new HistoryRecord(bytes, 0);
    }

    private static byte[] withoutValue(byte[] row) {
        int idBytes = Rows.idBytes(row, 0);
        int attributes = Rows.attributesAt(row);
        byte[] rest = Arrays.copyOf(row, row.length - Rows.valueBytes(row, 0));
        Rows.putHeader(rest, 0, Rows.lat(row, 0), Rows.lon(row, 0), Rows.version(row, 0), idBytes, 0);
        System.arraycopy(row, attributes, rest, Rows.HEADER_BYTES + idBytes, row.length - attributes);
        return rest;
    }
}
