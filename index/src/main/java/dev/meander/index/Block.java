package dev.meander.index;

import dev.meander.geo.Key;
import dev.meander.protocol.Rows;
import java.util.Arrays;

/**
 * Up to 64 neighbours on the curve, so that any set of them is one {@code long}. Rows lie back to back in key order,
 * ready for the wire. Their positions, rounded to about a centimetre, are repeated in columns for scans.
 */
final class Block extends Node {
    static final int MAX_ROWS = Long.SIZE;
    /** Bounds what a write shifts. A larger row has a block to itself. */
    static final int MAX_BYTES = 16 << 10;
    /** A whole turn is the range of an int, so a difference of longitudes wraps by itself. */
    static final double UNITS_PER_DEGREE = 0x1p32 / 360;

    private static final int OBJECT_BYTES = 40;
    private static final int SPARE_ROWS = 4;

    /** Three columns, {@link #stride} apart: latitudes, longitudes, and where each row starts and the last ends. */
    int[] columns;

    int stride;
    byte[] rows;
    /** The rows that are on exactly the position of the row before. */
    long repeats;

    Block(int capacity, int byteCapacity) {
        super(capacity);
        stride = capacity;
        columns = new int[3 * capacity + 1];
        rows = new byte[byteCapacity];
    }

    static int units(double degrees) {
        return (int) (long) Math.rint(degrees * UNITS_PER_DEGREE);
    }

    /** The set of the first so many rows. */
    static long first(int count) {
        return count == MAX_ROWS ? -1L : (1L << count) - 1;
    }

    static long range(int from, int to) {
        return first(to) & ~first(from);
    }

    int start(int row) {
        return columns[2 * stride + row];
    }

    double lat(int row) {
        return Rows.lat(rows, start(row));
    }

    double lon(int row) {
        return Rows.lon(rows, start(row));
    }

    /** The first row after this one that is on another position. */
    int pileEnd(int row) {
        return row + 1 + Long.numberOfTrailingZeros(~(repeats >>> row >>> 1));
    }

    /** Reads a row's header and its end; see {@link Prefetch}. */
    int prefetch(int row) {
        return rows[start(row)] + rows[start(row) + Rows.HEADER_BYTES] + rows[start(row + 1) - 1];
    }

    byte[] copy(int row) {
        return Arrays.copyOfRange(rows, start(row), start(row + 1));
    }

    boolean hasSameId(int row, Block other, int otherRow) {
        int at = other.start(otherRow);
        int from = at + Rows.HEADER_BYTES;
        return compareId(row, other.rows, from, from + Rows.idBytes(other.rows, at)) == 0;
    }

    boolean hasRoom(int bytes) {
        return size < MAX_ROWS && start(size) + bytes <= MAX_BYTES;
    }

    /** Replaces a row if the new one has the same size and position. */
    boolean overwrite(int at, byte[] row) {
        boolean fits =
                start(at + 1) - start(at) == row.length && lat(at) == Rows.lat(row, 0) && lon(at) == Rows.lon(row, 0);
        if (fits) {
            System.arraycopy(row, 0, rows, start(at), row.length);
        }
        return fits;
    }

    /** @param loading whether more rows are likely to follow this one soon */
    void insert(int at, Probe probe, byte[] row, boolean loading) {
        int needed = start(size) + row.length;
        if (size == stride) {
            resizeColumns(Math.min(MAX_ROWS, size + (loading ? size : SPARE_ROWS)));
        }
        if (needed > rows.length) {
            int whenFull = Math.min(MAX_BYTES, roomy(needed / (size + 1) * stride));
            rows = Arrays.copyOf(rows, loading ? Math.max(needed, whenFull) : roomy(needed));
        }
        shift(at, at + 1, row.length);
        keys[2 * at] = probe.cell();
        keys[2 * at + 1] = probe.hash();
        columns[at] = units(Rows.lat(row, 0));
        columns[stride + at] = units(Rows.lon(row, 0));
        System.arraycopy(row, 0, rows, start(at), row.length);
        repeats = (repeats & first(at)) | (repeats & ~first(at)) << 1;
        markRepeat(at);
        markRepeat(at + 1);
    }

    byte[] remove(int at) {
        byte[] row = copy(at);
        shift(at + 1, at, -row.length);
        repeats = (repeats & first(at)) | ((repeats >>> 1) & ~first(at));
        markRepeat(at);
        if (stride - size > 3 * SPARE_ROWS) {
            resizeColumns(size + SPARE_ROWS);
        }
        if (rows.length > roomy(roomy(roomy(start(size))))) {
            rows = Arrays.copyOf(rows, roomy(start(size)));
        }
        return row;
    }

    /** Gives up all spare room. */
    void trim() {
        if (stride > size) {
            resizeColumns(size);
        }
        if (rows.length > start(size)) {
            rows = Arrays.copyOf(rows, start(size));
        }
    }

    @Override
    Block cut(int from) {
        Block rest = moveInto(new Block(size - from, start(size) - start(from)), from);
        trim();
        return rest;
    }

    /** As {@link #cut}, but both parts have room to become as large as the whole. */
    Block cutRoomily(int from) {
        return moveInto(new Block(stride, rows.length), from);
    }

    private Block moveInto(Block rest, int from) {
        rest.append(this, from);
        size = from;
        repeats &= first(from);
        return rest;
    }

    @Override
    Block splitOff(Key from) {
        return cut(rank(from));
    }

    @Override
    boolean isSparse() {
        return size < MAX_ROWS / 3 && start(size) < MAX_BYTES / 3;
    }

    @Override
    boolean absorb(Node sibling) {
        Block next = (Block) sibling;
        int bytes = start(size) + next.start(next.size);
        if (size + next.size > MAX_ROWS * 7 / 8 || bytes > MAX_BYTES * 7 / 8) {
            return false;
        }
        resizeColumns(size + next.size);
        rows = Arrays.copyOf(rows, bytes);
        append(next, 0);
        return true;
    }

    @Override
    void measure(double[] boxes, int slot) {
        Boxes.clear(boxes, slot);
        for (int row = 0; row < size; row = pileEnd(row)) {
            Boxes.include(boxes, slot, lat(row), lon(row));
        }
    }

    @Override
    long count() {
        return size;
    }

    @Override
    long rowBytes() {
        return start(size);
    }

    @Override
    long memoryBytes() {
        return OBJECT_BYTES + 3 * ARRAY_HEADER_BYTES + 28L * stride + 8 + rows.length;
    }

    @Override
    Key keyOfRow(long rank) {
        return key((int) rank);
    }

    @Override
    int prefetch() {
        return rows.length + columns.length + Prefetch.lines(keys, 2 * size) + Prefetch.lines(columns, 3 * stride);
    }

    @Override
    int firstFrom(Key key) {
        return rank(key);
    }

    @Override
    int compareId(int row, Probe probe) {
        return compareId(row, probe.name(), probe.idOffset(), probe.name().length);
    }

    private int compareId(int row, byte[] id, int from, int to) {
        int at = start(row) + Rows.HEADER_BYTES;
        return Arrays.compareUnsigned(rows, at, at + Rows.idBytes(rows, start(row)), id, from, to);
    }

    private static int roomy(int bytes) {
        return bytes + Math.min(bytes, MAX_BYTES) / 12;
    }

    /** Moves the rows from {@code from} on so that they begin at {@code to}, and their bytes by {@code bytes}. */
    private void shift(int from, int to, int bytes) {
        int moved = size - from;
        System.arraycopy(rows, start(from), rows, start(from) + bytes, start(size) - start(from));
        System.arraycopy(keys, 2 * from, keys, 2 * to, 2 * moved);
        System.arraycopy(columns, from, columns, to, moved);
        System.arraycopy(columns, stride + from, columns, stride + to, moved);
        int starts = 2 * stride;
        System.arraycopy(columns, starts + from, columns, starts + to, moved + 1);
        size = to + moved;
        for (int i = starts + to; i <= starts + size; i++) {
            columns[i] += bytes;
        }
    }

    /** Copies the other block's rows from {@code from} on, into room that is already there. */
    private void append(Block other, int from) {
        int added = other.size - from;
        int seam = size;
        int offset = start(seam) - other.start(from);
        System.arraycopy(other.rows, other.start(from), rows, start(seam), other.start(other.size) - other.start(from));
        System.arraycopy(other.keys, 2 * from, keys, 2 * seam, 2 * added);
        System.arraycopy(other.columns, from, columns, seam, added);
        System.arraycopy(other.columns, other.stride + from, columns, stride + seam, added);
        for (int i = 1; i <= added; i++) {
            columns[2 * stride + seam + i] = other.start(from + i) + offset;
        }
        size += added;
        repeats |= ((other.repeats >>> from) & first(added)) << seam;
        markRepeat(seam);
    }

    private void markRepeat(int row) {
        if (row >= size) {
            return;
        }
        boolean same = row > 0 && cell(row) == cell(row - 1) && lat(row) == lat(row - 1) && lon(row) == lon(row - 1);
        repeats = same ? repeats | 1L << row : repeats & ~(1L << row);
    }

    private void resizeColumns(int capacity) {
        int[] resized = new int[3 * capacity + 1];
        System.arraycopy(columns, 0, resized, 0, size);
        System.arraycopy(columns, stride, resized, capacity, size);
        System.arraycopy(columns, 2 * stride, resized, 2 * capacity, size + 1);
        columns = resized;
        stride = capacity;
        keys = Arrays.copyOf(keys, 2 * capacity);
    }
}
