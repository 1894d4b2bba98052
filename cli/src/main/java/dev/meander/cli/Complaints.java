package dev.meander.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Prints the first few bad rows of each kind, and counts the others. For any thread. */
final class Complaints {
    private static final int SHOWN_OF_A_KIND = 20;

    /** Rows of further kinds are all printed. */
    private static final int MAX_KINDS = 1000;

    /** What differs within a kind: the file's own text, and numbers. */
    private static final Pattern PARTICULARS = Pattern.compile("\"[^\"]*+\"|-?\\d[\\d.,E-]*+");

    private static final class Kind {
        int shown;
        long hiddenRows;
        String last = "";
    }

    private final Consumer<String> out;
    private final Map<String, Kind> kinds = new LinkedHashMap<>();

    Complaints(Consumer<String> out) {
        this.out = out;
    }

    synchronized void add(long line, long rows, String why, boolean showAll) {
        String text = "line " + line + ": " + why;
        String key = PARTICULARS.matcher(why).replaceAll("");
        Kind kind = kinds.getOrDefault(key, new Kind());
        if (kinds.size() < MAX_KINDS) {
            kinds.put(key, kind);
        }
        if (showAll || kind.shown < SHOWN_OF_A_KIND) {
            kind.shown++;
            out.accept(text);
        } else {
            kind.hiddenRows += rows;
            kind.last = text;
        }
    }

    /** Says what has not been printed since the last call. */
    synchronized void sumUp() {
        for (Kind kind : kinds.values()) {
            if (kind.hiddenRows > 0) {
                out.accept(Terminal.number(kind.hiddenRows) + " more of one kind, which --all-bad-rows lists, up to "
                        + kind.last);
            }
        }
        kinds.clear();
    }
}
