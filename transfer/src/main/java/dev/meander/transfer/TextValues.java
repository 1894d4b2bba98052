package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import dev.meander.protocol.FieldValues;
import java.util.Set;
import java.util.regex.Pattern;

/** The one rule by which a text without a type, in a table's cell or on the command line, becomes the value of a field. */
public final class TextValues {
    private static final CharMatcher MINUS = CharMatcher.anyOf("−–");

    /** No number, though it reads as one: a telephone number, or a code such as 12E3. */
    private static final Pattern CODE = Pattern.compile("\\+.*|\\d++[eE]\\d++");

    /** As spreadsheets and R write them too, and as Python does. */
    private static final Set<String> BOOLEANS = Set.of("true", "false", "TRUE", "FALSE", "True", "False");

    private TextValues() {}

    /** It stays a text, exactly as written, unless a boolean or a number keeps all that it says. */
    public static Object of(String text) {
        String word = tidy(text);
        return BOOLEANS.contains(word) ? (Object) Boolean.valueOf(word) : numberOr(text, word);
    }

    /** @param plain the same text as programs write a number */
    static Object numberOr(String text, String plain) {
        try {
            Object value = CODE.matcher(plain).matches() ? text : FieldValues.guess(plain);
            return value instanceof Number && FieldValues.keepsAllDigits(plain) ? value : text;
        } catch (IllegalArgumentException tooManyDigits) {
            return text;
        }
    }

    /** Without spaces around it, and with the minus of ASCII. */
    static String tidy(String text) {
        return MINUS.replaceFrom(CharMatcher.whitespace().trimFrom(text), '-');
    }
}
