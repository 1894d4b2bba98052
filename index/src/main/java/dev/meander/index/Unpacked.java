package dev.meander.index;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.meander.protocol.Packer;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Uuids;

/** Rows on their way from one packing to another: their cells, and their stored form without the values. */
final class Unpacked {
    long[] cells;
    byte[] rows;
    int size;

    private int end;

    Unpacked(int count, int idBytes) {
        cells = new long[count];
        rows = new byte[Rows.HEADER_BYTES * count + idBytes];
    }

    Unpacked add(Columns columns, int from, int to) {
        for (int row = from; row < to; row++) {
            cells[size++] = columns.cell(row);
            end = columns.copyWithoutValue(row, rows, end);
        }
        return this;
    }

    /** Takes the stored row at {@code at}, and grows if it must. */
    void add(long cell, byte[] source, int at) {
        int bytes = Rows.HEADER_BYTES + Rows.idBytes(source, at);
        if (size == cells.length || end + bytes > rows.length) {
            cells = Longs.ensureCapacity(cells, size + 1, size);
            rows = Bytes.ensureCapacity(rows, end + bytes, end);
        }
        cells[size++] = cell;
        System.arraycopy(source, at, rows, end, bytes);
        end += bytes;
    }

    void clear() {
        size = 0;
        end = 0;
    }

    /** Where the row after the one at {@code at} starts. */
    int after(int at) {
        return at + Rows.HEADER_BYTES + Rows.idBytes(rows, at);
    }

    int idBytes() {
        return end - Rows.HEADER_BYTES * size;
    }

    /** Whether the id of the stored row at {@code at} ends with a UUID. */
    static boolean hasUuid(byte[] rows, int at) {
        return Uuids.ends(rows, at + Rows.HEADER_BYTES, at + Rows.HEADER_BYTES + Rows.idBytes(rows, at));
    }

    boolean allHaveUuids() {
        int at = 0;
        while (at < end && hasUuid(rows, at)) {
            at = after(at);
        }
        return at == end;
    }

    /** There must be a row. */
    Packer packer() {
        Packer packer = new Packer(rows, 0);
        for (int at = after(0); at < end; at = after(at)) {
            packer.include(rows, at);
        }
        return packer;
    }
}
