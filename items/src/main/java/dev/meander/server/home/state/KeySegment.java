package dev.meander.server.home.state;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.storage.Changes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * {@link KeyReceipt}s of one period that follow each other, and are stored as one row at their home's first key. Its name is a 0, which
 * begins no item's, the period, and the number of its first receipt. Where segments end differs between replicas. One
 * that is stored may be <em>unloaded</em>: memory then has only its name and its size.
 */
public final class KeySegment {
    /** With the objects around it. */
    static final int OVERHEAD_BYTES = 128;

    private static final int NAME_BYTES = 1 + Integer.BYTES + Long.BYTES;

    final Key key;
    final int period;
    final long number;

    /** Its receipts end at the position. Null while it is unloaded. */
    private @Nullable ByteBuffer bytes;

    private int unloadedSize;

    /** One more than that of the segment before it. */
    long ordinal;

    KeySegment(Key key, int period, long number) {
        this(key, period, number, ByteBuffer.allocate(0));
    }

    private KeySegment(Key key, int period, long number, ByteBuffer bytes) {
        this.key = key;
        this.period = period;
        this.number = number;
        this.bytes = bytes;
    }

    /** Whether a home's row of this name is one, and so no {@link HomeRow}. */
    public static boolean isSegment(byte[] rowName) {
        return rowName[0] == 0;
    }

    /** Keeps the value's array. */
    static KeySegment ofRow(Key key, byte[] name, byte[] value) {
        ByteBuffer parts = ByteBuffer.wrap(name, 1, NAME_BYTES - 1);
        return new KeySegment(
                key, parts.getInt(), parts.getLong(), ByteBuffer.wrap(value).position(value.length));
    }

    /** Which row of its home it is. */
    record Name(Key key, long number) {}

    Name name() {
        return new Name(key, number);
    }

    boolean isLoaded() {
        return bytes != null;
    }

    ByteBuffer bytes() {
        return requireNonNull(bytes, "the receipts are not in memory");
    }

    int size() {
        return bytes == null ? unloadedSize : bytes.position();
    }

    int memoryBytes() {
        ByteBuffer held = bytes;
        return OVERHEAD_BYTES + (held == null ? 0 : held.capacity());
    }

    /** Once it is loaded and stored. */
    int wholeBytes() {
        return OVERHEAD_BYTES + size();
    }

    /** The same stored row. One without receipts needs no load. */
    KeySegment unloaded() {
        KeySegment stored = new KeySegment(key, period, number);
        stored.ordinal = ordinal;
        stored.unloadedSize = size();
        stored.bytes = size() == 0 ? stored.bytes : null;
        return stored;
    }

    /** To append so many bytes to. */
    ByteBuffer room(int more) {
        if (bytes().remaining() < more) {
            resize(2 * size() + more);
        }
        return bytes();
    }

    void forEach(IntConsumer offset) {
        for (int at = 0; at < size(); at += KeyReceipt.sizeAt(bytes(), at)) {
            offset.accept(at);
        }
    }

    /** No item of this receipt has a lower hash. */
    long leastHashAt(int at) {
        return (long) bytes().getInt(at) << Integer.SIZE;
    }

    /** The same stored row, with only the receipts that a home of this span needs. */
    KeySegment within(Span span) {
        return within(span, key);
    }

    /** Likewise, for a row that is to be stored at that key. */
    KeySegment within(Span span, Key storedAt) {
        ByteBuffer all = bytes();
        ByteBuffer kept = ByteBuffer.allocate(size());
        forEach(at -> {
            long leastHash = leastHashAt(at);
            if (KeyReceipt.isRenumbering(all, at)
                    || (Key.home(leastHash).isBefore(span.end())
                            && !Key.home(leastHash | 0xFFFFFFFFL).isBefore(span.start()))) {
                kept.put(bytes().array(), at, KeyReceipt.sizeAt(all, at));
            }
        });
        KeySegment part = new KeySegment(storedAt, period, number, kept);
        part.resize(part.size());
        return part;
    }

    /** It grows no more after that. */
    void store(Changes changes) {
        resize(size());
        changes.putRow(key, rowName(), bytes().array());
    }

    /** Likewise without a copy, which only the loop can do. */
    void lend(Changes changes) {
        changes.lendRow(key, rowName(), bytes().array(), size());
    }

    void delete(Changes changes) {
        changes.deleteRow(key, rowName());
    }

    private void resize(int capacity) {
        if (capacity != bytes().capacity()) {
            bytes = ByteBuffer.wrap(Arrays.copyOf(bytes().array(), capacity)).position(size());
        }
    }

    private byte[] rowName() {
        return ByteBuffer.allocate(NAME_BYTES)
                .put((byte) 0)
                .putInt(period)
                .putLong(number)
                .array();
    }
}
