package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What an item has beside its position and value, in the one layout that is sent, stored and searched. It is a list of
 * <em>entries</em> in the order of their names, one for each field:
 *
 * <pre>the name's length (1 byte) | the name | a tag (1) | what the tag calls for, little-endian</pre>
 *
 * An item without fields has no bytes at all. The entry with the empty name, which no field can have, is the item's
 * <em>deadline</em>: when it expires, in milliseconds since 1970. It may also hold a {@linkplain KeptVersions kept version}.
 * The entry named {@code #} is no field either: see {@link Outlines}.
 * Methods that take an offset read the entry that starts there.
 */
public final class Attributes {
    public static final int MAX_FIELDS = 16;
    public static final int MAX_NAME_BYTES = 32;
    public static final int MAX_TEXT_BYTES = 64;

    public static final byte[] NONE = {};

    /** The name of the mark of an outline. It comes before that of any field. */
    static final byte MARK = '#';

    private static final int FALSE = 0;
    private static final int TRUE = 1;

    /** Only in a patch, where it takes the field away. */
    private static final int REMOVED = 2;

    /** A whole number in 2 bytes. */
    private static final int SHORT = 3;

    private static final int DOUBLE = 4;

    /** For each number whose {@link FieldValues form} is a long. Release 0.4.0 has stored such numbers as doubles. */
    private static final int LONG = 5;

    /** Plus the text's length. */
    static final int TEXT = 32;

    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle DOUBLES =
            MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Is shown each field's name and then its value. Both names and texts are UTF-8, in an array that is not to be changed. */
    public interface Visitor {
        void name(byte[] bytes, int at, int length);

        void text(byte[] bytes, int at, int length);

        /** One whose {@link FieldValues form} is a double. */
        void number(double number);

        /** A boolean, or a number whose form is a long. */
        void other(Object value);
    }

    private Attributes() {}

    /** As {@link #fields}, but it makes no object for the usual field. */
    public static void visit(byte[] bytes, int from, int to, Visitor visitor) {
        for (int at = firstField(bytes, from, to); at < to; at = next(bytes, at)) {
            visitor.name(bytes, at + 1, bytes[at]);
            int tag = tag(bytes, at);
            if (tag >= TEXT) {
                visitor.text(bytes, valueAt(bytes, at), tag - TEXT);
            } else if (tag == SHORT || (tag == DOUBLE && !FieldValues.isLong(number(bytes, at)))) {
                visitor.number(number(bytes, at));
            } else {
                visitor.other(value(bytes, at));
            }
        }
    }

    /**
     * Encodes fields whose values are numbers, booleans or strings. A null removes its field in a patch, and is left out
     * otherwise.
     *
     * @throws IllegalArgumentException naming what is wrong; a {@link TooLargeException} if that is a size
     */
    public static byte[] of(Map<String, ? extends @Nullable Object> fields, boolean patch) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        new TreeMap<String, @Nullable Object>(fields).forEach((name, value) -> {
            byte[] entry = entry(name, value);
            out.writeBytes(patch || value != null ? entry : NONE);
        });
        byte[] bytes = out.toByteArray();
        check(bytes, patch);
        return bytes;
    }

    /** Each number comes in its one {@link FieldValues form}. */
    public static Map<String, Object> fields(byte[] bytes, int from, int to) {
        if (from == to) {
            return Map.of();
        }
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int at = firstField(bytes, from, to); at < to; at = next(bytes, at)) {
            fields.put(name(bytes, at), value(bytes, at));
        }
        return Collections.unmodifiableMap(fields);
    }

    /** 0 if it has none. */
    public static long deadline(byte[] bytes, int from, int to) {
        return afterDeadline(bytes, from, to) == from ? 0 : (long) number(bytes, from);
    }

    /** Until the deadline, at this time by the cluster's clock, and at least a millisecond. Null if there is none. */
    public static @Nullable Duration timeLeft(byte[] attributes, int from, int to, long nowMillis) {
        long deadline = deadline(attributes, from, to);
        return deadline == 0 ? null : Duration.ofMillis(Math.max(1, deadline - nowMillis));
    }

    /** For attributes that have none, though they may have a kept version. */
    public static ByteString withDeadline(ByteString attributes, long millis) {
        boolean keeps = hasDeadline(attributes);
        ByteString rest = keeps ? attributes.substring(2) : attributes;
        byte[] bytes = new byte[2 + Double.BYTES + rest.size()];
        bytes[1] = (byte) (keeps ? TEXT + Double.BYTES + Long.BYTES : DOUBLE);
        DOUBLES.set(bytes, 2, (double) millis);
        rest.copyTo(bytes, 2 + Double.BYTES);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    public static boolean hasDeadline(ByteString attributes) {
        return !attributes.isEmpty() && attributes.byteAt(0) == 0;
    }

    /** Whether a field's number is to be shown without a fraction. */
    public static boolean isWhole(double number) {
        return number == Math.rint(number) && Math.abs(number) <= 0x1p53;
    }

    public static int countFields(byte[] bytes) {
        int count = 0;
        for (int at = firstField(bytes, 0, bytes.length); at < bytes.length; at = next(bytes, at)) {
            count++;
        }
        return count;
    }

    /** The base with the patch's entries in place of its own. The result may have too many fields. */
    public static byte[] merge(byte[] base, byte[] patch) {
        if (patch.length == 0) {
            return base;
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream(base.length + patch.length);
        for (int old = 0, at = 0; old < base.length || at < patch.length; ) {
            int order = old == base.length ? 1 : at == patch.length ? -1 : compareNames(base, old, patch, at);
            if (order < 0) {
                out.write(base, old, next(base, old) - old);
            } else if (tag(patch, at) != REMOVED) {
                out.write(patch, at, next(patch, at) - at);
            }
            old = order <= 0 ? next(base, old) : old;
            at = order >= 0 ? next(patch, at) : at;
        }
        return out.toByteArray();
    }

    /**
     * For bytes from outside, before any other method reads them.
     *
     * @throws IllegalArgumentException as {@link #of} does
     */
    public static void check(byte[] bytes, boolean patch) {
        int kept = 0;
        int removed = 0;
        for (int at = 0, before = -1; at < bytes.length; before = at, at = next(bytes, at)) {
            checkEntry(bytes, at, patch);
            if (before >= 0 && compareNames(bytes, before, bytes, at) >= 0) {
                throw malformed();
            }
            if ((tag(bytes, at) == REMOVED ? ++removed : ++kept) > MAX_FIELDS) {
                throw new TooLargeException("an item has at most " + MAX_FIELDS + " fields");
            }
        }
    }

    /** Where the following entry starts. */
    public static int next(byte[] bytes, int at) {
        int tag = tag(bytes, at);
        return valueAt(bytes, at)
                + (tag >= TEXT ? tag - TEXT : tag == SHORT ? 2 : tag == DOUBLE || tag == LONG ? 8 : 0);
    }

    static boolean isRemoval(byte[] bytes, int at) {
        return tag(bytes, at) == REMOVED;
    }

    public static boolean isNumber(byte[] bytes, int at) {
        int tag = tag(bytes, at);
        return tag == SHORT || tag == DOUBLE || tag == LONG;
    }

    /** The nearest double, which keeps the order of numbers, but may be the same for several longs. */
    public static double number(byte[] bytes, int at) {
        return switch (tag(bytes, at)) {
            case SHORT -> (short) SHORTS.get(bytes, valueAt(bytes, at));
            case LONG -> (double) (long) LONGS.get(bytes, valueAt(bytes, at));
            default -> (double) DOUBLES.get(bytes, valueAt(bytes, at));
        };
    }

    /** The number less its {@link #number nearest double}. */
    static int roundedOff(byte[] bytes, int at) {
        double nearest = number(bytes, at);
        // Only 2^63 is beyond all longs.
        return isLong(bytes, at) ? (int) (whole(bytes, at) - (long) nearest) - (nearest == 0x1p63 ? 1 : 0) : 0;
    }

    public static int nameHash(byte[] bytes, int at) {
        return hash(bytes, at, at + 1 + bytes[at]);
    }

    /** Equal for equal texts, and for equal booleans. */
    public static int valueHash(byte[] bytes, int at) {
        return hash(bytes, valueAt(bytes, at) - 1, next(bytes, at));
    }

    static byte[] entry(String name, @Nullable Object value) {
        checkName(name);
        int valueAt = name.length() + 2;
        byte[] entry = new byte[valueAt + MAX_TEXT_BYTES];
        entry[0] = (byte) name.length();
        System.arraycopy(name.getBytes(US_ASCII), 0, entry, 1, name.length());
        entry[valueAt - 1] = (byte) putValue(name, value, entry, valueAt);
        return Arrays.copyOf(entry, next(entry, 0));
    }

    static void checkEntry(byte[] bytes, int at, boolean patch) {
        if (at >= bytes.length
                || bytes[at] < 0
                || valueAt(bytes, at) > bytes.length
                || next(bytes, at) > bytes.length) {
            throw malformed();
        }
        checkName(name(bytes, at));
        int tag = tag(bytes, at);
        boolean sound = switch (tag) {
            case FALSE, TRUE, SHORT -> true;
            case LONG -> FieldValues.of(whole(bytes, at)) instanceof Long;
            case REMOVED -> patch;
            case DOUBLE -> Double.isFinite(number(bytes, at));
            default ->
                tag >= TEXT && tag <= TEXT + MAX_TEXT_BYTES && Utf8.isWellFormed(bytes, valueAt(bytes, at), tag - TEXT);
        };
        if (!sound) {
            throw malformed();
        }
    }

    static String name(byte[] bytes, int at) {
        return new String(bytes, at + 1, bytes[at], US_ASCII);
    }

    static Object value(byte[] bytes, int at) {
        int tag = tag(bytes, at);
        if (tag >= TEXT) {
            return new String(bytes, valueAt(bytes, at), tag - TEXT, UTF_8);
        }
        if (tag == LONG) {
            return whole(bytes, at);
        }
        return isNumber(bytes, at) ? FieldValues.of(number(bytes, at)) : (Object) (tag == TRUE);
    }

    static boolean haveSameName(byte[] one, int at, byte[] other, int otherAt) {
        // Names are too short for a library call to pay.
        for (int i = 0; i <= one[at]; i++) {
            if (one[at + i] != other[otherAt + i]) {
                return false;
            }
        }
        return true;
    }

    /** The sign of a field's value less a condition's: texts go by their bytes, and false is before true. NaN if their types differ. */
    static double compareValues(byte[] one, int at, byte[] other, int otherAt) {
        if (isNumber(one, at) || isNumber(other, otherAt)) {
            return isNumber(one, at) && isNumber(other, otherAt) ? compareNumbers(one, at, other, otherAt) : Double.NaN;
        }
        int tag = tag(one, at);
        int otherTag = tag(other, otherAt);
        if (tag < TEXT || otherTag < TEXT) {
            return tag < TEXT && otherTag < TEXT ? tag - otherTag : Double.NaN;
        }
        return Arrays.compareUnsigned(
                one, valueAt(one, at), next(one, at), other, valueAt(other, otherAt), next(other, otherAt));
    }

    /**
     * A field that holds a double is compared as one. Release 0.4.0 rounded large whole numbers to doubles, so such a field
     * stands for every number that rounds to it. The exception is 2^63, which is beyond all longs, and is still stored so.
     */
    private static double compareNumbers(byte[] field, int at, byte[] other, int otherAt) {
        double number = number(field, at);
        double difference = number - number(other, otherAt);
        if (difference != 0) {
            return difference;
        }
        // They round to the same number, and a double is that number.
        if (number == 0x1p63 && isLong(field, at) != isLong(other, otherAt)) {
            return isLong(field, at) ? -1 : 1;
        }
        return isLong(field, at) ? Long.compare(whole(field, at), whole(other, otherAt)) : 0;
    }

    private static boolean isLong(byte[] bytes, int at) {
        return tag(bytes, at) == LONG;
    }

    private static long whole(byte[] bytes, int at) {
        return isLong(bytes, at) ? (long) LONGS.get(bytes, valueAt(bytes, at)) : (long) number(bytes, at);
    }

    /** Returns the tag. */
    private static int putValue(String name, @Nullable Object value, byte[] into, int at) {
        if (value == null) {
            return REMOVED;
        }
        if (value instanceof Boolean truth) {
            return truth ? TRUE : FALSE;
        }
        if (value instanceof Number given) {
            Number held = FieldValues.of(given);
            if (held instanceof Long whole) {
                LONGS.set(into, at, (long) whole);
                return LONG;
            }
            double number = held.doubleValue();
            if (!Double.isFinite(number)) {
                throw new IllegalArgumentException("field " + name + " must be a finite number, not " + number);
            }
            if (number == (short) number) {
                SHORTS.set(into, at, (short) number);
                return SHORT;
            }
            DOUBLES.set(into, at, number);
            return DOUBLE;
        }
        if (value instanceof String text) {
            byte[] bytes = text.getBytes(UTF_8);
            if (bytes.length > MAX_TEXT_BYTES) {
                throw new TooLargeException("the text of field " + name + " is " + bytes.length
                        + " bytes, over the limit of " + MAX_TEXT_BYTES + " bytes");
            }
            if (!new String(bytes, UTF_8).equals(text)) {
                throw new IllegalArgumentException("the text of field " + name + " is not valid Unicode");
            }
            System.arraycopy(bytes, 0, into, at, bytes.length);
            return TEXT + bytes.length;
        }
        throw new IllegalArgumentException("field " + name + " must be a number, true, false or a text");
    }

    /** Throws as {@link #of} does. */
    public static void checkName(String name) {
        if (name.length() > MAX_NAME_BYTES) {
            throw new TooLargeException(
                    "a field's name is " + name.length() + " characters, over the limit of " + MAX_NAME_BYTES);
        }
        boolean sound = !name.isEmpty();
        for (int i = 0; i < name.length(); i++) {
            char c = name.charAt(i);
            sound &= c == '_' || (c < 128 && Character.isLetterOrDigit(c));
        }
        if (!sound) {
            throw new IllegalArgumentException(
                    "a field's name is made of ASCII letters, digits and _, and '" + name + "' is not");
        }
    }

    static boolean isMark(byte[] bytes, int at, int to) {
        return at < to && bytes[at] == 1 && bytes[at + 1] == MARK;
    }

    static byte[] mark(int length) {
        if (length == 0) {
            return new byte[] {1, MARK, REMOVED};
        }
        byte[] mark = Arrays.copyOf(new byte[] {1, MARK, DOUBLE}, 3 + Double.BYTES);
        DOUBLES.set(mark, 3, (double) length);
        return mark;
    }

    private static int firstField(byte[] bytes, int from, int to) {
        int at = afterDeadline(bytes, from, to);
        return isMark(bytes, at, to) ? next(bytes, at) : at;
    }

    /** Where the first entry that is no deadline starts. */
    public static int afterDeadline(byte[] bytes, int from, int to) {
        return from < to && bytes[from] == 0 ? next(bytes, from) : from;
    }

    private static int compareNames(byte[] one, int at, byte[] other, int otherAt) {
        return Arrays.compare(one, at + 1, at + 1 + one[at], other, otherAt + 1, otherAt + 1 + other[otherAt]);
    }

    private static int tag(byte[] bytes, int at) {
        return bytes[at + 1 + bytes[at]];
    }

    private static int valueAt(byte[] bytes, int at) {
        return at + 2 + bytes[at];
    }

    private static int hash(byte[] bytes, int from, int to) {
        int hash = 0;
        for (int i = from; i < to; i++) {
            hash = (hash + bytes[i]) * 0x9E3779B1;
        }
        return hash;
    }

    private static IllegalArgumentException malformed() {
        return new IllegalArgumentException("malformed fields");
    }
}
