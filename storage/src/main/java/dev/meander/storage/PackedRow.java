package dev.meander.storage;

import dev.meander.geo.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A row, or its deletion, inside a larger array. Big-endian: the value's length (4 bytes; -1 for a deletion), the
 * name's length (2), cell (8), hash (8), name, value. Ordered by key, then by the name's unsigned bytes.
 */
final class PackedRow implements Comparable<PackedRow> {
    private static final int KEY_OFFSET = 6;
    static final int HEADER_BYTES = KEY_OFFSET + 16;
    static final int DELETED = -1;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

    byte[] bytes;
    int start;
    long cell;
    long hash;

    private PackedRow(byte[] bytes) {
        this.bytes = bytes;
    }

    static PackedRow at(byte[] bytes, int start) {
        return new PackedRow(bytes).moveTo(bytes, start);
    }

    /** Becomes another row, so that a walk through millions leaves no garbage. */
    PackedRow moveTo(byte[] array, int at) {
        bytes = array;
        start = at;
        cell = (long) LONG.get(array, at + KEY_OFFSET);
        hash = (long) LONG.get(array, at + KEY_OFFSET + 8);
        return this;
    }

    /** Writes all but the value, and returns where that goes. */
    static int putHead(byte[] bytes, int at, Key key, byte[] name, int valueBytes) {
        if (name.length > Character.MAX_VALUE) {
            throw new IllegalArgumentException("a row's name of " + name.length + " bytes is too long");
        }
        INT.set(bytes, at, valueBytes);
        CHAR.set(bytes, at + 4, (char) name.length);
        LONG.set(bytes, at + KEY_OFFSET, key.cell());
        LONG.set(bytes, at + KEY_OFFSET + 8, key.hash());
        System.arraycopy(name, 0, bytes, at + HEADER_BYTES, name.length);
        return at + HEADER_BYTES + name.length;
    }

    /** A row in an array of its own, which ends where the value would begin. */
    static PackedRow head(Key key, byte[] name, int valueBytes) {
        byte[] bytes = new byte[HEADER_BYTES + name.length];
        putHead(bytes, 0, key, name, valueBytes);
        return at(bytes, 0);
    }

    /** Of a {@link #head}: the whole row, with the value that the array starts with. */
    PackedRow with(byte[] value) {
        byte[] whole = Arrays.copyOf(bytes, end());
        System.arraycopy(value, 0, whole, valueStart(), end() - valueStart());
        return at(whole, 0);
    }

    boolean isDeletion() {
        return (int) INT.get(bytes, start) == DELETED;
    }

    int valueStart() {
        return start + HEADER_BYTES + (char) CHAR.get(bytes, start + 4);
    }

    int end() {
        return valueStart() + Math.max(0, (int) INT.get(bytes, start));
    }

    boolean isBefore(Key key) {
        return cell < key.cell() || (cell == key.cell() && hash < key.hash());
    }

    Key key() {
        return new Key(cell, hash);
    }

    byte[] name() {
        return Arrays.copyOfRange(bytes, start + HEADER_BYTES, valueStart());
    }

    byte[] value() {
        return Arrays.copyOfRange(bytes, valueStart(), end());
    }

    @Override
    public int compareTo(PackedRow other) {
        if (cell != other.cell) {
            return Long.compare(cell, other.cell);
        }
        if (hash != other.hash) {
            return Long.compare(hash, other.hash);
        }
        return Arrays.compareUnsigned(
                bytes, start + HEADER_BYTES, valueStart(), other.bytes, other.start + HEADER_BYTES, other.valueStart());
    }
}
