package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Help.Ansi.Style;
import tools.jackson.databind.json.JsonMapper;

/**
 * Where a command reads and writes.
 *
 * @param out for results alone; unlike {@code System.out}, it fails when the disk is full or the reader has gone
 * @param err for progress and errors
 * @param interactive whether a person is watching, so that lines may be redrawn and coloured
 */
record Terminal(InputStream in, OutputStream out, PrintStream err, boolean interactive) {
    /** An output that may be a file. */
    interface Syncable {
        /** What has been flushed then survives a loss of power. */
        void sync() throws IOException;
    }

    @SuppressWarnings("SystemConsoleNull") // From JDK 25 it is null again without a terminal.
    static boolean isWatched() {
        Console console = System.console();
        return console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
    }

    /** Writes a line of the result. */
    void print(String line) {
        print(line.getBytes(UTF_8));
    }

    void print(byte[] line) {
        write(line);
        write(new byte[] {'\n'});
    }

    /** Writes the result as one line of JSON, with the keys in order. */
    void printJson(Map<String, ?> result) {
        print(new JsonMapper().writeValueAsBytes(new TreeMap<>(result)));
    }

    void write(byte[] bytes) {
        try {
            out.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void flush() {
        try {
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Tells the user something that is no result. */
    void say(String line) {
        err.println((interactive ? "\r\033[K" : "") + line);
    }

    /** Asks a question whose answer is no unless it is y or yes. */
    boolean confirms(String question) throws IOException {
        err.print(question + " [y/N] ");
        err.flush();
        String answer = new BufferedReader(new InputStreamReader(in, UTF_8)).readLine();
        return answer != null && answer.strip().matches("(?i)y|yes");
    }

    /** @param styles as picocli names them, such as {@code bold,green} */
    String styled(String styles, String text) {
        return interactive && System.getenv("NO_COLOR") == null
                ? Style.on(Style.parse(styles)) + text + Style.reset.on()
                : text;
    }

    static String number(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    static String decimal(double value, int places) {
        return String.format(Locale.ROOT, "%." + places + "f", value);
    }

    /** Users' text, such that it can neither break a line nor command the terminal. */
    static String visible(String text) {
        StringBuilder shown = new StringBuilder(text.length());
        text.codePoints().forEach(point -> {
            if (Character.isISOControl(point)) {
                shown.append(
                        switch (point) {
                            case '\n' -> "\\n";
                            case '\r' -> "\\r";
                            case '\t' -> "\\t";
                            default -> "\\x%02x".formatted(point);
                        });
            } else {
                shown.appendCodePoint(point);
            }
        });
        return shown.toString();
    }
}
