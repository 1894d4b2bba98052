package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.util.Base64;
import java.util.regex.Pattern;

/**
 * Puts any bytes in a table's cell, such that a spreadsheet takes them for text and an import gets them back. Text that
 * would be a formula gains a leading apostrophe, as does such text that already has some, which keeps the rule
 * reversible. Bytes that are not UTF-8 become {@code 'base64:...}.
 */
final class Guard {
    private static final String BINARY = "'base64:";
    private static final Pattern RISKY = Pattern.compile("'++base64:|'*+(?:[\\t\\r]|\\s*+[=+\\-@＝＋－＠])");
    private static final Pattern NUMBER = Pattern.compile("'*+[+-]\\d++(?:\\.\\d++)?");

    private Guard() {}

    static String add(String text) {
        return isRisky(text) ? "'" + text : text;
    }

    static String add(byte[] value) {
        return Utf8.isWellFormed(value)
                ? add(new String(value, UTF_8))
                : BINARY + Base64.getEncoder().encodeToString(value);
    }

    static boolean isOn(String cell) {
        return cell.startsWith("'") && isRisky(cell);
    }

    /** For a cell that {@link #isOn} holds for. */
    static byte[] remove(String cell) {
        return cell.startsWith(BINARY)
                ? Rows.base64(cell.substring(BINARY.length()))
                : cell.substring(1).getBytes(UTF_8);
    }

    private static boolean isRisky(String text) {
        return !text.isEmpty()
                && !Character.isLetterOrDigit(text.charAt(0))
                && RISKY.matcher(text).lookingAt()
                && !NUMBER.matcher(text).matches();
    }
}
