package dev.meander.index;

import dev.meander.protocol.Filter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The attributes of a block's rows, in an array of their own, so that a filter reads a few consecutive cache lines and
 * no values. It has where each row's end, and then all of them. A block whose rows have none
 * has null for its column. Methods take the number of rows that the column has before the call.
 */
final class AttributeColumn {
    private static final int END_BYTES = Character.BYTES;
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private AttributeColumn() {}

    /** The attributes of the rows before this one. */
    static int offset(byte @Nullable [] column, int row) {
        return column == null || row == 0 ? 0 : (char) CHAR.get(column, END_BYTES * (row - 1));
    }

    /** Where a row's attributes start in the array. */
    static int start(byte @Nullable [] column, int size, int row) {
        return END_BYTES * size + offset(column, row);
    }

    /** Of the attributes of a set of rows. */
    static int bytes(byte[] column, long rows) {
        int total = 0;
        for (long rest = rows; rest != 0; rest = RowSets.laterRuns(rest)) {
            total += offset(column, RowSets.runEnd(rest)) - offset(column, RowSets.runStart(rest));
        }
        return total;
    }

    /** Those of the candidate rows that match. */
    static long select(byte[] column, int size, long candidates, Filter filter) {
        if (Long.bitCount(candidates) > 1) {
            Prefetch.keep(Prefetch.lines(column, 0, start(column, size, size)));
        }
        long matching = 0;
        for (long rest = candidates; rest != 0; rest &= rest - 1) {
            int row = Long.numberOfTrailingZeros(rest);
            if (filter.matches(column, start(column, size, row), start(column, size, row + 1))) {
                matching |= 1L << row;
            }
        }
        return matching;
    }

    /** With a new row, whose attributes are the source's bytes from {@code from} to {@code to}. */
    static byte @Nullable [] insert(byte @Nullable [] column, int size, int row, byte[] source, int from, int to) {
        if (column == null && from == to) {
            return null;
        }
        int used = start(column, size, size);
        byte[] grown = resized(column, used, used + END_BYTES + to - from);
        int at = start(grown, size, row);
        int offset = offset(grown, row);
        System.arraycopy(grown, at, grown, at + END_BYTES + to - from, used - at);
        System.arraycopy(grown, END_BYTES * row, grown, END_BYTES * (row + 1), at - END_BYTES * row);
        System.arraycopy(source, from, grown, at + END_BYTES, to - from);
        setEnd(grown, row, offset);
        addToEnds(grown, row, size + 1, to - from);
        return grown;
    }

    static byte @Nullable [] remove(byte @Nullable [] column, int size, int row) {
        if (column == null) {
            return null;
        }
        int used = start(column, size, size);
        int at = start(column, size, row);
        int bytes = start(column, size, row + 1) - at;
        if (bytes == offset(column, size)) {
            SpareArrays.give(column);
            return null;
        }
        System.arraycopy(column, END_BYTES * (row + 1), column, END_BYTES * row, at - END_BYTES * (row + 1));
        System.arraycopy(column, at + bytes, column, at - END_BYTES, used - at - bytes);
        addToEnds(column, row, size - 1, -bytes);
        return resized(column, used - END_BYTES - bytes, used - END_BYTES - bytes);
    }

    /** A new column of the first so many rows of one, and then the rows of another from {@code from} on. */
    static byte @Nullable [] join(
            byte @Nullable [] one, int size, int count, byte @Nullable [] other, int otherSize, int from) {
        int bytes = offset(one, count);
        int otherBytes = offset(other, otherSize) - offset(other, from);
        if (bytes + otherBytes == 0) {
            return null;
        }
        int rows = count + otherSize - from;
        byte[] joined = SpareArrays.take(END_BYTES * rows + bytes + otherBytes);
        for (int row = 0; row < rows; row++) {
            int end = row < count
                    ? offset(one, row + 1)
                    : bytes + offset(other, from + row - count + 1) - offset(other, from);
            setEnd(joined, row, end);
        }
        if (one != null) {
            System.arraycopy(one, END_BYTES * size, joined, END_BYTES * rows, bytes);
        }
        if (other != null) {
            System.arraycopy(other, start(other, otherSize, from), joined, END_BYTES * rows + bytes, otherBytes);
        }
        return joined;
    }

    /** An array that suits so many bytes, with those in use kept. */
    private static byte[] resized(byte @Nullable [] column, int used, int needed) {
        if (column != null && needed <= column.length && !SpareArrays.isTooLarge(column, needed)) {
            return column;
        }
        byte[] array = SpareArrays.take(needed);
        if (column == null) {
            Arrays.fill(array, 0, used, (byte) 0);
        } else {
            System.arraycopy(column, 0, array, 0, used);
            SpareArrays.give(column);
        }
        return array;
    }

    private static void setEnd(byte[] column, int row, int end) {
        CHAR.set(column, END_BYTES * row, (char) end);
    }

    private static void addToEnds(byte[] column, int from, int to, int bytes) {
        for (int row = from; row < to; row++) {
            setEnd(column, row, offset(column, row + 1) + bytes);
        }
    }
}
