package dev.meander.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of an item in a server's memory and in a reply, so that answering is copying. Little-endian: latitude
 * (8 bytes), longitude (8), version (8), lengths (4: the id's in the low 10 bits, the value's above), id, value.
 */
public final class Rows {
    public static final int HEADER_BYTES = 28;

    private static final int ID_BITS = 10;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Rows() {}

    public static void putHeader(
            byte[] rows, int at, double lat, double lon, long version, int idBytes, int valueBytes) {
        LONG.set(rows, at, Double.doubleToRawLongBits(lat));
        LONG.set(rows, at + 8, Double.doubleToRawLongBits(lon));
        LONG.set(rows, at + 16, version);
        INT.set(rows, at + 24, valueBytes << ID_BITS | idBytes);
    }

    /** Returns the size of the copy. */
    public static int copyWithoutValue(byte[] rows, int at, byte[] into, int to) {
        int idBytes = idBytes(rows, at);
        int last = HEADER_BYTES + idBytes - Long.BYTES;
        // Word by word, since a call of arraycopy costs more than these few bytes do. The last word may overlap.
        for (int i = 0; i < last; i += Long.BYTES) {
            LONG.set(into, to + i, (long) LONG.get(rows, at + i));
        }
        LONG.set(into, to + last, (long) LONG.get(rows, at + last));
        INT.set(into, to + 24, idBytes);
        return HEADER_BYTES + idBytes;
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
        return (int) INT.get(rows, at + 24) & ((1 << ID_BITS) - 1);
    }

    public static int valueBytes(byte[] rows, int at) {
        return (int) INT.get(rows, at + 24) >>> ID_BITS;
    }

    public static int size(byte[] rows, int at) {
        return HEADER_BYTES + idBytes(rows, at) + valueBytes(rows, at);
    }
}
