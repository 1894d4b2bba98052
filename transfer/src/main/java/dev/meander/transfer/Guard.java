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
    private static final Pattern INNER_FORMULA = Pattern.compile("[,;\\t|] *+[=+\\-@＝＋－＠]");
    private static final Pattern NUMBER = Pattern.compile("'*+[+-]\\d++(?:\\.\\d++)?");

    private Guard() {}

    /**
     * Two kinds of text are encoded too. A spreadsheet drops a NUL, and runs a formula that stood behind it. A reader
     * could take a TSV row whose cells have both tabs and lines for several rows.
     *
     * @param amidTabs whether it is for TSV, and any cell of its row has a tab
     */
    static String add(String text, boolean amidTabs) {
        if ((amidTabs && (text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0)) || text.indexOf(0) >= 0) {
            return encode(text.getBytes(UTF_8));
        }
        return isRisky(text) ? "'" + text : text;
    }

    static String add(byte[] value, boolean amidTabs) {
        return Utf8.isWellFormed(value) ? add(new String(value, UTF_8), amidTabs) : encode(value);
    }

    /** Whether a spreadsheet that splits at some other separator too would find a formula in the unquoted cell. */
    static boolean needsQuotes(String cell) {
        // Four vectorised searches are quicker than one that looks up each character.
        boolean separated =
                cell.indexOf(',') >= 0 || cell.indexOf(';') >= 0 || cell.indexOf('\t') >= 0 || cell.indexOf('|') >= 0;
        return separated && INNER_FORMULA.matcher(cell).find();
    }

    private static String encode(byte[] bytes) {
        return BINARY + Base64.getEncoder().encodeToString(bytes);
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
