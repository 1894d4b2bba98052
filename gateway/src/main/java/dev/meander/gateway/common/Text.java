package dev.meander.gateway.common;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import tools.jackson.core.io.NumberInput;

/** Strict readings of what callers send. */
public final class Text {
    /** The parser also takes hexadecimal, "1f", "NaN" and spaces. */
    private static final CharMatcher DECIMAL =
            CharMatcher.anyOf("0123456789+-.eE").precomputed();

    private Text() {}

    /** Refuses malformed bytes, since replacing them would make two names one. */
    public static String utf8(String what, byte[] bytes) {
        return utf8(what, bytes, "");
    }

    /** The same, with advice that ends the refusal's message. */
    public static String utf8(String what, byte[] bytes, String advice) {
        if (!Utf8.isWellFormed(bytes)) {
            throw invalid(what + " is not valid UTF-8" + advice);
        }
        return new String(bytes, UTF_8);
    }

    /** NaN unless the text is a finite decimal number. */
    public static double decimal(String text) {
        try {
            double number = DECIMAL.matchesAllOf(text) ? NumberInput.parseDouble(text, true) : Double.NaN;
            return Double.isFinite(number) ? number : Double.NaN;
        } catch (NumberFormatException e) {
            return Double.NaN;
        }
    }
}
