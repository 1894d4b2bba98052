package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.Scanner;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;

/** Splits JSON documents, JSON Lines and JSON text sequences into values, which may be items or hold them. */
final class JsonReader {
    /** Starts each record of a JSON text sequence (RFC 7464). */
    static final String RECORD_SEPARATOR = "\u001e";

    /** Takes the items out of the values at the top of a file. */
    interface Items {
        void read(JsonValue value);

        /** After the last value. */
        void finish();
    }

    private final Rows rows;
    private final Items items;

    JsonReader(Rows rows) {
        this.rows = rows;
        items = rows.options.overrides().items().isEmpty() ? new ItemFinder(rows) : new ChosenItems(rows);
    }

    /** A syntax error ends the reading, since nothing after it can be trusted. */
    void readDocument(Reader text) throws IOException {
        JsonParser json = JsonValue.JSON.createParser(text);
        try {
            JsonValue.readAll(json, 0, items::read);
        } catch (StreamReadException | StreamConstraintsException e) {
            throw new BadFileException("line " + json.currentLocation().getLineNr() + ": " + describe(e));
        } catch (JacksonIOException e) {
            throw new IOException("line " + json.currentLocation().getLineNr() + ": " + e.getOriginalMessage(), e);
        }
        items.finish();
    }

    /** A syntax error costs only its line. */
    void readLines(BufferedReader text) throws IOException {
        long line = 0;
        for (String content = text.readLine(); content != null; content = text.readLine()) {
            readPart(content, line++);
        }
        items.finish();
    }

    /** A syntax error costs only its record. */
    void readSequence(Reader text) throws IOException {
        Scanner records = new Scanner(text).useDelimiter(RECORD_SEPARATOR);
        for (long line = 0; records.hasNext(); ) {
            String content = records.next();
            readPart(content, line);
            line += CharMatcher.is('\n').countIn(content);
        }
        if (records.ioException() != null) {
            throw records.ioException();
        }
        items.finish();
    }

    void finish() {
        items.finish();
    }

    /** A syntax error costs only this part. */
    void readPart(String content, long linesBefore) {
        try (JsonParser json = JsonValue.JSON.createParser(content)) {
            JsonValue.readAll(json, linesBefore, items::read);
        } catch (StreamReadException | StreamConstraintsException e) {
            rows.reject(linesBefore + 1, describe(e));
        }
    }

    /** Without the parser's advice to programmers. */
    private static String describe(JacksonException e) {
        return "this is not JSON: "
                + e.getOriginalMessage().replaceFirst("(?s)(: enable `| \\(not recognized| \\(start marker).*", "");
    }
}
