package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.io.NumberInput;

/** Reads a coordinate as programs and people write it. */
final class Coordinate {
    private static final CharMatcher PLAIN =
            CharMatcher.anyOf("0123456789.+-eE").precomputed();

    /** No valid coordinate has thousands, so a comma can only be a decimal comma. */
    private static final Pattern SPELLED =
            Pattern.compile("([+\\-−–]?)(\\d+[.,]?\\d*|[.,]\\d+)([eE][+-]?\\d+)?\\h*°?\\h*([NSEWnsew]?)");

    private Coordinate() {}

    /** Does not check the range. */
    static double parse(Field field, String text) {
        if (PLAIN.matchesAllOf(text)) {
            try {
                return NumberInput.parseDouble(text, true);
            } catch (NumberFormatException e) {
                return parseSpelled(field, text);
            }
        }
        return parseSpelled(field, text);
    }

    static boolean isNumber(String text) {
        return isDecimal(text) || SPELLED.matcher(text.strip()).matches();
    }

    /** The usual spelling, which needs no pattern. */
    private static boolean isDecimal(String text) {
        int point = text.indexOf('.');
        for (int i = text.startsWith("-") ? 1 : 0; i < text.length(); i++) {
            if (i != point && (text.charAt(i) < '0' || text.charAt(i) > '9')) {
                return false;
            }
        }
        return point >= 0 && point < text.length() - 1;
    }

    /** The number, if it has a fraction and could be degrees, and otherwise NaN. */
    static double fraction(String text) {
        Matcher parts = SPELLED.matcher(text.strip());
        if (text.length() > 400 || !parts.matches()) {
            return Double.NaN;
        }
        double size = size(parts);
        boolean negative = parts.group(1).matches("[-−–]") || parts.group(4).matches("[SWsw]");
        return size > 180 || size == Math.rint(size) ? Double.NaN : negative ? -size : size;
    }

    private static double size(Matcher parts) {
        return Double.parseDouble(parts.group(2).replace(',', '.') + (parts.group(3) == null ? "" : parts.group(3)));
    }

    private static double parseSpelled(Field field, String text) {
        String what = field == Field.LAT ? "latitude" : "longitude";
        String trimmed = CharMatcher.whitespace().trimFrom(text);
        if (trimmed.isEmpty()) {
            throw new IllegalArgumentException("the " + what + " is empty");
        }
        Matcher parts = SPELLED.matcher(trimmed);
        if (trimmed.length() > 400 || !parts.matches()) {
            throw new IllegalArgumentException(
                    "the " + what + " " + Columns.quote(text) + " is not a number of decimal degrees");
        }
        String sign = parts.group(1);
        int side = (field == Field.LAT ? "NSns" : "EWew").indexOf(parts.group(4));
        if (!parts.group(4).isEmpty() && (side < 0 || !sign.isEmpty())) {
            throw new IllegalArgumentException("the " + what + " " + Columns.quote(text) + " has "
                    + (side < 0 ? "the other coordinate's compass letter" : "both a sign and a compass letter"));
        }
        double size = size(parts);
        return side % 2 == 1 || !(sign.isEmpty() || sign.equals("+")) ? -size : size;
    }
}
