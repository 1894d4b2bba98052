package dev.meander.index;

import static dev.meander.protocol.Rows.HEADER_BYTES;

import dev.meander.geo.Key;
import dev.meander.protocol.IdHash;
import dev.meander.protocol.Rows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Up to 64 neighbours on the curve, so that any set of them is one {@code long}. One array holds four columns, each in
 * key order, so that a run of rows is three copies for a reply, or two without values:
 *
 * <pre>values | spare room | cells | headers | ids</pre>
 *
 * A header is that of {@link Rows}, but holds an <em>offset</em> in place of the lengths: where the row's id and value
 * end in their columns, packed so that one addition moves both. Hashes are not kept, since only ties need them.
 */
final class Block extends Node {
    static final int MAX_ROWS = Long.SIZE;
    /** Bounds what a write shifts. A larger row has a block to itself. */
    static final int MAX_BYTES = 16 << 10;

    /** The bits of an offset that the largest value leaves for the ids. */
    private static final int ID_BITS = 11;

    private static final int MAX_ID_BYTES = (1 << ID_BITS) - 1;
    private static final int FIXED_BYTES = Long.BYTES + HEADER_BYTES;
    private static final int OBJECT_BYTES = 40;
    private static final IdHash ID_HASH = new IdHash(0);
    private static final byte[] EMPTY = {};
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    byte[] data = EMPTY;
    /** The rows that are on exactly the position of the row before. */
    long repeats;

    private final NameHash hasher;
    private int cellsAt;
    /** The offset at which the last row ends. */
    private int end;

    Block(NameHash hasher) {
        this.hasher = hasher;
    }

    /** The set of the first so many rows. */
    static long first(int count) {
        return count == MAX_ROWS ? -1L : (1L << count) - 1;
    }

    static long range(int from, int to) {
        return first(to) & ~first(from);
    }

    static int idBytes(int offset) {
        return offset & MAX_ID_BYTES;
    }

    static int valueBytes(int offset) {
        return offset >>> ID_BITS;
    }

    int headerAt(int row) {
        return cellsAt + Long.BYTES * size + HEADER_BYTES * row;
    }

    int idAt(int row) {
        return headerAt(size) + idBytes(offset(row));
    }

    /** The ids and values of the rows before this one. */
    int offset(int row) {
        return row == 0 ? 0 : row == size ? end : (int) INT.get(data, headerAt(row - 1) + Rows.LENGTHS_AT);
    }

    /** The ids and values of these rows, as an offset. */
    int lengths(long rows) {
        int total = 0;
        // Each run of rows has two edges: its start and its end.
        for (long edges = rows ^ rows << 1; edges != 0; edges &= edges - 1) {
            total -= offset(Long.numberOfTrailingZeros(edges));
            edges &= edges - 1;
            total += offset(Long.numberOfTrailingZeros(edges));
        }
        return total;
    }

    @Override
    long cell(int row) {
        return (long) LONG.get(data, cellsAt + Long.BYTES * row);
    }

    @Override
    long hash(int row) {
        return hasher.of(data, idAt(row), idAt(row + 1));
    }

    /** Cheaper than the key's hash, for finding repeats. */
    long idHash(int row) {
        return ID_HASH.of(data, idAt(row), idAt(row + 1));
    }

    double lat(int row) {
        return Rows.lat(data, headerAt(row));
    }

    double lon(int row) {
        return Rows.lon(data, headerAt(row));
    }

    long version(int row) {
        return Rows.version(data, headerAt(row));
    }

    /** The first row after this one that is on another position. */
    int pileEnd(int row) {
        return row + 1 + Long.numberOfTrailingZeros(~(repeats >>> row >>> 1));
    }

    /** In the stored layout of {@link Rows}. */
    byte[] copy(int row) {
        int lengths = offset(row + 1) - offset(row);
        byte[] whole = new byte[HEADER_BYTES + idBytes(lengths) + valueBytes(lengths)];
        copyTo(row, row + 1, whole, 0, HEADER_BYTES, HEADER_BYTES + idBytes(lengths));
        return whole;
    }

    /**
     * Copies a run of rows to three places, with headers as in {@link Rows}.
     *
     * @param valuesTo negative to leave the values out
     * @return the ids and values copied, as an offset
     */
    int copyTo(int from, int to, byte[] into, int headersTo, int idsTo, int valuesTo) {
        int start = offset(from);
        int wanted = valuesTo < 0 ? MAX_ID_BYTES : -1;
        int lengths = (offset(to) - start) & wanted;
        System.arraycopy(data, headerAt(from), into, headersTo, HEADER_BYTES * (to - from));
        System.arraycopy(data, headerAt(size) + idBytes(start), into, idsTo, idBytes(lengths));
        if (valuesTo >= 0) {
            System.arraycopy(data, valueBytes(start), into, valuesTo, valueBytes(lengths));
        }
        int source = headerAt(from) + Rows.LENGTHS_AT;
        for (int i = 0; i < to - from; i++) {
            int next = (int) INT.get(data, source + HEADER_BYTES * i);
            int own = (next - start) & wanted;
            Rows.putLengths(into, headersTo + HEADER_BYTES * i, idBytes(own), valueBytes(own));
            start = next;
        }
        return lengths;
    }

    boolean hasSameId(int row, Block other, int otherRow) {
        return compareId(row, other.data, other.idAt(otherRow), other.idAt(otherRow + 1)) == 0;
    }

    boolean hasRoom(byte[] row) {
        return size < MAX_ROWS
                && used() + Long.BYTES + row.length <= MAX_BYTES
                && idBytes(end) + Rows.idBytes(row, 0) <= MAX_ID_BYTES;
    }

    /** Replaces a row if the new one has the same size and position. */
    boolean overwrite(int at, byte[] row) {
        boolean fits = offset(at + 1) - offset(at) == lengthsOf(row)
                && lat(at) == Rows.lat(row, 0)
                && lon(at) == Rows.lon(row, 0);
        if (fits) {
            fill(at, row);
        }
        return fits;
    }

    void insert(int at, long cell, byte[] row) {
        int rowEnd = offset(at) + lengthsOf(row);
        open(at, 1, lengthsOf(row));
        LONG.set(data, cellsAt + Long.BYTES * at, cell);
        INT.set(data, headerAt(at) + Rows.LENGTHS_AT, rowEnd);
        fill(at, row);
        repeats = (repeats & first(at)) | (repeats & ~first(at)) << 1;
        markRepeat(at);
        markRepeat(at + 1);
    }

    byte[] remove(int at) {
        byte[] row = copy(at);
        close(at, at + 1);
        repeats = (repeats & first(at)) | ((repeats >>> 1) & ~first(at));
        markRepeat(at);
        return row;
    }

    @Override
    Block cut(int from) {
        Block rest = new Block(hasher);
        rest.append(this, from);
        close(from, size);
        repeats &= first(from);
        return rest;
    }

    @Override
    Block splitOff(Key from) {
        return cut(rank(from));
    }

    @Override
    boolean isSparse() {
        return size < MAX_ROWS / 3 && used() < MAX_BYTES / 3;
    }

    @Override
    boolean absorb(Node sibling) {
        Block next = (Block) sibling;
        if (size + next.size > MAX_ROWS * 7 / 8
                || used() + next.used() > MAX_BYTES * 7 / 8
                || idBytes(end) + idBytes(next.end) > MAX_ID_BYTES * 7 / 8) {
            return false;
        }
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
    long bytes() {
        return (long) idBytes(end) + valueBytes(end);
    }

    @Override
    long memoryBytes() {
        return OBJECT_BYTES + ARRAY_HEADER_BYTES + (long) data.length;
    }

    @Override
    Key keyOfRow(long rank) {
        return key((int) rank);
    }

    @Override
    int prefetch() {
        return Prefetch.lines(data, cellsAt, idAt(size));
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
        return Arrays.compareUnsigned(data, idAt(row), idAt(row + 1), id, from, to);
    }

    private static int lengthsOf(byte[] row) {
        return Rows.valueBytes(row, 0) << ID_BITS | Rows.idBytes(row, 0);
    }

    private int used() {
        return FIXED_BYTES * size + idBytes(end) + valueBytes(end);
    }

    private void fill(int at, byte[] row) {
        int valueFrom = HEADER_BYTES + Rows.idBytes(row, 0);
        System.arraycopy(row, 0, data, headerAt(at), Rows.LENGTHS_AT);
        System.arraycopy(row, HEADER_BYTES, data, idAt(at), Rows.idBytes(row, 0));
        System.arraycopy(row, valueFrom, data, valueBytes(offset(at)), row.length - valueFrom);
    }

    /** Copies in the other block's rows from {@code from} on. */
    private void append(Block other, int from) {
        int added = other.size - from;
        int seam = size;
        int start = end;
        int otherStart = other.offset(from);
        int lengths = other.end - otherStart;
        open(seam, added, lengths);
        byte[] source = other.data;
        System.arraycopy(source, valueBytes(otherStart), data, valueBytes(start), valueBytes(lengths));
        System.arraycopy(
                source, other.cellsAt + Long.BYTES * from, data, cellsAt + Long.BYTES * seam, Long.BYTES * added);
        System.arraycopy(source, other.headerAt(from), data, headerAt(seam), HEADER_BYTES * added);
        System.arraycopy(source, other.idAt(from), data, headerAt(size) + idBytes(start), idBytes(lengths));
        addToOffsets(seam, start - otherStart);
        repeats |= ((other.repeats >>> from) & first(added)) << seam;
        markRepeat(seam);
    }

    /** Makes room in every column for so many rows, whose ids and values have these lengths. */
    private void open(int at, int rows, int lengths) {
        int headBytes = FIXED_BYTES * rows + idBytes(lengths);
        int needed = used() + headBytes + valueBytes(lengths);
        if (needed > data.length) {
            moveTo(SpareArrays.take(needed));
        }
        int cell = cellsAt + Long.BYTES * at;
        int value = valueBytes(offset(at));
        int id = idAt(at);
        shift(value, valueBytes(end), valueBytes(lengths));
        shift(cellsAt, cell, -headBytes);
        shift(cell, headerAt(at), Long.BYTES * rows - headBytes);
        shift(headerAt(at), id, -idBytes(lengths));
        cellsAt -= headBytes;
        size += rows;
        end += lengths;
        addToOffsets(at + rows, lengths);
    }

    /** The reverse of {@link #open}. */
    private void close(int from, int to) {
        int start = offset(from);
        int lengths = offset(to) - start;
        int headBytes = FIXED_BYTES * (to - from) + idBytes(lengths);
        shift(valueBytes(start + lengths), valueBytes(end), -valueBytes(lengths));
        shift(headerAt(to), headerAt(size) + idBytes(start), idBytes(lengths));
        shift(cellsAt + Long.BYTES * to, headerAt(from), headBytes - Long.BYTES * (to - from));
        shift(cellsAt, cellsAt + Long.BYTES * from, headBytes);
        cellsAt += headBytes;
        size -= to - from;
        end -= lengths;
        addToOffsets(from, -lengths);
        if (size > 0 && SpareArrays.isTooLarge(data, used())) {
            moveTo(SpareArrays.take(used()));
        }
    }

    private void shift(int from, int to, int by) {
        System.arraycopy(data, from, data, from + by, to - from);
    }

    private void addToOffsets(int from, int lengths) {
        int at = headerAt(0) + Rows.LENGTHS_AT;
        for (int row = from; row < size; row++) {
            INT.set(data, at + HEADER_BYTES * row, (int) INT.get(data, at + HEADER_BYTES * row) + lengths);
        }
    }

    private void moveTo(byte[] array) {
        int headBytes = data.length - cellsAt;
        System.arraycopy(data, 0, array, 0, valueBytes(end));
        System.arraycopy(data, cellsAt, array, array.length - headBytes, headBytes);
        SpareArrays.give(data);
        data = array;
        cellsAt = array.length - headBytes;
    }

    private void markRepeat(int row) {
        if (row >= size) {
            return;
        }
        boolean same = row > 0 && cell(row) == cell(row - 1) && lat(row) == lat(row - 1) && lon(row) == lon(row - 1);
        repeats = same ? repeats | 1L << row : repeats & ~(1L << row);
    }
}
