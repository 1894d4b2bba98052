package dev.meander.protocol;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of a stored item: a header, the id, the value and any {@link Attributes}, which reach to the end of the array. The header is, little-endian: latitude (8 bytes),
 * longitude (8), version (8), lengths (4: the id's in the low 10 bits, the value's above).
 */
public final class Rows {
    public static final int HEADER_BYTES = 28;

    private static final int LENGTHS_AT = 24;
    private static final int ID_BITS = 10;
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

    public static double lat(byte[] rows, int at) {
        return Double.longBitsToDouble((long) LONG.get(rows, at));
    }

    public static double lon(byte[] rows, int at) {
        return Double.longBitsToDouble((long) LONG.get(rows, at + 8));
    }

    public static long version(byte[] rows, int at) {
        return (long) LONG.get(rows, at + 16);
    }

    public static int idBytes(byte[] rows, int at) {
        return (int) INT.get(rows, at + LENGTHS_AT) & ((1 << ID_BITS) - 1);
    }

    public static int valueBytes(byte[] rows, int at) {
        return (int) INT.get(rows, at + LENGTHS_AT) >>> ID_BITS;
    }

    /** Where the attributes of a row that has its array to itself start. */
    public static int attributesAt(byte[] row) {
        return HEADER_BYTES + idBytes(row, 0) + valueBytes(row, 0);
    }
}
