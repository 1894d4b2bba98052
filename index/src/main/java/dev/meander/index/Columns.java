package dev.meander.index;

import static dev.meander.index.RowSets.first;

import dev.meander.protocol.Packer;
import dev.meander.protocol.Packs;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Uuids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The rows of a {@link Block}, as columns in one array:
 *
 * <pre>values | spare room | cells | offsets | packing | headers | tails</pre>
 *
 * The last three are those of {@link Packs}, so a reply is made by copying them. An <em>offset</em>
 * is where a row's tail and value end in their columns, joined so that one addition moves both. If every id ends with a
 * UUID, the tails hold those packed ({@link Uuids}), and differ from a reply's.
 *
 * <p>A block extends this in place of holding one, which would cost every search another cache miss.
 */
abstract sealed class Columns extends Node permits Block {
    /** The bits of an offset that the largest value leaves for the tails. */
    private static final int TAIL_BITS = 11;

    /** Of all ids together. */
    static final int MAX_ID_BYTES = (1 << TAIL_BITS) - 1;

    /** A row's cell and offset. */
    private static final int FIXED_BYTES = Long.BYTES + Integer.BYTES;

    private static final byte[] EMPTY = {};
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    byte[] data = EMPTY;

    private int cellsAt;
    /** The offset at which the last row ends. */
    private int end;

    // As in the packing, so that any column can be found without waiting for it.
    private short prefixBytes;
    private byte headerBytes;

    /** What each tail saves by packing its UUID, or 0 if none is packed. */
    private byte savedBytes;

    static int tailBytes(int offset) {
        return offset & MAX_ID_BYTES;
    }

    static int valueBytes(int offset) {
        return offset >>> TAIL_BITS;
    }

    /** What rows with so many bytes of ids and values take under the worst packing. */
    static long mostBytes(int rows, long bytes) {
        return Packs.PACKING_BYTES + (long) (FIXED_BYTES + Packs.MAX_HEADER_BYTES) * rows + bytes;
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
                : Packs.SIZES_BYTES
                        + Packs.PACKING_BYTES
                        + (headerBytes + savedBytes) * count
                        + tailBytes(lengths)
                        + rest;
    }

    @Override
    long cell(int row) {
        return (long) LONG.get(data, cellsAt + Long.BYTES * row);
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
        return prefixBytes + savedBytes + tailBytes(offset(row + 1) - offset(row));
    }

    int allIdBytes() {
        return (prefixBytes + savedBytes) * size + tailBytes(end);
    }

    @Override
    long bytes() {
        return (long) allIdBytes() + valueBytes(end);
    }

    @Override
    int prefetch() {
        return Prefetch.lines(data, cellsAt, tailAt(size));
    }

    /** In the stored layout of {@link Rows}, with room for so many bytes of attributes. */
    byte[] copy(int row, int attributeBytes) {
        int valueBytes = valueBytes(offset(row + 1) - offset(row));
        byte[] whole = new byte[Rows.HEADER_BYTES + idBytes(row) + valueBytes + attributeBytes];
        int valueAt = copyWithoutValue(row, whole, 0);
        System.arraycopy(data, valueBytes(offset(row)), whole, valueAt, valueBytes);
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
        System.arraycopy(data, packingAt() + Packs.PACKING_BYTES, into, at, prefixBytes);
        return copyTails(row, row + 1, into, at + prefixBytes);
    }

    /** Copies the whole ids of these rows. Returns where they end, and may write {@link Packs#SPILL_BYTES} past that. */
    int copyIds(int from, int to, byte[] into, int at) {
        return savedBytes == 0
                ? Packs.copyIds(data, packingAt(), headerAt(from), tailAt(from), to - from, into, at)
                : unpackIds(from, to, prefixBytes, into, at);
    }

    /** Writes the lengths of these rows' values as a reply has them, and returns where they end. */
    int copyValueLengths(int from, int to, byte[] into, int at) {
        byte[] bytes = data;
        int offsets = offsetAt(from);
        int before = valueBytes(offset(from));
        for (int i = 0; i < to - from; i++) {
            int after = valueBytes((int) INT.get(bytes, offsets + Integer.BYTES * i));
            Packs.putLength(into, at + Packs.LENGTH_BYTES * i, after - before);
            before = after;
        }
        return at + Packs.LENGTH_BYTES * (to - from);
    }

    /** Copies the tails of these rows as a reply has them, and returns where they end. */
    int copyTails(int from, int to, byte[] into, int at) {
        if (savedBytes != 0) {
            return unpackIds(from, to, 0, into, at);
        }
        int bytes = tailBytes(offset(to) - offset(from));
        System.arraycopy(data, tailAt(from), into, at, bytes);
        return at + bytes;
    }

    /** Writes each row's tail, after so much of the prefix. */
    private int unpackIds(int from, int to, int prefix, byte[] into, int start) {
        byte[] bytes = data;
        int tail = tailAt(from);
        boolean onlyUuids = prefix == 0 && tailBytes(end) == Uuids.PACKED_BYTES * size;
        int at = start;
        for (int row = from; row < to; row++, tail += Uuids.PACKED_BYTES, at += Uuids.TEXT_BYTES) {
            if (!onlyUuids) {
                int plain = tailAt(row + 1) - tail - Uuids.PACKED_BYTES;
                System.arraycopy(bytes, packingAt() + Packs.PACKING_BYTES, into, at, prefix);
                System.arraycopy(bytes, tail, into, at + prefix, plain);
                tail += plain;
                at += prefix + plain;
            }
            Uuids.unpack(bytes, tail, into, at);
        }
        return at;
    }

    byte[] id(int row) {
        byte[] id = new byte[idBytes(row)];
        copyId(row, id, 0);
        return id;
    }

    int compareId(int row, byte[] id, int from, int to) {
        if (savedBytes != 0) {
            return Arrays.compareUnsigned(id(row), 0, idBytes(row), id, from, to);
        }
        int seam = Math.min(to, from + prefixBytes);
        int order = Arrays.compareUnsigned(data, headerAt(0) - prefixBytes, headerAt(0), id, from, seam);
        return order != 0 ? order : Arrays.compareUnsigned(data, tailAt(row), tailAt(row + 1), id, seam, to);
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

    void add(int at, long cell, byte[] row) {
        suit(row);
        open(at, lengthsOf(row));
        LONG.set(data, cellsAt + Long.BYTES * at, cell);
        fill(at, row);
    }

    /** Fills empty columns with these rows, whose values are so many of the array's first bytes. */
    void setRows(Unpacked rows, byte[] values, int valueBytes) {
        pack(rows, rows.packer(), rows.allHaveUuids(), valueBytes);
        System.arraycopy(values, 0, data, 0, valueBytes);
    }

    /** The reverse of {@link #open}. */
    void drop(int at) {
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

    /** Drops the rows after the first so many. */
    void truncate(int count) {
        Unpacked kept = new Unpacked(count, allIdBytes()).add(this, 0, count);
        end = offset(count);
        size = (byte) count;
        if (count > 0) {
            pack(kept, kept.packer(), kept.allHaveUuids(), valueBytes(end));
        }
    }

    /** Copies in the other's rows from {@code from} on. */
    void append(Columns other, int from) {
        int values = valueBytes(end);
        int valuesFrom = valueBytes(other.offset(from));
        int added = valueBytes(other.end) - valuesFrom;
        Unpacked all = new Unpacked(size + other.size - from, allIdBytes() + other.allIdBytes())
                .add(this, 0, size)
                .add(other, from, other.size);
        pack(all, all.packer(), all.allHaveUuids(), values + added);
        System.arraycopy(other.data, valuesFrom, data, values, added);
    }

    private int lengthsOf(byte[] row) {
        return (Rows.valueBytes(row, 0) << TAIL_BITS) + Rows.idBytes(row, 0) - prefixBytes - savedBytes;
    }

    private int used() {
        return data.length - cellsAt + valueBytes(end);
    }

    private void fill(int at, byte[] row) {
        int valueFrom = Rows.HEADER_BYTES + Rows.idBytes(row, 0);
        Packs.putHeader(data, packingAt(), headerAt(at), row, 0);
        putTail(tailAt(at), row, 0);
        System.arraycopy(row, valueFrom, data, valueBytes(offset(at)), Rows.valueBytes(row, 0));
    }

    /** Writes the tail of the stored row at {@code at}, and returns its length. */
    private int putTail(int tailAt, byte[] rows, int at) {
        int from = at + Rows.HEADER_BYTES + prefixBytes;
        int bytes = Rows.idBytes(rows, at) - prefixBytes - savedBytes;
        int plain = savedBytes == 0 ? bytes : bytes - Uuids.PACKED_BYTES;
        System.arraycopy(rows, from, data, tailAt, plain);
        if (savedBytes != 0) {
            Uuids.pack(rows, from + plain, data, tailAt + plain);
        }
        return bytes;
    }

    /** Changes the packing if it cannot express the row. */
    private void suit(byte[] row) {
        if (size > 0 && Packs.suits(data, packingAt(), row) && (savedBytes == 0 || hasUuidInTail(row))) {
            return;
        }
        Unpacked own = new Unpacked(size, allIdBytes()).add(this, 0, size);
        Packer packer = size == 0 ? new Packer(row, 0) : own.packer();
        packer.include(row, 0);
        pack(own, packer, Unpacked.hasUuid(row, 0) && own.allHaveUuids(), valueBytes(end));
    }

    private boolean hasUuidInTail(byte[] row) {
        return Rows.idBytes(row, 0) - prefixBytes >= Uuids.TEXT_BYTES && Unpacked.hasUuid(row, 0);
    }

    /** Writes every column anew but the values, for which it leaves this much room. */
    private void pack(Unpacked rows, Packer packer, boolean uuids, int valueBytes) {
        packer.endPrefixBefore(uuids ? Uuids.TEXT_BYTES : 0);
        savedBytes = (byte) (uuids ? Uuids.SAVED_BYTES : 0);
        size = (byte) rows.size;
        prefixBytes = (short) (packer.packingBytes() - Packs.PACKING_BYTES);
        headerBytes = (byte) packer.headerBytes();
        int headBytes =
                packer.packingBytes() + (FIXED_BYTES + headerBytes - prefixBytes - savedBytes) * size + rows.idBytes();
        int needed = headBytes + valueBytes;
        if (needed > data.length || SpareArrays.isTooLarge(data, needed)) {
            moveTo(SpareArrays.take(needed), 0);
        }
        cellsAt = data.length - headBytes;
        packer.write(data, packingAt());
        end = 0;
        for (int row = 0, at = 0; row < size; row++, at = rows.after(at)) {
            Packs.putHeader(data, packingAt(), headerAt(row), rows.rows, at);
            int tail = putTail(headerAt(size) + tailBytes(end), rows.rows, at);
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
}
