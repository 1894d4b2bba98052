package dev.meander.gateway.common;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tools.jackson.core.io.NumberOutput;

/** A growing array to encode text into. Filling it and copying it once beats writing a network buffer byte by byte. */
public final class Bytes {
    private static final int MAX_LONG_BYTES = 20;
    private static final int KEPT_BYTES = 1 << 20;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /** Text of up to 16 bytes, which two stores write in a fraction of a copy's time. */
    public record Label(long first, long second, int length) {
        public static Label of(String text) {
            byte[] bytes = text.getBytes(UTF_8);
            checkArgument(bytes.length <= 2 * Long.BYTES, "too long for a label: %s", text);
            byte[] words = Arrays.copyOf(bytes, 2 * Long.BYTES);
            return new Label((long) WORD.get(words, 0), (long) WORD.get(words, Long.BYTES), bytes.length);
        }
    }

    private byte[] array;
    private int size;

    public Bytes() {
        this(1024);
    }

    public Bytes(int capacity) {
        array = new byte[capacity];
    }

    public int size() {
        return size;
    }

    /** Sets the size, to drop the end or to take in what was written into {@link #room}. */
    public void setSize(int size) {
        this.size = size;
    }

    /** The array, with space for this many bytes past its size. */
    public byte[] room(int bytes) {
        if (array.length - size < bytes) {
            array = Arrays.copyOf(array, Math.max(size + bytes, 2 * array.length));
        }
        return array;
    }

    public Bytes add(Label label) {
        byte[] to = room(2 * Long.BYTES);
        int at = size;
        size = at + label.length;
        WORD.set(to, at, label.first);
        WORD.set(to, at + Long.BYTES, label.second);
        return this;
    }

    public Bytes add(char ascii) {
        room(1)[size++] = (byte) ascii;
        return this;
    }

    public Bytes add(String text) {
        return add(text.getBytes(UTF_8));
    }

    public Bytes add(byte[] bytes) {
        return add(bytes, 0, bytes.length);
    }

    public Bytes add(byte[] bytes, int from, int length) {
        byte[] to = room(length + 2 * Long.BYTES);
        if (length <= 2 * Long.BYTES && from + 2 * Long.BYTES <= bytes.length) {
            WORD.set(to, size, (long) WORD.get(bytes, from));
            WORD.set(to, size + Long.BYTES, (long) WORD.get(bytes, from + Long.BYTES));
        } else {
            System.arraycopy(bytes, from, to, size, length);
        }
        size += length;
        return this;
    }

    public Bytes addLong(long number) {
        size = NumberOutput.outputLong(number, room(MAX_LONG_BYTES), size);
        return this;
    }

    /** The shortest text that reads back as the same double. */
    public Bytes addDouble(double number) {
        size = Doubles.write(number, room(Doubles.MAX_BYTES), size);
        return this;
    }

    /** Moves the content into a pooled buffer. */
    public ByteBuf take(ByteBufAllocator allocator) {
        ByteBuf buffer = allocator.ioBuffer(size).writeBytes(array, 0, size);
        size = 0;
        if (array.length > KEPT_BYTES) {
            array = new byte[KEPT_BYTES];
        }
        return buffer;
    }

    public byte[] take() {
        byte[] content = Arrays.copyOf(array, size);
        size = 0;
        return content;
    }
}
