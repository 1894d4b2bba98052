package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads GeoJSON, JSON Lines and JSON text sequences. Each may hold features or plain objects: alone, in an array, or in
 * arrays inside a wrapper, which is an object that is no item itself. A FeatureCollection is a wrapper.
 */
final class JsonReader {
    /** Python writes NaN for what is missing, and people leave comments and last commas. None is ambiguous. */
    static final JsonMapper JSON = JsonMapper.builder()
            .enable(
                    JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS,
                    JsonReadFeature.ALLOW_JAVA_COMMENTS,
                    JsonReadFeature.ALLOW_TRAILING_COMMA)
            .build();

    static final int MAX_MEMBERS = 1000;
    /** Starts each record of a JSON text sequence (RFC 7464). */
    static final String RECORD_SEPARATOR = "\u001e";

    private static final Set<String> LISTS = Set.of("features", "items");
    /** The path of an array that is in no object, as JSONPath writes it. */
    private static final String DOCUMENT = "$";

    private static final int MAX_SHAPES = 1000;
    /** So many elements without a position are held, until their array turns out to have an item. */
    private static final int MAX_UNPLACED = 1000;

    private final Rows rows;
    private final Map<Field, String> featureColumns = new EnumMap<>(Field.class);
    private final Map<List<String>, Columns> shapes = new HashMap<>();
    /** The paths of lists that had items. */
    private final Set<String> taken = new HashSet<>();
    /** By path, the first line of lists that had elements but no items. */
    private final Map<String, Long> passedOver = new HashMap<>();

    JsonReader(Rows rows) {
        this.rows = rows;
        featureColumns.put(Field.LAT, JsonRecord.LAT);
        featureColumns.put(Field.LON, JsonRecord.LON);
        featureColumns.putAll(rows.chosen);
    }

    /**
     * A syntax error ends the reading, since nothing after it can be trusted.
     *
     * @param start the first part of what {@code text} gives
     */
    void readDocument(String start, Reader text) throws IOException {
        JsonParser json = JSON.createParser(text);
        try {
            for (boolean wrapper = startsWithWrapper(start); json.nextToken() != null; wrapper = false) {
                readValue(json, wrapper, () -> json.currentTokenLocation().getLineNr());
            }
        } catch (StreamReadException | StreamConstraintsException e) {
            throw new BadFileException("line " + json.currentLocation().getLineNr() + ": " + describe(e));
        } catch (JacksonIOException e) {
            throw new IOException("line " + json.currentLocation().getLineNr() + ": " + e.getOriginalMessage(), e);
        }
    }

    /** A syntax error costs only its line. */
    void readLines(BufferedReader text) throws IOException {
        long line = 0;
        for (String content = text.readLine(); content != null; content = text.readLine()) {
            readPart(content, line++);
        }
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
    }

    private void readPart(String content, long linesBefore) {
        try (JsonParser json = JSON.createParser(content)) {
            while (json.nextToken() != null) {
                readValue(
                        json,
                        false,
                        () -> linesBefore + json.currentTokenLocation().getLineNr());
            }
        } catch (StreamReadException | StreamConstraintsException e) {
            rows.reject(linesBefore + 1, describe(e));
        }
    }

    /** Without the parser's advice to programmers. */
    private static String describe(JacksonException e) {
        return "this is not JSON: "
                + e.getOriginalMessage().replaceFirst("(?s)(: enable `| \\(not recognized| \\(start marker).*", "");
    }

    /** Looks ahead, since a wrapper may be too large to hold, and an item's position may follow its own arrays. */
    private boolean startsWithWrapper(String start) {
        JsonRecord record = new JsonRecord();
        try (JsonParser json = JSON.createParser(start)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                json.nextToken();
                record.add(name, json);
            }
        } catch (StreamReadException | StreamConstraintsException cutOff) {
            // What came before decides.
        }
        record.finish(rows.chosen.values());
        return !isItem(record);
    }

    /** @param line gives the line of the parser's token */
    private void readValue(JsonParser json, boolean wrapper, LongSupplier line) {
        if (json.isExpectedStartArrayToken()) {
            readIfItems(json, DOCUMENT, line);
            return;
        }
        long firstLine = line.getAsLong();
        JsonRecord record = new JsonRecord();
        boolean found = readObject(json, record, wrapper, line);
        if (!found && !isItem(record)) {
            found = findNestedLists(record, "", firstLine);
        }
        if (!found) {
            if (wrapper && isItem(record)) {
                record.fault = "the object is too large to tell from a collection; give --format jsonl";
            }
            accept(firstLine, record);
        }
    }

    /** As {@link #findLists}, in the members of an object that has been read whole and is no item. */
    private boolean findNestedLists(JsonRecord record, String prefix, long line) {
        boolean found = false;
        for (Map.Entry<String, String> member : record.nested.entrySet()) {
            found |= JsonText.read(member.getValue(), inner -> findLists(inner, prefix + member.getKey(), () -> line));
        }
        return found;
    }

    /** Fills the record, but for a wrapper's lists, whose items it reads. Returns whether there were such lists. */
    private boolean readObject(JsonParser json, JsonRecord record, boolean wrapper, LongSupplier line) {
        if (!json.isExpectedStartObjectToken()) {
            if (json.isExpectedStartArrayToken()) {
                // It may hold items, if the list that it is in has none.
                record.nested.put("", JsonText.of(json));
            }
            record.fault = "an item must be a JSON object";
            return false;
        }
        boolean found = false;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            JsonToken token = json.nextToken();
            boolean collection = wrapper || record.hasType("FeatureCollection");
            // An item's own text of that name may be anything, such as a station's code.
            if (name.equals("crs") && (token == JsonToken.START_OBJECT || collection)) {
                record.foreignCrs |= Crs.isForeign(JsonText.of(json));
            } else if (token.isStructStart() && collection) {
                found |= findLists(json, name, line);
            } else {
                record.add(name, json);
            }
            if (record.foreignCrs) {
                throw new BadFileException("line " + line.getAsLong() + ": " + Crs.FOREIGN);
            }
        }
        record.finish(rows.chosen.values());
        return found;
    }

    /** Reads the items of the arrays in this member of a wrapper, and returns whether any is a list of items. */
    private boolean findLists(JsonParser json, String path, LongSupplier line) {
        if (json.isExpectedStartArrayToken()) {
            return readIfItems(json, path, line);
        }
        boolean found = false;
        if (json.isExpectedStartObjectToken()) {
            boolean foreignCrs = false;
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                boolean object = json.nextToken() == JsonToken.START_OBJECT;
                boolean crs = name.equals("crs") && !json.isExpectedStartArrayToken();
                if (crs) {
                    foreignCrs = Crs.isForeign(JsonText.of(json));
                } else if (foreignCrs && LISTS.contains(name)) {
                    found = true;
                } else {
                    found |= findLists(json, path + "." + name, line);
                }
                // A text of that name counts only beside a list of items.
                if (foreignCrs && (found || (crs && object))) {
                    throw new BadFileException("line " + line.getAsLong() + ": " + Crs.FOREIGN);
                }
            }
        }
        return found;
    }

    /**
     * An array is a list of items if it has an element with a position. Otherwise its elements are searched for lists.
     * If they have none either, they are bad rows where items are expected, and passed over elsewhere.
     */
    private boolean readIfItems(JsonParser json, String path, LongSupplier line) {
        boolean expected = path.equals(DOCUMENT) || LISTS.contains(path) || taken.contains(path);
        List<Map.Entry<Long, JsonRecord>> held = new ArrayList<>();
        LongStream.Builder unplacedLines = LongStream.builder();
        boolean inner = false;
        while (json.nextToken() != JsonToken.END_ARRAY) {
            long firstLine = line.getAsLong();
            JsonRecord record = new JsonRecord();
            if (readObject(json, record, false, line)) {
                inner = true;
                continue;
            }
            held.add(Map.entry(firstLine, record));
            boolean items = isItem(record);
            if (!items && held.size() == MAX_UNPLACED) {
                inner |= findNestedLists(held, path);
                items = expected && !inner;
                if (!items) {
                    if (!inner) {
                        held.forEach(element -> unplacedLines.add(element.getKey()));
                    }
                    held.clear();
                }
            }
            if (items) {
                if (!expected) {
                    take(path);
                }
                unplacedLines.build().forEach(unplaced -> rows.reject(unplaced, "it has no id and position"));
                held.forEach(element -> accept(element.getKey(), element.getValue()));
                readItems(json, line);
                return true;
            }
        }
        if (findNestedLists(held, path) || inner) {
            return true;
        }
        if (expected) {
            held.forEach(element -> accept(element.getKey(), element.getValue()));
        } else if (passedOver.size() < MAX_SHAPES) {
            held.forEach(element -> unplacedLines.add(element.getKey()));
            unplacedLines.build().findFirst().ifPresent(first -> passedOver.putIfAbsent(path, first));
        }
        return expected;
    }

    /** Lists at one path, as in each of many regions, are of one kind. */
    private void take(String path) {
        rows.note(path, () -> "items are taken from the list " + Columns.quote(path));
        if (taken.size() < MAX_SHAPES) {
            taken.add(path);
        }
        Long line = passedOver.remove(path);
        if (line != null) {
            rows.reject(line, "no element of this list " + Columns.quote(path) + " has an id and a position");
        }
    }

    /** In the elements of a list that has turned out to have no items itself. */
    private boolean findNestedLists(List<Map.Entry<Long, JsonRecord>> elements, String path) {
        boolean found = false;
        for (Map.Entry<Long, JsonRecord> element : elements) {
            found |= findNestedLists(element.getValue(), path + "[].", element.getKey());
        }
        return found;
    }

    /** To the end of the array that the parser is in. */
    private void readItems(JsonParser json, LongSupplier line) {
        while (json.nextToken() != JsonToken.END_ARRAY) {
            long firstLine = line.getAsLong();
            JsonRecord record = new JsonRecord();
            if (!readObject(json, record, false, line)) {
                accept(firstLine, record);
            }
        }
    }

    /** Whether it is meant as an item, good or bad. */
    private boolean isItem(JsonRecord record) {
        return record.isFeature() || shapes.containsKey(record.names) || Columns.score(record.names, rows.chosen) >= 2;
    }

    private void accept(long line, JsonRecord record) {
        if (record.fault != null) {
            rows.reject(line, record.fault);
            return;
        }
        Columns columns = shapes.get(record.names);
        if (columns == null) {
            try {
                columns = new Columns(record.names, record.hasGeometry() ? featureColumns : rows.chosen);
            } catch (BadFileException e) {
                rows.reject(line, String.valueOf(e.getMessage()));
                return;
            }
            if (shapes.size() < MAX_SHAPES) {
                shapes.put(columns.names, columns);
            }
        }
        String id = columns.name(Field.ID);
        if (record.nested.containsKey(id)) {
            rows.reject(
                    line,
                    "the id is an object or an array; choose a part of it, as in --id-column "
                            + Columns.quote(id + ".name"));
        } else {
            rows.accept(line, columns, record.cells, false);
        }
    }
}
