package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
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
    /** A digit that is not part of a word, as those of "float64" are. */
    private static final Pattern NUMBER = Pattern.compile("\\b\\d");

    private static final int MAX_SHAPES = 1000;
    /** So many elements without a position are held, until their array turns out to have an item. */
    private static final int MAX_UNPLACED = 1000;

    private final Rows rows;
    private final Map<Field, String> featureColumns = new EnumMap<>(Field.class);
    private final Map<List<String>, Columns> shapes = new HashMap<>();
    private final JsonLists lists;
    /** Whether the group that is being searched has named such a crs. */
    private boolean inForeignCrs;

    JsonReader(Rows rows) {
        this.rows = rows;
        lists = new JsonLists(rows);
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
            readItems(json, line);
            lists.endValue(true);
        } else {
            lists.endValue(readItemOrWrapper(json, wrapper, line));
        }
    }

    /** Returns whether it had lists of items. */
    private boolean readItemOrWrapper(JsonParser json, boolean wrapper, LongSupplier line) {
        long firstLine = line.getAsLong();
        JsonRecord record = new JsonRecord();
        boolean found = readObject(json, record, wrapper, line, () -> {});
        if (!found && !isItem(record)) {
            found = findNestedLists(record, JsonPath.TOP, firstLine);
        }
        if (!found) {
            if (wrapper && isItem(record)) {
                record.fault = "the object is too large to tell from a collection; give --format jsonl";
            }
            accept(firstLine, record);
        }
        return found;
    }

    /** As {@link #findLists}, in the members of an object that has been read whole and is no item. */
    private boolean findNestedLists(JsonRecord record, JsonPath path, long line) {
        boolean outer = inForeignCrs;
        int crs = record.names.indexOf("crs");
        inForeignCrs |= crs >= 0 && Crs.isForeign(record.cells.get(crs));
        boolean found = false;
        try {
            for (Map.Entry<String, String> member : record.nested.entrySet()) {
                found |= JsonText.read(
                        member.getValue(), inner -> findLists(inner, path.member(member.getKey()), () -> line));
            }
        } finally {
            inForeignCrs = outer;
        }
        if (found && record.overfull) {
            accept(line, record);
        }
        return found;
    }

    /**
     * Fills the record, but for a wrapper's lists, whose items it reads. Returns whether there were such lists.
     *
     * @param beforeList reads what is earlier in the file, since the last row of an id wins
     */
    private boolean readObject(
            JsonParser json, JsonRecord record, boolean wrapper, LongSupplier line, Runnable beforeList) {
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
                beforeList.run();
                found |= findLists(json, JsonPath.TOP.member(name), line);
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
    private boolean findLists(JsonParser json, JsonPath path, LongSupplier line) {
        return findLists(json, path, line, new ArrayList<>());
    }

    /** @param valued gets the names of the object's members that {@linkplain #mayHoldDegrees may hold degrees} */
    private boolean findLists(JsonParser json, JsonPath path, LongSupplier line, List<String> valued) {
        // JSON-LD says there what the names mean.
        if (path.last().equals("@context")) {
            json.skipChildren();
            return false;
        }
        if (json.isExpectedStartArrayToken()) {
            return readIfItems(json, path, line);
        }
        boolean found = false;
        if (json.isExpectedStartObjectToken()) {
            // Converters from XML write a list of one as its element.
            if (lists.isTaken(path)) {
                readItemOrWrapper(json, false, line);
                return true;
            }
            long firstLine = line.getAsLong();
            List<String> names = new ArrayList<>();
            boolean foreignCrs = false;
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                boolean object = json.nextToken() == JsonToken.START_OBJECT;
                if (names.size() < MAX_MEMBERS && !isNameOfAPlace(name, json)) {
                    names.add(name);
                }
                List<String> inner = new ArrayList<>();
                boolean crs = name.equals("crs") && !json.isExpectedStartArrayToken();
                if (crs) {
                    foreignCrs = Crs.isForeign(JsonText.of(json));
                } else if (foreignCrs && LISTS.contains(name)) {
                    found = true;
                } else {
                    found |= findLists(json, path.member(name), line, inner);
                }
                if (valued.size() < MAX_MEMBERS && mayHoldDegrees(name, json, inner)) {
                    valued.add(name);
                }
                // A text of that name counts only beside a list of items.
                if (foreignCrs && (found || (crs && object))) {
                    throw new BadFileException("line " + line.getAsLong() + ": " + Crs.FOREIGN);
                }
            }
            passOverObject(path, firstLine, withChosenPaths(names), withChosenPaths(valued), found);
        }
        return found;
    }

    /** As in {@code "location": "Berlin"}, which is no position. */
    private boolean isNameOfAPlace(String name, JsonParser json) {
        return json.hasToken(JsonToken.VALUE_STRING)
                && Columns.score(List.of(name), rows.chosen) == 2
                && CharMatcher.inRange('0', '9').matchesNoneOf(json.getString());
    }

    /**
     * Not if it only describes a column, as {@code "lat": "Latitude"} and {@code "lat": {"type": "number"}} do.
     *
     * @param json on the last token of the member's value
     * @param inner the members of that value that may hold degrees
     */
    private boolean mayHoldDegrees(String name, JsonParser json, List<String> inner) {
        if (json.hasToken(JsonToken.VALUE_STRING)) {
            return NUMBER.matcher(json.getString()).find();
        }
        return !json.hasToken(JsonToken.END_OBJECT)
                || inner.stream().anyMatch(member -> member.startsWith("$") || member.equals("geometries"))
                || Columns.coordinates(inner, Map.of()) > 0
                || withChosenPaths(List.of(name)).size() > 1;
    }

    private List<String> withChosenPaths(List<String> members) {
        List<String> names = new ArrayList<>(members);
        rows.chosen.values().stream()
                .filter(column -> members.stream().anyMatch(member -> column.startsWith(member + ".")))
                .forEach(names::add);
        return names;
    }

    /** Only the names of its members tell what it is, since it may have been too large to hold. */
    private void passOverObject(JsonPath path, long line, List<String> names, List<String> valued, boolean hasLists) {
        int coordinates = hasLists ? 0 : Columns.coordinates(valued, rows.chosen);
        int score = Columns.score(names, rows.chosen);
        boolean feature = names.contains("properties") && (score == 2 || names.contains("geometry"));
        if (!hasLists && ((score == 3 && coordinates > 0) || feature)) {
            lists.leaveOutItem(path, line);
        } else if (score > 0 && lists.isKindTaken(path)) {
            lists.rejectAsNoList(path, line);
        } else {
            lists.passOver(path, line, score > 0);
            // What has a name such as "location" is the position of the object around it.
            if (coordinates == 2 && Columns.coordinates(List.of(path.last()), Map.of()) == 0) {
                lists.leaveOutPosition(path);
            }
        }
    }

    /** An array is a list of items if it has one of the usual names, the path of another such list, or an element with a position. */
    private boolean readIfItems(JsonParser json, JsonPath path, LongSupplier line) {
        if (LISTS.contains(path.text())) {
            readItems(json, line);
            return true;
        }
        Unplaced unplaced = new Unplaced(path);
        while (json.nextToken() != JsonToken.END_ARRAY) {
            long firstLine = line.getAsLong();
            JsonRecord record = new JsonRecord();
            if (readObject(json, record, false, line, unplaced::search)) {
                unplaced.hasLists = true;
            } else if (isItem(record)) {
                lists.take(path, firstLine);
                unplaced.rejectAll();
                accept(firstLine, record);
                readItems(json, line);
                return true;
            } else {
                unplaced.hold(firstLine, record);
            }
        }
        return unplaced.finish();
    }

    /** The elements of a list before its first item. If it has none, they may be groups, with lists of their own. */
    private final class Unplaced {
        private final JsonPath path;
        private final List<Map.Entry<Long, JsonRecord>> held = new ArrayList<>();
        /** Of those that are no longer held, and are no groups. */
        private final LongStream.Builder lines = LongStream.builder();
        /** Of those among them that have a part of an item, or were not read whole. */
        private final LongStream.Builder strayLines = LongStream.builder();

        boolean hasLists;

        Unplaced(JsonPath path) {
            this.path = path;
        }

        void hold(long line, JsonRecord record) {
            if (held.size() == MAX_UNPLACED) {
                search();
            }
            held.add(Map.entry(line, record));
        }

        void search() {
            List<Map.Entry<Long, JsonRecord>> others = new ArrayList<>();
            for (Map.Entry<Long, JsonRecord> element : held) {
                if (findNestedLists(element.getValue(), path.element(), element.getKey())) {
                    hasLists = true;
                } else {
                    others.add(element);
                }
            }
            held.clear();
            for (Map.Entry<Long, JsonRecord> element : others) {
                JsonRecord record = element.getValue();
                if (!isEmptyGroup(record)) {
                    lines.add(element.getKey());
                    if (record.overfull || Columns.score(record.names, rows.chosen) > 0) {
                        strayLines.add(element.getKey());
                    }
                }
            }
        }

        private boolean isEmptyGroup(JsonRecord record) {
            return hasLists && record.names.stream().map(path::member).anyMatch(lists::isTakenAtOrUnder);
        }

        void rejectAll() {
            reject(lines.build());
            held.forEach(element -> accept(element.getKey(), element.getValue()));
        }

        /** The list has ended. Returns whether it counts, as one of groups or of bad rows. */
        boolean finish() {
            search();
            long[] strays = strayLines.build().toArray();
            if (!hasLists && lists.isTaken(path)) {
                reject(lines.build());
                return true;
            }
            if (hasLists || (strays.length > 0 && lists.isKindTaken(path))) {
                reject(LongStream.of(strays));
                return true;
            }
            lines.build().findFirst().ifPresent(first -> lists.passOver(path, first, strays.length > 0));
            if (strays.length > 0) {
                lists.leaveOutList(path);
            }
            return false;
        }

        private void reject(LongStream which) {
            which.forEach(line -> rows.reject(line, "it has no id and position"));
        }
    }

    /** To the end of the array that the parser is in. */
    private void readItems(JsonParser json, LongSupplier line) {
        while (json.nextToken() != JsonToken.END_ARRAY) {
            long firstLine = line.getAsLong();
            JsonRecord record = new JsonRecord();
            if (!readObject(json, record, false, line, () -> {})) {
                accept(firstLine, record);
            }
        }
    }

    /** Whether it is meant as an item, good or bad. */
    private boolean isItem(JsonRecord record) {
        return record.isFeature() || shapes.containsKey(record.names) || Columns.score(record.names, rows.chosen) >= 2;
    }

    private void accept(long line, JsonRecord record) {
        if (inForeignCrs) {
            throw new BadFileException("line " + line + ": " + Crs.FOREIGN);
        }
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
