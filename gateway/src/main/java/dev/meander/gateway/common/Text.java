package dev.meander.gateway.common;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.util.regex.Pattern;

/** Strict readings of what callers send. */
public final class Text {
    /** Java's own parser also takes hexadecimal, "1f", "NaN" and spaces. */
    private static final Pattern DECIMAL = Pattern.compile("[+-]?+(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?+\\d++)?+");

    private Text() {}

    /** Refuses malformed bytes, since replacing them would make two names one. */
    public static String utf8(String what, byte[] bytes) {
        if (!Utf8.isWellFormed(bytes)) {
            throw invalid(what + " is not valid UTF-8");
        }
        return new String(bytes, UTF_8);
    }

    /** NaN unless the text is a finite decimal number. */
    public static double decimal(String text) {
        double number = DECIMAL.matcher(text).matches() ? Double.parseDouble(text) : Double.NaN;
        return Double.isFinite(number) ? number : Double.NaN;
    }
}
