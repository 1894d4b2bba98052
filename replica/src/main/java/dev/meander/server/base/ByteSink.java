package dev.meander.server.base;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing array that is filled again and again, with numbers as {@code CodedInputStream} reads them. Protocol Buffers' own writers cannot be reused. */
public final class ByteSink {
    private static final int MAX_VARINT_BYTES = 10;
    private static final int MAX_KEPT_BYTES = 64 << 10;

    /** A larger array is kept only while it is needed, as in an import: growing it anew each time took a tenth of the loop. */
    private static final int MAX_NEEDED_BYTES = 4 << 20;

    private static final int TAKES_UNTIL_UNNEEDED = 32;
    private static final byte[] EMPTY = {};
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    private byte[] bytes = EMPTY;
    private int size;
    private int smallTakes;

    public int size() {
        return size;
    }

    public void putVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        byte[] into = bytes;
        int at = size;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            into[at++] = (byte) (rest | 0x80);
        }
        into[at] = (byte) rest;
        size = at + 1;
    }

    public void putFixed(long value) {
        reserve(Long.BYTES);
        LONG.set(bytes, size, value);
        size += Long.BYTES;
    }

    /** With its length in front. */
    public void putBytes(ByteString value) {
        putVarint(value.size());
        putRaw(value);
    }

    public void putRaw(ByteString value) {
        reserve(value.size());
        value.copyTo(ByteBuffer.wrap(bytes, size, value.size()));
        size += value.size();
    }

    /** Leaves it empty. */
    public byte[] take() {
        byte[] taken = Arrays.copyOf(bytes, size);
        smallTakes = size > MAX_KEPT_BYTES / 2 ? 0 : Math.min(smallTakes + 1, TAKES_UNTIL_UNNEEDED);
        bytes = bytes.length > (smallTakes < TAKES_UNTIL_UNNEEDED ? MAX_NEEDED_BYTES : MAX_KEPT_BYTES) ? EMPTY : bytes;
        size = 0;
        return taken;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more + 256, 2 * bytes.length));
        }
    }
}
