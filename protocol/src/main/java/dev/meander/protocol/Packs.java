package dev.meander.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of neighbouring items in a reply, and in a server's memory, so that answering is copying. A <em>pack</em>
 * is, little-endian:
 *
 * <pre>
 * sizes     8 bytes: the rows (1), all their tails (2), all their values (4), whether it has attributes (1)
 * packing   the bases of latitude (8), longitude (8), version (8) and id length (2); the prefix's length (2);
 *           where each of those four fields ends in a header (1 each); the prefix, with which every id begins
 * headers   for each row, what its four fields add to their bases, in 0 to 8 bytes each
 * tails     for each row, the rest of its id
 * lengths   for each row, that of its value (4); absent if all values are empty
 * values
 * ends      for each row, where its attributes end (2); absent, like the attributes, if there are none
 * attributes
 * </pre>
 *
 * A position's field is the bits of its double, so nothing is rounded. {@link Packer} chooses a packing.
 */
public final class Packs {
    public static final int MAX_ROWS = 64;
    public static final int SIZES_BYTES = 8;
    /** Of a packing without its prefix. */
    public static final int PACKING_BYTES = 32;

    public static final int MAX_HEADER_BYTES = 26;
    public static final int LENGTH_BYTES = 4;
    public static final int END_BYTES = 2;
    public static final int SPILL_BYTES = 2 * Long.BYTES;

    // The fields, of which the first three are in the order of a stored row.
    private static final int LAT = 0;
    private static final int LON = 1;
    private static final int VERSION = 2;
    static final int ID_LENGTH = 3;
    static final int FIELDS = 4;

    private static final int PREFIX_LENGTH_AT = 26;
    private static final int ENDS_AT = 28;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    /** Reads one field of the headers of one packing. */
    public record Field(long base, int end, int width) {
        public long of(byte[] bytes, int header) {
            // The word that ends with the field, since a packing always lies before it and nothing need lie after.
            long word = (long) LONG.get(bytes, header + end - Long.BYTES);
            // In two halves, because a shift by 64 would shift nothing.
            int half = 32 - 4 * width;
            return base + (word >>> half >>> half);
        }

        public double degrees(byte[] bytes, int header) {
            return Double.longBitsToDouble(of(bytes, header));
        }
    }

    private Packs() {}

    public static void putSizes(byte[] bytes, int pack, int rows, int tailBytes, int valueBytes) {
        LONG.set(bytes, pack, ((long) valueBytes << 24) | ((long) tailBytes << 8) | rows);
    }

    public static int rows(byte[] bytes, int pack) {
        return Byte.toUnsignedInt(bytes[pack]);
    }

    public static int tailBytes(byte[] bytes, int pack) {
        return Short.toUnsignedInt((short) SHORT.get(bytes, pack + 1));
    }

    public static int valueBytes(byte[] bytes, int pack) {
        return (int) INT.get(bytes, pack + 3);
    }

    /** After {@link #putSizes}. */
    public static void markAttributes(byte[] bytes, int pack) {
        bytes[pack + SIZES_BYTES - 1] = 1;
    }

    public static boolean hasAttributes(byte[] bytes, int pack) {
        return bytes[pack + SIZES_BYTES - 1] != 0;
    }

    public static void putAttributeEnd(byte[] bytes, int ends, int row, int end) {
        SHORT.set(bytes, ends + END_BYTES * row, (short) end);
    }

    /** The bytes that the {@link Attributes} of the rows before this one take. */
    public static int attributeOffset(byte[] bytes, int ends, int row) {
        return row == 0 ? 0 : Short.toUnsignedInt((short) SHORT.get(bytes, ends + END_BYTES * (row - 1)));
    }

    public static void putLength(byte[] bytes, int at, int valueBytes) {
        INT.set(bytes, at, valueBytes);
    }

    public static int length(byte[] bytes, int at) {
        return (int) INT.get(bytes, at);
    }

    public static int prefixBytes(byte[] bytes, int packing) {
        return (short) SHORT.get(bytes, packing + PREFIX_LENGTH_AT);
    }

    public static int headerBytes(byte[] bytes, int packing) {
        return end(bytes, packing, FIELDS - 1);
    }

    public static Field lats(byte[] bytes, int packing) {
        return field(bytes, packing, LAT);
    }

    public static Field lons(byte[] bytes, int packing) {
        return field(bytes, packing, LON);
    }

    public static Field versions(byte[] bytes, int packing) {
        return field(bytes, packing, VERSION);
    }

    /** Of prefix and tail together. */
    public static Field idLengths(byte[] bytes, int packing) {
        return field(bytes, packing, ID_LENGTH);
    }

    /** Copies a packing without its prefix, for a pack whose tails are whole ids. */
    public static void copyWithoutPrefix(byte[] bytes, int packing, byte[] into, int at) {
        System.arraycopy(bytes, packing, into, at, PACKING_BYTES);
        SHORT.set(into, at + PREFIX_LENGTH_AT, (short) 0);
    }

    /**
     * Copies the whole ids of so many rows, from the one with this header and tail on. Returns where they end, and may
     * write {@link #SPILL_BYTES} past that.
     */
    public static int copyIds(byte[] bytes, int packing, int header, int tail, int rows, byte[] into, int start) {
        Field lengths = idLengths(bytes, packing);
        int prefixBytes = prefixBytes(bytes, packing);
        int headerBytes = headerBytes(bytes, packing);
        if (lengths.width == 0 && prefixBytes <= Long.BYTES && lengths.base <= prefixBytes + Long.BYTES) {
            return copyShortIds(bytes, packing, (int) lengths.base - prefixBytes, tail, rows, into, start);
        }
        int tailAt = tail;
        int at = start;
        for (int row = 0; row < rows; row++) {
            int tailBytes = (int) lengths.of(bytes, header + headerBytes * row) - prefixBytes;
            copyShort(bytes, packing + PACKING_BYTES, into, at, prefixBytes);
            copyShort(bytes, tailAt, into, at + prefixBytes, tailBytes);
            tailAt += tailBytes;
            at += prefixBytes + tailBytes;
        }
        return at;
    }

    /** For ids of one length, whose prefix and tail each fit a word. */
    private static int copyShortIds(
            byte[] bytes, int packing, int tailBytes, int tail, int rows, byte[] into, int start) {
        int prefixBytes = prefixBytes(bytes, packing);
        long prefix = new Field(0, prefixBytes, prefixBytes).of(bytes, packing + PACKING_BYTES);
        Field tails = new Field(0, tailBytes, tailBytes);
        int at = start;
        for (int row = 0; row < rows; row++, at += prefixBytes + tailBytes) {
            LONG.set(into, at, prefix);
            LONG.set(into, at + prefixBytes, tails.of(bytes, tail + tailBytes * row));
        }
        return at;
    }

    /** Whether the packing can express a stored row; see {@link Rows}. */
    public static boolean suits(byte[] bytes, int packing, byte[] row) {
        for (int field = 0; field < FIELDS; field++) {
            int half = 4 * width(bytes, packing, field);
            if ((stored(row, 0, field) - base(bytes, packing, field)) >>> half >>> half != 0) {
                return false;
            }
        }
        int prefix = prefixBytes(bytes, packing);
        return prefix <= Rows.idBytes(row, 0)
                && shared(bytes, packing + PACKING_BYTES, row, Rows.HEADER_BYTES, prefix) == prefix;
    }

    /** Writes the header of the stored row at {@code at}, which the packing must suit. */
    public static void putHeader(byte[] bytes, int packing, int header, byte[] rows, int at) {
        // Each word spills over what comes before its field, which is written next.
        long before = (long) LONG.get(bytes, header - Long.BYTES);
        long lat = excess(bytes, packing, rows, at, LAT);
        long lon = excess(bytes, packing, rows, at, LON);
        long version = excess(bytes, packing, rows, at, VERSION);
        long idLength = excess(bytes, packing, rows, at, ID_LENGTH);
        int ends = (int) INT.get(bytes, packing + ENDS_AT);
        LONG.set(bytes, header + (ends >>> 24) - Long.BYTES, idLength);
        LONG.set(bytes, header + (byte) (ends >>> 16) - Long.BYTES, version);
        LONG.set(bytes, header + (byte) (ends >>> 8) - Long.BYTES, lon);
        LONG.set(bytes, header + (byte) ends - Long.BYTES, lat);
        LONG.set(bytes, header - Long.BYTES, before);
    }

    static void putField(byte[] bytes, int packing, int field, long base, int end) {
        if (field == ID_LENGTH) {
            SHORT.set(bytes, packing + Long.BYTES * field, (short) base);
        } else {
            LONG.set(bytes, packing + Long.BYTES * field, base);
        }
        bytes[packing + ENDS_AT + field] = (byte) end;
    }

    static void putPrefix(byte[] bytes, int packing, byte[] from, int at, int length) {
        SHORT.set(bytes, packing + PREFIX_LENGTH_AT, (short) length);
        System.arraycopy(from, at, bytes, packing + PACKING_BYTES, length);
    }

    static long stored(byte[] rows, int at, int field) {
        return field == ID_LENGTH ? Rows.idBytes(rows, at) : (long) LONG.get(rows, at + Long.BYTES * field);
    }

    /** How many of the first bytes are the same in both. */
    static int shared(byte[] one, int oneAt, byte[] other, int otherAt, int most) {
        int same = 0;
        while (same < most && one[oneAt + same] == other[otherAt + same]) {
            same++;
        }
        return same;
    }

    /** Most parts of ids are short, and two words cost a fraction of a call. */
    private static void copyShort(byte[] bytes, int from, byte[] into, int at, int length) {
        if (length <= SPILL_BYTES && from <= bytes.length - SPILL_BYTES) {
            LONG.set(into, at, (long) LONG.get(bytes, from));
            LONG.set(into, at + Long.BYTES, (long) LONG.get(bytes, from + Long.BYTES));
        } else {
            System.arraycopy(bytes, from, into, at, length);
        }
    }

    private static Field field(byte[] bytes, int packing, int field) {
        return new Field(base(bytes, packing, field), end(bytes, packing, field), width(bytes, packing, field));
    }

    /** In the highest bytes of a word. */
    private static long excess(byte[] bytes, int packing, byte[] rows, int at, int field) {
        return (stored(rows, at, field) - base(bytes, packing, field))
                << (Long.SIZE - 8 * width(bytes, packing, field));
    }

    private static long base(byte[] bytes, int packing, int field) {
        int at = packing + Long.BYTES * field;
        return field == ID_LENGTH ? (short) SHORT.get(bytes, at) : (long) LONG.get(bytes, at);
    }

    private static int end(byte[] bytes, int packing, int field) {
        return bytes[packing + ENDS_AT + field];
    }

    private static int width(byte[] bytes, int packing, int field) {
        return end(bytes, packing, field) - (field == 0 ? 0 : end(bytes, packing, field - 1));
    }
}
