package dev.meander.server.home;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A few dozen home rows packed in one array. Each is its key's cell (8 bytes), two lengths (2 and 4), name and value. */
final class HomePage {
    private static final int HEADER_BYTES = 14;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    /** It holds the keys that agree in all but this many low bits. */
    int shift;

    int used;
    boolean hasReceipts;

    @SuppressWarnings("UnusedVariable") // keeps the reads in prefetch from being optimised away
    private byte sink;

    private byte[] data = new byte[0];

    HomePage(int shift) {
        this.shift = shift;
    }

    int capacity() {
        return data.length;
    }

    long key(int at) {
        return (long) LONG.get(data, at);
    }

    int next(int at) {
        return at + HEADER_BYTES + nameBytes(at) + valueBytes(at);
    }

    byte[] name(int at) {
        return Arrays.copyOfRange(data, at + HEADER_BYTES, at + HEADER_BYTES + nameBytes(at));
    }

    ByteBuffer value(int at) {
        return ByteBuffer.wrap(data, at + HEADER_BYTES + nameBytes(at), valueBytes(at));
    }

    int nameBytes(int at) {
        return (char) CHAR.get(data, at + 8);
    }

    int valueBytes(int at) {
        return (int) INT.get(data, at + 10);
    }

    /** Hopping from row to row would wait for each cache line in turn; this fetches them all at once. */
    void prefetch() {
        byte touched = 0;
        for (int at = 0; at < used; at += 64) {
            touched ^= data[at];
        }
        sink = touched;
    }

    /** Where the row is, or -1. */
    int find(long key, byte[] name) {
        prefetch();
        for (int at = 0; at < used; at = next(at)) {
            if (key(at) == key
                    && Arrays.equals(
                            data, at + HEADER_BYTES, at + HEADER_BYTES + nameBytes(at), name, 0, name.length)) {
                return at;
            }
        }
        return -1;
    }

    void remove(int at) {
        int next = next(at);
        System.arraycopy(data, next, data, at, used - next);
        used -= next - at;
    }

    void add(long key, byte[] name, byte[] value) {
        int at = reserve(HEADER_BYTES + name.length + value.length);
        LONG.set(data, at, key);
        CHAR.set(data, at + 8, (char) name.length);
        INT.set(data, at + 10, value.length);
        System.arraycopy(name, 0, data, at + HEADER_BYTES, name.length);
        System.arraycopy(value, 0, data, at + HEADER_BYTES + name.length, value.length);
        hasReceipts |= value.length > HomeRow.FIXED_BYTES;
    }

    /** Moves the rows from this key on into a new page of the same shift. */
    HomePage splitOff(long from) {
        HomePage right = new HomePage(shift);
        right.data = new byte[used];
        right.hasReceipts = hasReceipts;
        int kept = 0;
        for (int at = 0, next; at < used; at = next) {
            next = next(at);
            if (key(at) >= from) {
                System.arraycopy(data, at, right.data, right.reserve(next - at), next - at);
            } else {
                System.arraycopy(data, at, data, kept, next - at);
                kept += next - at;
            }
        }
        used = kept;
        // Pages with receipts are being written to. They keep their room until the sweep trims them.
        if (!hasReceipts) {
            trim();
            right.trim();
        }
        return right;
    }

    void trim() {
        if (data.length > roomy(used) + 64) {
            data = Arrays.copyOf(data, roomy(used));
        }
    }

    private int reserve(int bytes) {
        if (used + bytes > data.length) {
            data = Arrays.copyOf(data, roomy(used + bytes));
        }
        used += bytes;
        return used - bytes;
    }

    private static int roomy(int bytes) {
        return bytes + bytes / 8 + 64;
    }
}
