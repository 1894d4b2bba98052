package dev.meander.protocol;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of an item in a log, a checkpoint, a block and a reply. A <em>row</em> is, little-endian:
 *
 * <pre>
 * head        latitude (8 bytes), longitude (8), version (8), lengths (4), id
 * value
 * attributes  see {@link Attributes}; they reach to the end of the row, which whoever holds it knows
 * </pre>
 *
 * The lengths are the id's in the low 10 bits, and the value's in the next 21. The top bit is kept for a later use.
 *
 * <p>In a block and in a {@link RowGroup}, and nowhere else, heads are <em>packed</em>: an id that ends with a UUID has
 * that in 16 bytes ({@link Uuids}), and 512 is added to the length that it then takes. Methods read the head that starts
 * at the offset, in either form.
 */
public final class Rows {
    public static final int HEADER_BYTES = 28;

    private static final int LENGTHS_AT = 24;
    private static final int ID_BITS = 10;
    private static final int ID_MASK = (1 << ID_BITS) - 1;
    private static final int PACKED = ItemName.MAX_ID_BYTES;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Rows() {}

    public static byte[] of(ItemName name, double lat, double lon, long version, ByteString value) {
        return of(name, lat, lon, version, value, ByteString.EMPTY);
    }

    public static byte[] of(
            ItemName name, double lat, double lon, long version, ByteString value, ByteString attributes) {
        int idBytes = name.bytes().length - name.idOffset();
        byte[] row = new byte[HEADER_BYTES + idBytes + value.size() + attributes.size()];
        putHeader(row, 0, lat, lon, version, idBytes, value.size());
        System.arraycopy(name.bytes(), name.idOffset(), row, HEADER_BYTES, idBytes);
        value.copyTo(row, HEADER_BYTES + idBytes);
        attributes.copyTo(row, row.length - attributes.size());
        return row;
    }

    public static void putHeader(
            byte[] rows, int at, double lat, double lon, long version, int idBytes, int valueBytes) {
        LONG.set(rows, at, Double.doubleToRawLongBits(lat));
        LONG.set(rows, at + 8, Double.doubleToRawLongBits(lon));
        LONG.set(rows, at + 16, version);
        INT.set(rows, at + LENGTHS_AT, valueBytes << ID_BITS | idBytes);
    }

    public static void putVersion(byte[] rows, int at, long version) {
        LONG.set(rows, at + 16, version);
    }

    /** Copies a head that is not packed, packs it, and returns where the copy ends. */
    public static int packHead(byte[] rows, int at, byte[] into, int to) {
        int bytes = headBytes(rows, at);
        if (!Uuids.ends(rows, at + HEADER_BYTES, at + bytes)) {
            System.arraycopy(rows, at, into, to, bytes);
            return to + bytes;
        }
        int plain = bytes - Uuids.TEXT_BYTES;
        System.arraycopy(rows, at, into, to, plain);
        INT.set(into, to + LENGTHS_AT, lengths(rows, at) + PACKED - Uuids.SAVED_BYTES);
        Uuids.pack(rows, at + plain, into, to + plain);
        return to + plain + Uuids.PACKED_BYTES;
    }

    /** What {@link #packHead} makes of it. */
    public static int packedHeadBytes(byte[] rows, int at) {
        int bytes = headBytes(rows, at);
        return Uuids.ends(rows, at + HEADER_BYTES, at + bytes) ? bytes - Uuids.SAVED_BYTES : bytes;
    }

    /** The reverse of {@link #packHead}. */
    public static int unpackHead(byte[] rows, int at, byte[] into, int to) {
        System.arraycopy(rows, at, into, to, LENGTHS_AT);
        INT.set(into, to + LENGTHS_AT, (lengths(rows, at) & ~ID_MASK) | idBytes(rows, at));
        return copyId(rows, at, into, to + HEADER_BYTES);
    }

    /** Copies the id's text, and returns where the copy ends. */
    public static int copyId(byte[] rows, int at, byte[] into, int to) {
        int plain = storedIdBytes(rows, at) - (hasPackedUuid(rows, at) ? Uuids.PACKED_BYTES : 0);
        System.arraycopy(rows, at + HEADER_BYTES, into, to, plain);
        if (hasPackedUuid(rows, at)) {
            Uuids.unpack(rows, at + HEADER_BYTES + plain, into, to + plain);
        }
        return to + idBytes(rows, at);
    }

    /** The {@link IdHash} of the id as it is stored, which tells packed heads apart as their texts would. */
    public static long idHash(byte[] rows, int at) {
        return IdHash.of(rows, at + HEADER_BYTES, at + headBytes(rows, at));
    }

    /** The id's text. */
    public static byte[] id(byte[] rows, int at) {
        byte[] id = new byte[idBytes(rows, at)];
        copyId(rows, at, id, 0);
        return id;
    }

    public static double lat(byte[] rows, int at) {
        return Double.longBitsToDouble((long) LONG.get(rows, at));
    }

    public static double lon(byte[] rows, int at) {
        return Double.longBitsToDouble((long) LONG.get(rows, at + 8));
    }

    public static long version(byte[] rows, int at) {
        return (long) LONG.get(rows, at + 16);
    }

    /** Of the id's text. */
    public static int idBytes(byte[] rows, int at) {
        int field = lengths(rows, at) & ID_MASK;
        return field > PACKED ? field - PACKED + Uuids.SAVED_BYTES : field;
    }

    /** What the id takes in this head. */
    public static int storedIdBytes(byte[] rows, int at) {
        int field = lengths(rows, at) & ID_MASK;
        return field > PACKED ? field - PACKED : field;
    }

    public static boolean hasPackedUuid(byte[] rows, int at) {
        return (lengths(rows, at) & ID_MASK) > PACKED;
    }

    public static int headBytes(byte[] rows, int at) {
        return HEADER_BYTES + storedIdBytes(rows, at);
    }

    public static int valueBytes(byte[] rows, int at) {
        return lengths(rows, at) >>> ID_BITS;
    }

    /** Where the attributes of a row that has its array to itself start. */
    public static int attributesAt(byte[] row) {
        return headBytes(row, 0) + valueBytes(row, 0);
    }

    private static int lengths(byte[] rows, int at) {
        return (int) INT.get(rows, at + LENGTHS_AT);
    }
}
