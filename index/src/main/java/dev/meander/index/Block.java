package dev.meander.index;

import static dev.meander.index.RowSets.first;

import dev.meander.geo.Key;
import dev.meander.protocol.IdHash;
import dev.meander.protocol.Packer;
import dev.meander.protocol.Packs;
import dev.meander.protocol.Rows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Up to 64 neighbours on the curve, so that any set of them is one {@code long}. One array holds their columns, each in
 * key order:
 *
 * <pre>values | spare room | cells | offsets | packing | headers | tails</pre>
 *
 * The last three are those of {@link Packs}, so a whole block without values is one copy for a reply. An <em>offset</em>
 * is where a row's tail and value end in their columns, joined so that one addition moves both. Hashes are not kept,
 * since only ties need them.
 */
final class Block extends Node {
    static final int MAX_ROWS = Packs.MAX_ROWS;
    /** Bounds what a write shifts. A larger row has a block to itself. */
    static final int MAX_BYTES = 16 << 10;

    /** The bits of an offset that the largest value leaves for the tails. */
    private static final int TAIL_BITS = 11;

    private static final int MAX_ID_BYTES = (1 << TAIL_BITS) - 1;
    /** A row's cell and offset. */
    private static final int FIXED_BYTES = Long.BYTES + Integer.BYTES;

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

    // As in the packing, so that any column can be found without waiting for it.
    private short prefixBytes;
    private short headerBytes;

    Block(NameHash hasher) {
        this.hasher = hasher;
    }

    static int tailBytes(int offset) {
        return offset & MAX_ID_BYTES;
    }

    static int valueBytes(int offset) {
        return offset >>> TAIL_BITS;
    }

    int offsetAt(int row) {
        return cellsAt + Long.BYTES * size + Integer.BYTES * row;
    }

    int packingAt() {
        return cellsAt + FIXED_BYTES * size;
    }

    int headerAt(int row) {
        return packingAt() + Packs.PACKING_BYTES + prefixBytes + headerBytes * row;
    }

    int tailAt(int row) {
        return headerAt(size) + tailBytes(offset(row));
    }

    int prefixBytes() {
        return prefixBytes;
    }

    int headerBytes() {
        return headerBytes;
    }

    /** The tails and values of the rows before this one. */
    int offset(int row) {
        return row == 0 ? 0 : row == size ? end : (int) INT.get(data, offsetAt(row - 1));
    }

    /** The tails and values of these rows, as an offset. */
    int lengths(long rows) {
        if (rows == first(size)) {
            // The array may be far from the cache.
            return end;
        }
        int total = 0;
        for (long rest = rows; rest != 0; rest = RowSets.laterRuns(rest)) {
            total += offset(RowSets.runEnd(rest)) - offset(RowSets.runStart(rest));
        }
        return total;
    }

    /** The most that these rows take in a reply. */
    int packBytes(long rows, boolean withValues) {
        int lengths = lengths(rows);
        int count = Long.bitCount(rows);
        int rest = withValues ? (prefixBytes + Packs.LENGTH_BYTES) * count + valueBytes(lengths) : prefixBytes;
        return count == 0
                ? 0
                : Packs.SIZES_BYTES + Packs.PACKING_BYTES + headerBytes * count + tailBytes(lengths) + rest;
    }

    @Override
    long cell(int row) {
        return (long) LONG.get(data, cellsAt + Long.BYTES * row);
    }

    @Override
    long hash(int row) {
        return hasher.of(this, row);
    }

    /** Cheaper than the key's hash, for finding repeats. The scratch must have room for any id. */
    long idHash(int row, byte[] scratch) {
        return ID_HASH.of(scratch, 0, copyId(row, scratch, 0));
    }

    Packs.Field lats() {
        return Packs.lats(data, packingAt());
    }

    Packs.Field lons() {
        return Packs.lons(data, packingAt());
    }

    /** A loop over rows is quicker with {@link #lats}. */
    double lat(int row) {
        return lats().degrees(data, headerAt(row));
    }

    double lon(int row) {
        return lons().degrees(data, headerAt(row));
    }

    long version(int row) {
        return Packs.versions(data, packingAt()).of(data, headerAt(row));
    }

    int idBytes(int row) {
        return prefixBytes + tailBytes(offset(row + 1) - offset(row));
    }

    /** The first row after this one that is on another position. */
    int pileEnd(int row) {
        return row + 1 + Long.numberOfTrailingZeros(~(repeats >>> row >>> 1));
    }

    /** In the stored layout of {@link Rows}. */
    byte[] copy(int row) {
        byte[] whole = new byte[Rows.HEADER_BYTES + idBytes(row) + valueBytes(offset(row + 1) - offset(row))];
        int valueAt = copyWithoutValue(row, whole, 0);
        System.arraycopy(data, valueBytes(offset(row)), whole, valueAt, whole.length - valueAt);
        return whole;
    }

    /** Writes the stored header and the id, and returns their end. */
    int copyWithoutValue(int row, byte[] into, int at) {
        int valueBytes = valueBytes(offset(row + 1) - offset(row));
        Rows.putHeader(into, at, lat(row), lon(row), version(row), idBytes(row), valueBytes);
        return copyId(row, into, at + Rows.HEADER_BYTES);
    }

    /** Returns where the copy ends. */
    int copyId(int row, byte[] into, int at) {
        int tail = idBytes(row) - prefixBytes;
        System.arraycopy(data, packingAt() + Packs.PACKING_BYTES, into, at, prefixBytes);
        System.arraycopy(data, tailAt(row), into, at + prefixBytes, tail);
        return at + prefixBytes + tail;
    }

    boolean hasSameId(int row, Block other, int otherRow) {
        byte[] id = new byte[other.idBytes(otherRow)];
        return compareId(row, id, 0, other.copyId(otherRow, id, 0)) == 0;
    }

    boolean hasRoom(byte[] row) {
        int idBytes = Rows.idBytes(row, 0);
        return size < MAX_ROWS
                && mostBytes(size + 1, bytes() + idBytes + Rows.valueBytes(row, 0)) <= MAX_BYTES
                && allIdBytes() + idBytes <= MAX_ID_BYTES;
    }

    /** Replaces a row if the new one has the same size and position. */
    boolean overwrite(int at, byte[] row) {
        boolean fits = offset(at + 1) - offset(at) == lengthsOf(row)
                && lat(at) == Rows.lat(row, 0)
                && lon(at) == Rows.lon(row, 0);
        if (fits) {
            suit(row);
            fill(at, row);
        }
        return fits;
    }

    void insert(int at, long cell, byte[] row) {
        suit(row);
        open(at, lengthsOf(row));
        LONG.set(data, cellsAt + Long.BYTES * at, cell);
        fill(at, row);
        repeats = (repeats & first(at)) | (repeats & ~first(at)) << 1;
        markRepeat(at);
        markRepeat(at + 1);
    }

    byte[] remove(int at) {
        byte[] row = copy(at);
        close(at);
        repeats = (repeats & first(at)) | ((repeats >>> 1) & ~first(at));
        markRepeat(at);
        return row;
    }

    @Override
    Block cut(int from) {
        Block rest = new Block(hasher);
        if (from < size) {
            rest.append(this, from);
            Unpacked kept = new Unpacked(from, allIdBytes()).add(this, 0, from);
            end = offset(from);
            size = from;
            repeats &= first(from);
            if (from > 0) {
                pack(kept, kept.packer(), valueBytes(end));
            }
        }
        return rest;
    }

    @Override
    Block splitOff(Key from) {
        return cut(rank(from));
    }

    @Override
    boolean isSparse() {
        return size < MAX_ROWS / 3 && mostBytes(size, bytes()) < MAX_BYTES / 3;
    }

    @Override
    boolean absorb(Node sibling) {
        Block next = (Block) sibling;
        if (size + next.size > MAX_ROWS * 7 / 8
                || mostBytes(size + next.size, bytes() + next.bytes()) > MAX_BYTES * 7 / 8
                || allIdBytes() + next.allIdBytes() > MAX_ID_BYTES * 7 / 8) {
            return false;
        }
        append(next, 0);
        return true;
    }

    @Override
    void measure(double[] boxes, int slot) {
        Boxes.clear(boxes, slot);
        Packs.Field lats = lats();
        Packs.Field lons = lons();
        for (int row = 0; row < size; row = pileEnd(row)) {
            Boxes.include(boxes, slot, lats.degrees(data, headerAt(row)), lons.degrees(data, headerAt(row)));
        }
    }

    @Override
    long count() {
        return size;
    }

    @Override
    long bytes() {
        return (long) allIdBytes() + valueBytes(end);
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
        return Prefetch.lines(data, cellsAt, tailAt(size));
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
        int seam = Math.min(to, from + prefixBytes);
        int order = Arrays.compareUnsigned(data, headerAt(0) - prefixBytes, headerAt(0), id, from, seam);
        return order != 0 ? order : Arrays.compareUnsigned(data, tailAt(row), tailAt(row + 1), id, seam, to);
    }

    /** What rows with so many bytes of ids and values take under the worst packing. */
    private static long mostBytes(int rows, long bytes) {
        return Packs.PACKING_BYTES + (long) (FIXED_BYTES + Packs.MAX_HEADER_BYTES) * rows + bytes;
    }

    private int allIdBytes() {
        return prefixBytes * size + tailBytes(end);
    }

    private int lengthsOf(byte[] row) {
        return (Rows.valueBytes(row, 0) << TAIL_BITS) + Rows.idBytes(row, 0) - prefixBytes;
    }

    private int used() {
        return data.length - cellsAt + valueBytes(end);
    }

    private void fill(int at, byte[] row) {
        int tailFrom = Rows.HEADER_BYTES + prefixBytes;
        int valueFrom = Rows.HEADER_BYTES + Rows.idBytes(row, 0);
        Packs.putHeader(data, packingAt(), headerAt(at), row, 0);
        System.arraycopy(row, tailFrom, data, tailAt(at), valueFrom - tailFrom);
        System.arraycopy(row, valueFrom, data, valueBytes(offset(at)), row.length - valueFrom);
    }

    /** Changes the packing if it cannot express the row. */
    private void suit(byte[] row) {
        if (size > 0 && Packs.suits(data, packingAt(), row)) {
            return;
        }
        Unpacked own = new Unpacked(size, allIdBytes()).add(this, 0, size);
        Packer packer = size == 0 ? new Packer(row, 0) : own.packer();
        packer.include(row, 0);
        pack(own, packer, valueBytes(end));
    }

    /** Copies in the other block's rows from {@code from} on. */
    private void append(Block other, int from) {
        int seam = size;
        int values = valueBytes(end);
        int valuesFrom = valueBytes(other.offset(from));
        int added = valueBytes(other.end) - valuesFrom;
        Unpacked all = new Unpacked(size + other.size - from, allIdBytes() + other.allIdBytes())
                .add(this, 0, size)
                .add(other, from, other.size);
        pack(all, all.packer(), values + added);
        System.arraycopy(other.data, valuesFrom, data, values, added);
        repeats |= (other.repeats >>> from) << seam;
        markRepeat(seam);
    }

    /** Writes every column anew but the values, for which it leaves this much room. */
    private void pack(Unpacked rows, Packer packer, int valueBytes) {
        size = rows.size;
        prefixBytes = (short) (packer.packingBytes() - Packs.PACKING_BYTES);
        headerBytes = (short) packer.headerBytes();
        int headBytes = packer.packingBytes() + (FIXED_BYTES + headerBytes - prefixBytes) * size + rows.idBytes();
        int needed = headBytes + valueBytes;
        if (needed > data.length || SpareArrays.isTooLarge(data, needed)) {
            moveTo(SpareArrays.take(needed), 0);
        }
        cellsAt = data.length - headBytes;
        packer.write(data, packingAt());
        end = 0;
        for (int row = 0, at = 0; row < size; row++, at = rows.after(at)) {
            int tail = Rows.idBytes(rows.rows, at) - prefixBytes;
            Packs.putHeader(data, packingAt(), headerAt(row), rows.rows, at);
            System.arraycopy(rows.rows, rows.after(at) - tail, data, headerAt(size) + tailBytes(end), tail);
            end += (Rows.valueBytes(rows.rows, at) << TAIL_BITS) + tail;
            LONG.set(data, cellsAt + Long.BYTES * row, rows.cells[row]);
            INT.set(data, offsetAt(row), end);
        }
    }

    /** Makes room in every column for a row whose tail and value have these lengths. */
    private void open(int at, int lengths) {
        int headBytes = FIXED_BYTES + headerBytes + tailBytes(lengths);
        int needed = used() + headBytes + valueBytes(lengths);
        if (needed > data.length) {
            moveTo(SpareArrays.take(needed), data.length - cellsAt);
        }
        int cell = cellsAt + Long.BYTES * at;
        int start = offset(at);
        shift(valueBytes(start), valueBytes(end), valueBytes(lengths));
        shift(cellsAt, cell, -headBytes);
        shift(cell, offsetAt(at), Long.BYTES - headBytes);
        shift(offsetAt(at), headerAt(at), FIXED_BYTES - headBytes);
        shift(headerAt(at), headerAt(size) + tailBytes(start), -tailBytes(lengths));
        cellsAt -= headBytes;
        size++;
        end += lengths;
        INT.set(data, offsetAt(at), start);
        addToOffsets(at, lengths);
    }

    /** The reverse of {@link #open}. */
    private void close(int at) {
        int start = offset(at);
        int lengths = offset(at + 1) - start;
        int headBytes = FIXED_BYTES + headerBytes + tailBytes(lengths);
        int cell = cellsAt + Long.BYTES * at;
        shift(valueBytes(start + lengths), valueBytes(end), -valueBytes(lengths));
        shift(headerAt(at + 1), headerAt(size) + tailBytes(start), tailBytes(lengths));
        shift(offsetAt(at + 1), headerAt(at), headBytes - FIXED_BYTES);
        shift(cell + Long.BYTES, offsetAt(at), headBytes - Long.BYTES);
        shift(cellsAt, cell, headBytes);
        cellsAt += headBytes;
        size--;
        end -= lengths;
        addToOffsets(at, -lengths);
        if (size > 0 && SpareArrays.isTooLarge(data, used())) {
            moveTo(SpareArrays.take(used()), data.length - cellsAt);
        }
    }

    private void shift(int from, int to, int by) {
        System.arraycopy(data, from, data, from + by, to - from);
    }

    private void addToOffsets(int from, int lengths) {
        for (int at = offsetAt(from); at < packingAt(); at += Integer.BYTES) {
            INT.set(data, at, (int) INT.get(data, at) + lengths);
        }
    }

    /** Takes along the values, and so many of the last bytes. */
    private void moveTo(byte[] array, int headBytes) {
        System.arraycopy(data, 0, array, 0, valueBytes(end));
        System.arraycopy(data, data.length - headBytes, array, array.length - headBytes, headBytes);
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
