package dev.meander.protocol;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The values of fields, as programs give them and as people write them. A value is a {@link String}, a {@link Boolean} or
 * a number. Each number has one form: a {@link Long} if it is whole, fits 64 bits and is at least 2^53 from zero, where
 * doubles begin to skip whole numbers, and otherwise a {@link Double}.
 */
public final class FieldValues {
    private static final long FIRST_LONG = 1L << 53;

    /** Every double has a spelling of at most so many significant digits. */
    private static final int DOUBLE_DIGITS = 17;

    /** More than any double takes when it is written out in full. */
    private static final int MAX_NUMBER_CHARS = 1100;

    private static final BigDecimal LEAST_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
    private static final BigDecimal GREATEST_LONG = BigDecimal.valueOf(Long.MAX_VALUE);
    private static final Pattern NUMBER = Pattern.compile("[-+]?([0-9]++(\\.[0-9]*+)?|\\.[0-9]++)([eE][-+]?[0-9]++)?");
    private static final Pattern DIGITS = Pattern.compile("[-+]?[0-9]++(\\.0*+)?");
    private static final Pattern LEADING_ZERO = Pattern.compile("[-+]?0[0-9]");

    private FieldValues() {}

    /**
     * A number, true or false if the text reads as one, and otherwise the text. Leading zeros make a text, such as a
     * postcode. Throws as {@link #number} does.
     */
    public static Object guess(String text) {
        if (text.equals("true") || text.equals("false")) {
            return Boolean.valueOf(text);
        }
        return isNumber(text) && !LEADING_ZERO.matcher(text).lookingAt() ? number(text) : text;
    }

    /** What stands between double quotes at both ends, in which nothing is escaped. Null if the text has no such quotes. */
    public static @Nullable String unquoted(String text) {
        return text.length() >= 2 && text.startsWith("\"") && text.endsWith("\"")
                ? text.substring(1, text.length() - 1)
                : null;
    }

    /** Whether it is written as a decimal number, which may have a sign, a fraction and an exponent. */
    public static boolean isNumber(String text) {
        return NUMBER.matcher(text).matches();
    }

    /**
     * Reads a decimal number. A whole number of 64 bits is exact, however it is written. Any other becomes the nearest
     * double, unless that would change an id, or turn the number into 0.
     *
     * @throws IllegalArgumentException if it is no number, or is refused for that
     */
    public static Number number(String text) {
        if (text.length() > MAX_NUMBER_CHARS || !isNumber(text)) {
            throw new IllegalArgumentException("'" + shortened(text) + "' is not a number that a field can hold");
        }
        double nearest = Double.parseDouble(text);
        if (!Double.isFinite(nearest)) {
            throw inexact(text);
        }
        BigDecimal given = decimal(text);
        if (fitsLong(given)) {
            return of(given.longValueExact());
        }
        boolean mayBeId = DIGITS.matcher(text).matches() || isLong(nearest);
        if (nearest == 0 || (mayBeId && !isSpellingOf(nearest, given))) {
            throw inexact(text);
        }
        return of(nearest);
    }

    /** Of a text that {@link #number} takes: whether the number says all that its digits do, and is no rounded id. */
    public static boolean keepsAllDigits(String text) {
        BigDecimal given = decimal(text);
        double nearest = Double.parseDouble(text);
        if (fitsLong(given)) {
            return true;
        }
        if (DIGITS.matcher(text).matches() || isLong(nearest) || (given.scale() > 0 && nearest == Math.rint(nearest))) {
            return false;
        }
        return given.precision() <= DOUBLE_DIGITS
                || given.subtract(new BigDecimal(nearest)).abs().compareTo(given.ulp()) < 0;
    }

    private static boolean fitsLong(BigDecimal given) {
        return given.scale() <= 0 && given.compareTo(LEAST_LONG) >= 0 && given.compareTo(GREATEST_LONG) <= 0;
    }

    /** Whether programs print the double so: rounded to at most 17 digits. */
    private static boolean isSpellingOf(double number, BigDecimal given) {
        return given.precision() <= DOUBLE_DIGITS
                && new BigDecimal(number, new MathContext(given.precision())).compareTo(given) == 0;
    }

    /** The one form of any kind of number. Throws as {@link #number} does, but lets NaN and infinity pass. */
    public static Number of(Number number) {
        if (number instanceof Long whole) {
            return whole >= FIRST_LONG || whole <= -FIRST_LONG ? whole : (Number) whole.doubleValue();
        }
        if (number instanceof Double || number instanceof Float || number instanceof Integer) {
            double value = number.doubleValue();
            return isLong(value) ? (Number) (long) value : (Number) value;
        }
        return number(number.toString());
    }

    /** Whether the one form of this number is a {@link Long}. */
    static boolean isLong(double number) {
        return Math.abs(number) >= FIRST_LONG && number >= -0x1p63 && number < 0x1p63;
    }

    /** Without trailing zeros. */
    private static BigDecimal decimal(String text) {
        try {
            return new BigDecimal(text).stripTrailingZeros();
        } catch (NumberFormatException | ArithmeticException exponentOverflows) {
            throw inexact(text);
        }
    }

    private static IllegalArgumentException inexact(String text) {
        return new IllegalArgumentException("the number " + shortened(text)
                + " cannot be held exactly: a field holds whole numbers of 64 bits, and doubles;"
                + " for a text, put it in double quotes");
    }

    private static String shortened(String text) {
        return Ascii.truncate(text, 64, "...");
    }
}
