package dev.meander.index;

import static dev.meander.index.RowSets.first;

import dev.meander.protocol.Rows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The rows of a {@link Block}, in key order, in one array:
 *
 * <pre>points | starts | cells | heads | spare room | values</pre>
 *
 * A <em>point</em> is a position, rounded to 16 bits each way on the block's own grid. A <em>start</em> says where a row's
 * head and value are, in 16 bits each, and one more follows the last row's. A cell is kept as what it adds to a base, in as
 * few bytes as the block needs. Heads and values are as a reply has them, so a run of rows is two copies.
 *
 * <p>A write shifts the later heads and the earlier values. That costs no more than appending rows and compacting them now
 * and then, which would break up the runs; see journal/flat-blocks.md.
 *
 * <p>A block extends this in place of holding one, which would cost every search another cache miss.
 */
abstract sealed class Columns extends Node permits Block {
    static final int GRID_STEPS = 0xFFFF;

    /** In degrees: a tenth of a nanometre. */
    private static final double LEAST_STEP = 1e-15;

    /** With the widest cell. */
    private static final int MOST_SLOT_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private static final byte[] EMPTY = {};
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    byte[] data = EMPTY;

    // The grid, in degrees.
    double south;
    double west;
    double latStep;
    double lonStep;

    private long cellBase;
    private byte cellBytes;

    /** The slots that the columns have room for. */
    private byte slots;

    /** The array's length, so that all values can be found without waiting for it. */
    private int end;

    // Of all rows.
    private char headBytes;
    private char idBytes;
    private int valueBytes;

    /** The most that rows take whose ids and values have so many bytes. */
    static long mostBytes(int rows, long bytes) {
        return Integer.BYTES + MOST_SLOT_BYTES * Block.MAX_ROWS + (long) Rows.HEADER_BYTES * rows + bytes;
    }

    int point(int row) {
        return (int) INT.get(data, Integer.BYTES * row);
    }

    static int yOf(int point) {
        return point >>> Character.SIZE;
    }

    static int xOf(int point) {
        return (char) point;
    }

    /** The nearest line of the grid, or the one just off it. It never falls as the latitude rises. */
    int y(double lat) {
        return line((lat - south) / latStep);
    }

    int x(double lon) {
        return line((lon - west) / lonStep);
    }

    /** Also for the row after the last. */
    int headAt(int row) {
        return (char) start(row);
    }

    int valueAt(int row) {
        // A large value, which has the block to itself, ends beyond the reach of a start.
        return row == size ? end : start(row) >>> Character.SIZE;
    }

    /** What these rows' heads take, in the low half, and their values, in the high one. */
    long lengths(long rows) {
        if (rows == first(size)) {
            // The array may be far from the cache.
            return (long) valueBytes << Integer.SIZE | headBytes;
        }
        int total = 0;
        for (long rest = rows; rest != 0; rest = RowSets.laterRuns(rest)) {
            total += start(RowSets.runEnd(rest)) - start(RowSets.runStart(rest));
        }
        return (long) (total >>> Character.SIZE) << Integer.SIZE | (char) total;
    }

    static int headBytes(long lengths) {
        return (int) lengths;
    }

    static int valueBytes(long lengths) {
        return (int) (lengths >>> Integer.SIZE);
    }

    int startsAt() {
        return Integer.BYTES * slots;
    }

    int cellsAt() {
        return Integer.BYTES * (2 * slots + 1);
    }

    int headsAt() {
        return cellsAt() + cellBytes * slots;
    }

    int headsEnd() {
        return headsAt() + headBytes;
    }

    int valuesAt() {
        return end - valueBytes;
    }

    int valuesEnd() {
        return end;
    }

    @Override
    long cell(int row) {
        return cellBase + ((long) LONG.get(data, cellsAt() + cellBytes * row) & cellMask());
    }

    double lat(int row) {
        return Rows.lat(data, headAt(row));
    }

    double lon(int row) {
        return Rows.lon(data, headAt(row));
    }

    long version(int row) {
        return Rows.version(data, headAt(row));
    }

    int idBytes(int row) {
        return Rows.idBytes(data, headAt(row));
    }

    /** Returns where the copy ends. */
    int copyId(int row, byte[] into, int at) {
        return Rows.copyId(data, headAt(row), into, at);
    }

    byte[] id(int row) {
        return Rows.id(data, headAt(row));
    }

    int compareId(int row, byte[] id, int from, int to) {
        int head = headAt(row);
        return Rows.hasPackedUuid(data, head)
                ? Arrays.compareUnsigned(id(row), 0, idBytes(row), id, from, to)
                : Arrays.compareUnsigned(
                        data, head + Rows.HEADER_BYTES, head + Rows.headBytes(data, head), id, from, to);
    }

    @Override
    long bytes() {
        return (long) idBytes + valueBytes;
    }

    @Override
    int prefetch() {
        return Prefetch.lines(data, 0, headsAt());
    }

    /** The row's head, and the first lines of what a write there shifts. */
    int prefetchRow(int row) {
        return data[headAt(row)] + data[headAt(row + 1) - 1] + data[valuesAt() - 1] + data[valueAt(row + 1) - 1];
    }

    /** Not packed, and with room for so many bytes of attributes. */
    byte[] copy(int row, int attributeBytes) {
        int head = headAt(row);
        int length = Rows.valueBytes(data, head);
        byte[] whole = new byte[Rows.HEADER_BYTES + Rows.idBytes(data, head) + length + attributeBytes];
        System.arraycopy(data, valueAt(row), whole, Rows.unpackHead(data, head, whole, 0), length);
        return whole;
    }

    /** Replaces an item's row by the one at {@code from}, if that has the same position and size of value. */
    boolean overwrite(int at, byte[] rows, int from) {
        int head = headAt(at);
        int length = Rows.valueBytes(rows, from);
        boolean fits = Rows.valueBytes(data, head) == length
                && Rows.lat(data, head) == Rows.lat(rows, from)
                && Rows.lon(data, head) == Rows.lon(rows, from);
        if (fits) {
            Rows.packHead(rows, from, data, head);
            System.arraycopy(rows, from + Rows.headBytes(rows, from), data, valueAt(at), length);
        }
        return fits;
    }

    /** Puts the row that starts at {@code from} before the one that is at {@code at}. */
    void add(int at, long cell, byte[] rows, int from) {
        int head = Rows.packedHeadBytes(rows, from);
        int value = Rows.valueBytes(rows, from);
        if (size == slots
                || head + value > valuesAt() - headsEnd()
                || Long.compareUnsigned(cell - cellBase, cellMask()) > 0) {
            resize(head + value, cell);
        }
        int headAt = headAt(at);
        int valueAt = valueAt(at) - value;
        shift(headAt, headsEnd(), head);
        shift(valuesAt(), valueAt + value, -value);
        Rows.packHead(rows, from, data, headAt);
        System.arraycopy(rows, from + Rows.headBytes(rows, from), data, valueAt, value);
        moveSlots(at, 1);
        size++;
        addToStarts(0, at + 1, -value << Character.SIZE);
        addToStarts(at + 1, size + 1, head);
        setCell(at, cell);
        tally(headAt, 1);
        if (!setPoint(at)) {
            drawGrid();
        }
    }

    void drop(int at) {
        int head = headAt(at + 1) - headAt(at);
        int value = valueAt(at + 1) - valueAt(at);
        int headsEnd = headsEnd();
        int valuesAt = valuesAt();
        tally(headAt(at), -1);
        shift(headAt(at + 1), headsEnd, -head);
        shift(valuesAt, valueAt(at), value);
        moveSlots(at + 1, -1);
        size--;
        addToStarts(0, at, value << Character.SIZE);
        addToStarts(at, size + 1, -head);
        if (size > 0 && SpareArrays.isTooLarge(data, headsEnd() + valueBytes)) {
            resize(0, cell(0));
        }
    }

    /** Drops the rows after the first so many. */
    void truncate(int count) {
        Columns old = snapshot();
        layOut(count, old.lengths(first(count)), old.cell(0), old.cell(Math.max(0, count - 1)), 0);
        take(old, 0, count);
        drawGrid();
        SpareArrays.give(old.data);
    }

    /** Copies in the other's rows from {@code from} on. */
    void append(Columns other, int from) {
        Columns old = snapshot();
        long lengths = old.lengths(first(size)) + other.lengths(RowSets.range(from, other.size));
        long least = size == 0 ? other.cell(from) : cell(0);
        layOut(size + other.size - from, lengths, least, other.cell(other.size - 1), 0);
        take(old, 0, old.size);
        take(other, from, other.size);
        drawGrid();
        SpareArrays.give(old.data);
    }

    /** Fills empty columns with so many rows, whose packed heads, and whose values, lie back to back. */
    void setRows(int count, long[] cells, byte[] heads, int allHeadBytes, byte[] values, int allValueBytes) {
        layOut(count, (long) allValueBytes << Integer.SIZE | allHeadBytes, cells[0], cells[count - 1], 0);
        int head = headsAt();
        int value = valuesAt();
        System.arraycopy(heads, 0, data, head, allHeadBytes);
        System.arraycopy(values, 0, data, value, allValueBytes);
        for (int row = 0; row < count; row++) {
            idBytes = (char) (idBytes + Rows.idBytes(data, head));
            value += Rows.valueBytes(data, head);
            head += Rows.headBytes(data, head);
            setStart(row + 1, head, value);
            setCell(row, cells[row]);
        }
        size = (byte) count;
        drawGrid();
    }

    @Override
    void measure(double[] boxes, int slot) {
        double[] box = box();
        Boxes.clear(boxes, slot);
        Boxes.include(boxes, slot, Boxes.south(box, 0), Boxes.west(box, 0));
        Boxes.include(boxes, slot, Boxes.north(box, 0), Boxes.east(box, 0));
        // A far row has left, which kept the grid coarse.
        if (latStep + lonStep > 8 * (latStep(box) + lonStep(box))) {
            drawGrid();
        }
    }

    /** A copy that shares the array. */
    abstract Columns snapshot();

    void share(Columns other) {
        data = other.data;
        size = other.size;
        end = other.end;
        cellBase = other.cellBase;
        cellBytes = other.cellBytes;
        slots = other.slots;
        headBytes = other.headBytes;
        idBytes = other.idBytes;
        valueBytes = other.valueBytes;
    }

    private int start(int row) {
        return (int) INT.get(data, startsAt() + Integer.BYTES * row);
    }

    private void setStart(int row, int head, int value) {
        INT.set(data, startsAt() + Integer.BYTES * row, value << Character.SIZE | head);
    }

    private long cellMask() {
        // In two halves, because a shift by 64 would shift nothing.
        return ~(-1L << (4 * cellBytes) << (4 * cellBytes));
    }

    private void setCell(int row, long cell) {
        int at = cellsAt() + cellBytes * row;
        LONG.set(data, at, ((long) LONG.get(data, at) & ~cellMask()) | (cell - cellBase));
    }

    private void shift(int from, int to, int by) {
        System.arraycopy(data, from, data, from + by, to - from);
    }

    /** Of all rows from this one on. */
    private void moveSlots(int from, int by) {
        shift(Integer.BYTES * from, Integer.BYTES * size, Integer.BYTES * by);
        shift(startsAt() + Integer.BYTES * from, startsAt() + Integer.BYTES * (size + 1), Integer.BYTES * by);
        shift(cellsAt() + cellBytes * from, cellsAt() + cellBytes * size, cellBytes * by);
    }

    private void addToStarts(int from, int to, int added) {
        byte[] bytes = data;
        for (int at = startsAt() + Integer.BYTES * from, last = startsAt() + Integer.BYTES * to;
                at < last;
                at += Integer.BYTES) {
            INT.set(bytes, at, (int) INT.get(bytes, at) + added);
        }
    }

    private void tally(int head, int sign) {
        headBytes = (char) (headBytes + sign * Rows.headBytes(data, head));
        idBytes = (char) (idBytes + sign * Rows.idBytes(data, head));
        valueBytes += sign * Rows.valueBytes(data, head);
    }

    /** Moves to an array with room for one more row, of so many bytes and in this cell. */
    private void resize(int spare, long cell) {
        Columns old = snapshot();
        long least = size == 0 ? cell : Math.min(cell, cell(0));
        long most = size == 0 ? cell : Math.max(cell, cell(size - 1));
        layOut(size, lengths(first(size)), least, most, spare);
        take(old, 0, old.size);
        System.arraycopy(old.data, 0, data, 0, Integer.BYTES * size);
        SpareArrays.give(old.data);
    }

    /** Takes a new array, as yet without rows, for so many rows of these lengths and cells, and so much spare room. */
    private void layOut(int rows, long lengths, long leastCell, long mostCell, int spare) {
        headBytes = (char) headBytes(lengths);
        valueBytes = valueBytes(lengths);
        int bytes = headBytes + valueBytes;
        cellBytes = (byte) (Long.BYTES - Long.numberOfLeadingZeros(mostCell - leastCell) / Byte.SIZE);
        cellBase = leastCell - ((cellMask() - (mostCell - leastCell)) >>> 1);
        slots = (byte) Math.min(Block.MAX_ROWS, rows + 1 + rows * SpareArrays.STEP / (bytes + 1));
        data = SpareArrays.take(headsAt() + bytes + spare);
        end = data.length;
        size = 0;
        idBytes = 0;
        setStart(0, headsAt(), valuesAt());
    }

    /** Adds some of the other's rows, for which {@link #layOut} has made room, but not their points. */
    private void take(Columns other, int from, int to) {
        if (from == to) {
            return;
        }
        int shift = start(size) - other.start(from);
        int value = start(size) >>> Character.SIZE;
        System.arraycopy(other.data, other.headAt(from), data, headAt(size), other.headAt(to) - other.headAt(from));
        System.arraycopy(other.data, other.valueAt(from), data, value, other.valueAt(to) - other.valueAt(from));
        for (int row = from; row < to; row++, size++) {
            INT.set(data, startsAt() + Integer.BYTES * (size + 1), other.start(row + 1) + shift);
            setCell(size, other.cell(row));
        }
        idBytes = (char) (idBytes + other.idBytes(RowSets.range(from, to)));
    }

    private int idBytes(long rows) {
        if (rows == first(size)) {
            return idBytes;
        }
        int total = 0;
        for (long rest = rows; rest != 0; rest &= rest - 1) {
            total += idBytes(Long.numberOfTrailingZeros(rest));
        }
        return total;
    }

    /** The grid is twice as wide and as high as the rows need, so that few that come fall outside it. */
    private void drawGrid() {
        double[] box = box();
        latStep = latStep(box);
        lonStep = lonStep(box);
        south = Boxes.south(box, 0) - latStep * GRID_STEPS / 4;
        west = Boxes.west(box, 0) - lonStep * GRID_STEPS / 4;
        for (int row = 0; row < size; row++) {
            setPoint(row);
        }
    }

    private static double latStep(double[] box) {
        return Math.max(LEAST_STEP, (Boxes.north(box, 0) - Boxes.south(box, 0)) * (2.0 / GRID_STEPS));
    }

    private static double lonStep(double[] box) {
        return Math.max(LEAST_STEP, (Boxes.east(box, 0) - Boxes.west(box, 0)) * (2.0 / GRID_STEPS));
    }

    private double[] box() {
        double[] box = Boxes.create(1);
        Boxes.clear(box, 0);
        for (int row = 0; row < size; row++) {
            Boxes.include(box, 0, lat(row), lon(row));
        }
        return box;
    }

    /** False if the row is off the grid. */
    private boolean setPoint(int row) {
        int y = y(lat(row));
        int x = x(lon(row));
        INT.set(data, Integer.BYTES * row, y << Character.SIZE | x);
        return (y | x) >>> Character.SIZE == 0;
    }

    private static int line(double steps) {
        return Math.clamp((long) Math.rint(steps), -1, GRID_STEPS + 1);
    }
}
