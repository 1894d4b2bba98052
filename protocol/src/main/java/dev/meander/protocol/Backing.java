package dev.meander.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Where a {@link ByteString} lies in its array, which must not be changed. One that has no single array is copied. */
public final class Backing extends ByteOutput {
    private static final byte[] NONE = {};

    private byte[] array = NONE;
    private int from;
    private int to;

    private Backing() {}

    public static Backing of(ByteString bytes) {
        Backing backing = new Backing();
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, backing);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (backing.to - backing.from != bytes.size()) {
            backing.writeLazy(bytes.toByteArray(), 0, bytes.size());
        }
        return backing;
    }

    public byte[] array() {
        return array;
    }

    public int from() {
        return from;
    }

    public int to() {
        return to;
    }

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
        array = value;
        from = offset;
        to = offset + length;
    }

    @Override
    public void writeLazy(ByteBuffer value) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] value, int offset, int length) {}

    @Override
    public void write(ByteBuffer value) {}
}
