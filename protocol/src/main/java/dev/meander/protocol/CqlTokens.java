package dev.meander.protocol;

import com.google.common.base.Ascii;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Divides an expression in CQL2's text form into tokens, and stands on one of them. */
final class CqlTokens {
    private static final Pattern UNQUOTED =
            Pattern.compile("[-+]?+[0-9.]++(?:[eE][-+]?+[0-9]++)?+(?!\\w)|[\\p{L}\\w]++|<>|[<>!]=|.", Pattern.DOTALL);

    private final String text;
    private final Matcher unquoted;
    private int start;
    private String token = "";

    CqlTokens(String text) {
        this.text = text;
        this.unquoted = UNQUOTED.matcher(text);
        advance();
    }

    /** As it is written, with any quotes. Empty at the end. */
    String current() {
        return token;
    }

    /** What stands between the token's quotes. */
    String content() {
        String quote = token.substring(0, 1);
        return token.substring(1, token.length() - 1).replace(quote + quote, quote);
    }

    /** Passes the token if it is this keyword or symbol. */
    boolean take(String word) {
        boolean found = Ascii.equalsIgnoreCase(token, word);
        if (found) {
            advance();
        }
        return found;
    }

    void expect(String word, String described) {
        if (!take(word)) {
            throw expected(described);
        }
    }

    void advance() {
        start += token.length();
        while (start < text.length() && Character.isWhitespace(text.charAt(start))) {
            start++;
        }
        if (text.startsWith("'", start) || text.startsWith("\"", start)) {
            token = text.substring(start, afterClosing(text.charAt(start)));
        } else {
            token = unquoted.region(start, text.length()).lookingAt() ? unquoted.group() : "";
        }
    }

    IllegalArgumentException expected(String what) {
        return error(
                "expected " + what + ", but found " + (token.isEmpty() ? "the end" : Ascii.truncate(token, 40, "...")));
    }

    IllegalArgumentException error(String cause) {
        return new IllegalArgumentException(
                "the filter is wrong at position " + (text.codePointCount(0, start) + 1) + ": " + cause);
    }

    private int afterClosing(char quote) {
        int end = start;
        do {
            end = text.indexOf(quote, end + 1) + 1;
            if (end == 0) {
                throw error("this quote is never closed; a quote inside a text is written twice");
            }
        } while (end < text.length() && text.charAt(end) == quote);
        return end;
    }
}
