package dev.meander.protocol;

import com.google.common.base.Ascii;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Makes a caller's text fit for a log. */
public final class LogText {
    private static final int MAX_CHARS = 128;

    /** What could end the string or the line, drive a terminal, or hide or reorder the text around it. */
    private static final Pattern UNSAFE = Pattern.compile("[\"\\\\\\p{C}\\p{Zl}\\p{Zp}]");

    private LogText() {}

    /** The end of a line about a call, which is empty if that has no id. */
    public static String ofRequest(String id) {
        return id.isEmpty() ? "" : ", request " + quote(id);
    }

    /** A JSON string, of the start of a long text. */
    public static String quote(String text) {
        return '"'
                + UNSAFE.matcher(Ascii.truncate(text, MAX_CHARS, "..."))
                        .replaceAll(match -> Matcher.quoteReplacement(match.group()
                                .chars()
                                .mapToObj(unit -> "\\u%04x".formatted(unit))
                                .collect(Collectors.joining())))
                + '"';
    }
}
