package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Predicate;

/**
 * A cursor over one layer's {@link Rows} in a reply. They are in no particular order. A <em>row group</em> is,
 * little-endian:
 *
 * <pre>
 * sizes       the rows (4 bytes), all their heads (4), values (4) and attributes (4), the layer (1)
 * layer
 * heads       packed
 * values      if their size is 0, each value is empty, whatever its head says
 * lengths     of each row's attributes (2); absent if their size is 0
 * attributes
 * </pre>
 *
 * A server keeps heads, values and attributes apart in the same way, so a reply is a few bulk copies whichever of them it
 * leaves out.
 */
public final class RowGroup {
    public static final int SIZES_BYTES = 17;
    public static final int LENGTH_BYTES = 2;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes = {};
    private int start;
    private int rows;
    private int end;
    private boolean hasValues;
    private boolean hasAttributes;

    // Of the current row. Before the first, its parts are empty.
    private int left;
    private int headAt;
    private int headBytes;
    private int valueAt;
    private int valueBytes;
    private int nextLengthAt;
    private int attributesAt;
    private int attributeBytes;

    /** A group of these whole rows, none of which is packed. */
    public static byte[] of(String layer, List<byte[]> rows) {
        byte[] name = layer.getBytes(UTF_8);
        int heads = 0;
        int values = 0;
        int attributes = 0;
        for (byte[] row : rows) {
            heads += Rows.packedHeadBytes(row, 0);
            values += Rows.valueBytes(row, 0);
            attributes += row.length - Rows.attributesAt(row);
        }
        byte[] group = new byte[size(name.length, rows.size(), heads, values, attributes)];
        putStart(ByteBuffer.wrap(group).order(ByteOrder.LITTLE_ENDIAN), name, rows.size(), heads, values, attributes);
        int headTo = SIZES_BYTES + name.length;
        int valueTo = headTo + heads;
        int lengthTo = valueTo + values;
        int attributesTo = group.length - attributes;
        for (byte[] row : rows) {
            headTo = Rows.packHead(row, 0, group, headTo);
            System.arraycopy(row, Rows.headBytes(row, 0), group, valueTo, Rows.valueBytes(row, 0));
            valueTo += Rows.valueBytes(row, 0);
            if (attributes > 0) {
                int length = row.length - Rows.attributesAt(row);
                CHAR.set(group, lengthTo, (char) length);
                System.arraycopy(row, row.length - length, group, attributesTo, length);
                lengthTo += LENGTH_BYTES;
                attributesTo += length;
            }
        }
        return group;
    }

    /** Whether any of these groups is of one of those layers. */
    public static boolean hasAnyLayer(ByteString groups, Predicate<String> layers) {
        Backing backing = Backing.of(groups);
        RowGroup group = new RowGroup();
        for (int at = backing.from(); at < backing.to(); at = group.end()) {
            if (layers.test(group.open(backing.array(), at).layer())) {
                return true;
            }
        }
        return false;
    }

    /** The bytes of a group whose parts take so many. */
    public static int size(int layerBytes, int rows, int heads, int values, int attributes) {
        return SIZES_BYTES + layerBytes + heads + values + (attributes == 0 ? 0 : LENGTH_BYTES * rows + attributes);
    }

    /** Writes a group's sizes and layer, after which its heads go. The buffer must be little-endian. */
    public static void putStart(ByteBuffer out, byte[] layer, int rows, int heads, int values, int attributes) {
        out.putInt(rows).putInt(heads).putInt(values).putInt(attributes);
        out.put((byte) layer.length).put(layer);
    }

    /** Goes before the first row of the group that starts here. */
    public RowGroup open(byte[] groups, int at) {
        bytes = groups;
        start = at;
        rows = (int) INT.get(groups, at);
        left = rows;
        hasValues = allValueBytes() > 0;
        hasAttributes = allAttributeBytes() > 0;
        headAt = at + SIZES_BYTES + layerBytes();
        valueAt = headAt + (int) INT.get(groups, at + 4);
        nextLengthAt = valueAt + allValueBytes();
        attributesAt = nextLengthAt + (hasAttributes ? LENGTH_BYTES * rows : 0);
        end = attributesAt + allAttributeBytes();
        headBytes = 0;
        valueBytes = 0;
        attributeBytes = 0;
        return this;
    }

    /** A cursor of its own over so many of the rows that follow the current one. */
    public RowGroup ahead(int count) {
        RowGroup copy = new RowGroup();
        copy.bytes = bytes;
        copy.start = start;
        copy.rows = count;
        copy.end = end;
        copy.hasValues = hasValues;
        copy.hasAttributes = hasAttributes;
        copy.left = count;
        copy.headAt = headAt + headBytes;
        copy.valueAt = valueAt + valueBytes;
        copy.nextLengthAt = nextLengthAt;
        copy.attributesAt = attributesAt + attributeBytes;
        return copy;
    }

    /** The array that all offsets are in. */
    public byte[] bytes() {
        return bytes;
    }

    public String layer() {
        return new String(bytes, layerAt(), layerBytes(), UTF_8);
    }

    public int layerAt() {
        return start + SIZES_BYTES;
    }

    public int layerBytes() {
        return Byte.toUnsignedInt(bytes[start + 16]);
    }

    public int rows() {
        return rows;
    }

    public int allValueBytes() {
        return (int) INT.get(bytes, start + 8);
    }

    public int allAttributeBytes() {
        return (int) INT.get(bytes, start + 12);
    }

    /** Of the whole group. */
    public int size() {
        return end - start;
    }

    /** Where the next group would start. */
    public int end() {
        return end;
    }

    /** Moves on to the next row, if there is one. */
    public boolean next() {
        if (left == 0) {
            return false;
        }
        left--;
        headAt += headBytes;
        headBytes = Rows.headBytes(bytes, headAt);
        valueAt += valueBytes;
        valueBytes = hasValues ? Rows.valueBytes(bytes, headAt) : 0;
        if (hasAttributes) {
            attributesAt += attributeBytes;
            attributeBytes = (char) CHAR.get(bytes, nextLengthAt);
            nextLengthAt += LENGTH_BYTES;
        }
        return true;
    }

    /** For the methods of {@link Rows}, but not its {@code valueBytes}. */
    public int headAt() {
        return headAt;
    }

    public double lat() {
        return Rows.lat(bytes, headAt);
    }

    public double lon() {
        return Rows.lon(bytes, headAt);
    }

    public long version() {
        return Rows.version(bytes, headAt);
    }

    /** Of the id's text. */
    public int idBytes() {
        return Rows.idBytes(bytes, headAt);
    }

    /** Copies the id's text, and returns where the copy ends. */
    public int copyId(byte[] into, int to) {
        return Rows.copyId(bytes, headAt, into, to);
    }

    public int valueAt() {
        return valueAt;
    }

    public int valueBytes() {
        return valueBytes;
    }

    public int attributesAt() {
        return attributesAt;
    }

    public int attributeBytes() {
        return attributeBytes;
    }

    /** A copy of the whole row, not packed. */
    public byte[] row() {
        byte[] row = new byte[Rows.HEADER_BYTES + idBytes() + valueBytes + attributeBytes];
        Rows.putHeader(row, 0, lat(), lon(), version(), idBytes(), valueBytes);
        System.arraycopy(bytes, valueAt, row, copyId(row, Rows.HEADER_BYTES), valueBytes);
        System.arraycopy(bytes, attributesAt, row, row.length - attributeBytes, attributeBytes);
        return row;
    }
}
