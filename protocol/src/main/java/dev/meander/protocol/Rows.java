package dev.meander.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of an item. Its header is, little-endian: latitude (8 bytes), longitude (8), version (8), lengths (4: the
 * id's in the low 10 bits, the value's above). A stored row is the header, the id and the value. A reply has all its
 * headers, then all its ids, then all its values, as a server's memory does, so that answering is copying.
 */
public final class Rows {
    public static final int HEADER_BYTES = 28;
    public static final int LENGTHS_AT = 24;

    private static final int ID_BITS = 10;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Rows() {}

    public static void putHeader(
            byte[] rows, int at, double lat, double lon, long version, int idBytes, int valueBytes) {
        LONG.set(rows, at, Double.doubleToRawLongBits(lat));
        LONG.set(rows, at + 8, Double.doubleToRawLongBits(lon));
        LONG.set(rows, at + 16, version);
        putLengths(rows, at, idBytes, valueBytes);
    }

    public static void putLengths(byte[] rows, int at, int idBytes, int valueBytes) {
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
}
