package dev.meander.check.history;

import com.google.common.primitives.Ints;

/** The record has a large value in short: {@code w7~5000} stands for that text and a space, repeated to 5,000 bytes. */
public final class Values {
    private Values() {}

    static String padded(String value, int bytes) {
        return value + "~" + bytes;
    }

    public static String expand(String brief) {
        Integer bytes = brief.contains("~") ? Ints.tryParse(brief.substring(brief.indexOf('~') + 1)) : null;
        return bytes == null
                ? brief
                : (brief + " ").repeat(bytes / brief.length() + 1).substring(0, bytes);
    }

    /** A value with any byte wrong becomes one that nobody wrote. */
    public static String shorten(String value) {
        String brief = value.contains(" ") ? value.substring(0, value.indexOf(' ')) : value;
        return expand(brief).equals(value) ? brief : "garbled " + brief;
    }
}
