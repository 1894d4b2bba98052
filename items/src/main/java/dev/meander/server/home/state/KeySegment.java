package dev.meander.server.home.state;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.storage.Changes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * {@link KeyReceipt}s of one period that follow each other, and are stored as one row at their home's first key. Its name is a 0, which
 * begins no item's, the period, and the number of its first receipt. Where segments end differs between replicas.
 */
public final class KeySegment {
    /** With the objects around it. */
    private static final int OVERHEAD_BYTES = 128;

    private static final int NAME_BYTES = 1 + Integer.BYTES + Long.BYTES;

    final Key key;
    final int period;
    final long number;

    /** Its receipts end at the position. */
    private ByteBuffer bytes;

    /** Where it begins, among all segments of its home laid end to end. */
    long address;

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

    static KeySegment ofRow(Key key, byte[] name, ByteBuffer value) {
        ByteBuffer parts = ByteBuffer.wrap(name, 1, NAME_BYTES - 1);
        return new KeySegment(
                key,
                parts.getInt(),
                parts.getLong(),
                ByteBuffer.allocate(value.remaining()).put(value));
    }

    ByteBuffer bytes() {
        return bytes;
    }

    int size() {
        return bytes.position();
    }

    int memoryBytes() {
        return OVERHEAD_BYTES + bytes.capacity();
    }

    /** To append so many bytes to. */
    ByteBuffer room(int more) {
        if (bytes.remaining() < more) {
            resize(2 * size() + more);
        }
        return bytes;
    }

    void forEach(IntConsumer offset) {
        for (int at = 0; at < size(); at += KeyReceipt.sizeAt(bytes, at)) {
            offset.accept(at);
        }
    }

    /** With only the receipts that a home of this span needs. It is stored at that key. */
    KeySegment within(Span span, Key storedAt) {
        ByteBuffer kept = ByteBuffer.allocate(size());
        forEach(at -> {
            long leastHash = (long) bytes.getInt(at) << Integer.SIZE;
            if (KeyReceipt.isRenumbering(bytes, at)
                    || (Key.home(leastHash).isBefore(span.end())
                            && !Key.home(leastHash | 0xFFFFFFFFL).isBefore(span.start()))) {
                kept.put(bytes.array(), at, KeyReceipt.sizeAt(bytes, at));
            }
        });
        KeySegment part = new KeySegment(storedAt, period, number, kept);
        part.resize(part.size());
        return part;
    }

    /** It grows no more after that. */
    void store(Changes changes) {
        resize(size());
        changes.putRow(key, name(), bytes.array());
    }

    void delete(Changes changes) {
        changes.deleteRow(key, name());
    }

    private void resize(int capacity) {
        if (capacity != bytes.capacity()) {
            bytes = ByteBuffer.wrap(Arrays.copyOf(bytes.array(), capacity)).position(size());
        }
    }

    private byte[] name() {
        return ByteBuffer.allocate(NAME_BYTES)
                .put((byte) 0)
                .putInt(period)
                .putLong(number)
                .array();
    }
}
