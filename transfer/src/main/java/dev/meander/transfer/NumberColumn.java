package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Booleans;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the cells of one column show of the points, commas and spaces between their digits. {@code 192.168.100.200} could be a
 * number with thousands, but not in a column that also has {@code 192.168.1.20}.
 */
final class NumberColumn {
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final CharMatcher BEGINS_NUMBER =
            DIGITS.or(CharMatcher.anyOf("+-.,")).precomputed();
    private static final String EXPONENT = "(?:[eE][-+]?\\d++)?";

    static final Pattern WITH_COMMA =
            Pattern.compile("-?(?:(?:0|[1-9]\\d{0,2}(?:[.\\h]\\d{3})++|[1-9]\\d*+)(?:,\\d*+)?|,\\d++)" + EXPONENT);
    static final Pattern WITH_POINT =
            Pattern.compile("-?(?:(?:0|[1-9]\\d{0,2}(?:,\\d{3})++|[1-9]\\d*+)(?:\\.\\d++)?|\\.\\d++)" + EXPONENT);

    /** A number under both marks, and not the same one. */
    static final Pattern EITHER = Pattern.compile("-?[1-9]\\d{0,2}[.,]\\d{3}");

    /** Digits in groups, with one kind of separator. */
    private static final Pattern GROUPS = Pattern.compile("\\+?\\d++([.,\\h])\\d++(\\1\\d++)*+");

    private static final Pattern IP_ADDRESS =
            Pattern.compile("(?:(?:1\\d\\d|2[0-4]\\d|25[0-5]|[1-9]\\d?)(?:\\.(?!$)|$)){4}");

    /** From 0. */
    final int index;

    /** The separators of cells that are groups of digits and no numbers: versions, telephone numbers or lists. */
    private String ofCodes = "";

    private boolean decimalPoint;
    private boolean decimalComma;
    private boolean pointsOfThousands;
    private boolean pointsOfMillions;

    NumberColumn(int index) {
        this.index = index;
    }

    void learn(String cell) {
        if (!hasSeparators(cell)) {
            return;
        }
        boolean withComma = WITH_COMMA.matcher(cell).matches();
        boolean withPoint = WITH_POINT.matcher(cell).matches();
        if (!withComma && !withPoint) {
            String separator = separatorOf(cell);
            // 007.5 and +1,5 are numbers in all but name.
            boolean several = separator.equals(" ") || cell.indexOf(separator) != cell.lastIndexOf(separator);
            ofCodes += several && !ofCodes.contains(separator) ? separator : "";
        } else if (EITHER.matcher(cell).matches()) {
            pointsOfThousands |= cell.contains(".");
        } else if (withComma) {
            decimalComma |= cell.contains(",");
            pointsOfMillions |= cell.contains(".") && !IP_ADDRESS.matcher(cell).matches();
        } else {
            decimalPoint |= cell.contains(".");
        }
    }

    /** Whether the cell is a text in this column, though with decimal commas it would spell a number. */
    boolean isCode(String cell) {
        String separator = ofCodes.isEmpty() ? "" : separatorOf(cell);
        return (!separator.isEmpty() && ofCodes.contains(separator))
                || (cell.contains(".")
                        && !pointsOfThousands
                        && !pointsOfMillions
                        && IP_ADDRESS.matcher(cell).matches());
    }

    boolean showsDecimalPoint() {
        return decimalPoint && !ofCodes.contains(".");
    }

    boolean showsDecimalComma() {
        return (decimalComma && !ofCodes.contains(",")) || (pointsOfMillions && !ofCodes.contains("."));
    }

    /** Whether it begins as a number does, and has more than digits. Most cells need no pattern, then. */
    static boolean hasSeparators(String cell) {
        return !cell.isEmpty() && BEGINS_NUMBER.matches(cell.charAt(0)) && !DIGITS.matchesAllOf(cell);
    }

    /** Changes with all that it has learnt. */
    int evidence() {
        return ofCodes.length() + Booleans.countTrue(decimalPoint, decimalComma, pointsOfThousands, pointsOfMillions);
    }

    /** Empty unless the cell is groups of digits. Any space counts as a plain one. */
    static String separatorOf(String cell) {
        Matcher groups = GROUPS.matcher(cell);
        return !groups.matches() ? "" : ".,".contains(groups.group(1)) ? groups.group(1) : " ";
    }
}
