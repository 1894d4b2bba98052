package dev.meander.storage;

import dev.meander.geo.Key;

/** An array being filled with {@link PackedRow}s. The caller checks that each one fits. */
final class RowBlock {
    private final byte[] bytes;
    private int size;

    RowBlock(int capacity) {
        bytes = new byte[capacity];
    }

    byte[] bytes() {
        return bytes;
    }

    int size() {
        return size;
    }

    int room() {
        return bytes.length - size;
    }

    void clear() {
        size = 0;
    }

    void put(Key key, byte[] name, byte[] source, int offset, int length) {
        int valueStart = PackedRow.putHead(bytes, size, key, name, length);
        System.arraycopy(source, offset, bytes, valueStart, length);
        size = valueStart + length;
    }

    void append(RowBlock other) {
        System.arraycopy(other.bytes, 0, bytes, size, other.size);
        size += other.size;
    }

    void delete(Key key, byte[] name) {
        size = PackedRow.putHead(bytes, size, key, name, PackedRow.DELETED);
    }
}
