package dev.meander.index;

import static dev.meander.index.RowSets.first;

import dev.meander.protocol.Attributes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A 16-bit <em>code</em> for each field of each row of a block, by which a condition decides nearly all rows without
 * reading them (a column sketch). Codes are bit-sliced: one word holds the same bit of all 64 rows, so comparing them all
 * with a constant takes 16 steps. A number's code is its half-precision float, which keeps the order. Any other value's is
 * a hash.
 *
 * <p>A sketch is one array with a <em>column</em> for each name: the name, three sets of rows, and the slices. Null stands
 * for no fields. A column stays until the sketch is made anew, so a name without one is in no row unless the sketch is
 * {@link #isFull full}.
 */
final class Sketches {
    static final int NAME_WORDS = Attributes.MAX_NAME_BYTES / Long.BYTES;

    /** The rows in which the field is a number. */
    static final int NUMBERS = NAME_WORDS;

    /** Those in which it is a text or a boolean. */
    static final int OTHERS = NUMBERS + 1;

    /** Of the numbers, those that equal their codes. Of the others, some that are equal wherever their codes are. */
    static final int EXACT = OTHERS + 1;

    /** The highest bit first. */
    private static final int SLICES = EXACT + 1;

    private static final int CODE_BITS = 16;
    private static final int WORDS = SLICES + CODE_BITS;

    private Sketches() {}

    /** For a block's column of attributes. */
    static long @Nullable [] of(byte @Nullable [] attributes, int size) {
        long[] sketch = null;
        for (int row = 0; attributes != null && row < size; row++) {
            sketch = enter(sketch, attributes, size, row);
        }
        return sketch;
    }

    /** Makes an empty place for a row, before those from there on. */
    static void open(long @Nullable [] sketch, int row) {
        long before = first(row);
        for (int column = 0; sketch != null && column < sketch.length; column += WORDS) {
            for (int at = column + NUMBERS; at < column + WORDS; at++) {
                sketch[at] = (sketch[at] & before) | (sketch[at] & ~before) << 1;
            }
        }
    }

    /** Takes a row and its place away. */
    static void close(long @Nullable [] sketch, int row) {
        long before = first(row);
        for (int column = 0; sketch != null && column < sketch.length; column += WORDS) {
            for (int at = column + NUMBERS; at < column + WORDS; at++) {
                sketch[at] = (sketch[at] & before) | (sketch[at] >>> 1 & ~before);
            }
        }
    }

    /** Fills the empty place of a row from the block's column of attributes, which has it already. */
    static long @Nullable [] enter(long @Nullable [] sketch, byte[] attributes, int size, int row) {
        long[] grown = sketch;
        int end = AttributeColumn.start(attributes, size, row + 1);
        for (int at = Attributes.afterDeadline(attributes, AttributeColumn.start(attributes, size, row), end);
                at < end;
                at = Attributes.next(attributes, at)) {
            long[] name = name(attributes, at);
            int column = find(grown, name);
            if (grown == null || (column < 0 && !isFull(grown))) {
                column = grown == null ? 0 : grown.length;
                grown = grown == null ? new long[WORDS] : Arrays.copyOf(grown, column + WORDS);
                System.arraycopy(name, 0, grown, column, NAME_WORDS);
            }
            if (column >= 0) {
                int code = code(attributes, at);
                boolean number = Attributes.isNumber(attributes, at);
                long alike = number ? 0 : grown[column + OTHERS] & grown[column + EXACT] & equal(grown, column, code);
                boolean exact = number
                        ? isExact(attributes, at)
                        : alike == 0 || hasEntry(attributes, size, Long.numberOfTrailingZeros(alike), at);
                grown[column + (number ? NUMBERS : OTHERS)] |= 1L << row;
                grown[column + EXACT] |= exact ? 1L << row : 0;
                for (int slice = 0; slice < CODE_BITS; slice++) {
                    grown[column + SLICES + slice] |= bit(code, slice) & 1L << row;
                }
            }
        }
        return grown;
    }

    /** Where the column of this name starts, or -1. */
    static int find(long @Nullable [] sketch, long[] name) {
        for (int column = 0; sketch != null && column < sketch.length; column += WORDS) {
            long differing = 0;
            for (int word = 0; word < NAME_WORDS; word++) {
                differing |= sketch[column + word] ^ name[word];
            }
            if (differing == 0) {
                return column;
            }
        }
        return -1;
    }

    static boolean isFull(long[] sketch) {
        return sketch.length == WORDS * Attributes.MAX_FIELDS;
    }

    /** The rows that have this code, and any that lack the field. */
    static long equal(long[] sketch, int column, int code) {
        long differing = 0;
        for (int slice = 0; slice < CODE_BITS; slice++) {
            differing |= sketch[column + SLICES + slice] ^ bit(code, slice);
        }
        return ~differing;
    }

    /** The rows whose code is higher. */
    static long above(long[] sketch, int column, int code) {
        long higher = 0;
        for (int slice = CODE_BITS - 1; slice >= 0; slice--) {
            long ones = sketch[column + SLICES + slice];
            long wanted = bit(code, slice);
            // A bit that differs overrules all lower ones.
            higher = (ones & ~wanted) | (higher & ~(ones ^ wanted));
        }
        return higher;
    }

    /** Those of these rows that have the highest code among them, or the lowest. */
    static long extreme(long[] sketch, int column, long rows, boolean highest) {
        long left = rows;
        for (int slice = 0; slice < CODE_BITS; slice++) {
            long better = left & (sketch[column + SLICES + slice] ^ (highest ? 0 : -1));
            left = better == 0 ? left : better;
        }
        return left;
    }

    /** Of an entry of {@link Attributes}, padded with zeros. */
    static long[] name(byte[] entry, int at) {
        long[] words = new long[NAME_WORDS];
        for (int i = 0; i < entry[at]; i++) {
            words[i / Long.BYTES] |= (long) entry[at + 1 + i] << (Byte.SIZE * (i % Long.BYTES));
        }
        return words;
    }

    static int code(byte[] entry, int at) {
        return Attributes.isNumber(entry, at)
                ? code(Attributes.number(entry, at))
                : Attributes.valueHash(entry, at) >>> CODE_BITS;
    }

    static int code(double number) {
        short half = half(number);
        int magnitude = half & Short.MAX_VALUE;
        // Both zeros get the middle code.
        return (1 << (CODE_BITS - 1)) + (half < 0 ? -magnitude : magnitude);
    }

    /** Whether a number is all that its code says. */
    static boolean isExact(byte[] entry, int at) {
        double number = Attributes.number(entry, at);
        return Float.float16ToFloat(half(number)) == number;
    }

    static int memoryBytes(long @Nullable [] sketch) {
        return sketch == null ? 0 : Node.ARRAY_HEADER_BYTES + Long.BYTES * sketch.length;
    }

    private static short half(double number) {
        return Float.floatToFloat16((float) number);
    }

    /** All ones or all zeros. */
    private static long bit(int code, int slice) {
        return -(long) (code >>> (CODE_BITS - 1 - slice) & 1);
    }

    /** Whether a row has the same name and value as the entry at that offset. */
    private static boolean hasEntry(byte[] attributes, int size, int row, int entry) {
        int end = AttributeColumn.start(attributes, size, row + 1);
        for (int at = AttributeColumn.start(attributes, size, row); at < end; at = Attributes.next(attributes, at)) {
            if (Arrays.equals(
                    attributes,
                    at,
                    Attributes.next(attributes, at),
                    attributes,
                    entry,
                    Attributes.next(attributes, entry))) {
                return true;
            }
        }
        return false;
    }
}
