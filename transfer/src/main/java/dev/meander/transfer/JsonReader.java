package dev.meander.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.json.JsonMapper;

/** Reads GeoJSON and JSON Lines. Either may hold features or plain objects, alone, in an array or in a collection. */
final class JsonReader {
    static final JsonMapper JSON = new JsonMapper();
    static final int MAX_MEMBERS = 1000;

    private static final int MAX_SHAPES = 1000;
    private static final Pattern DEGREES_CRS = Pattern.compile("^$|CRS:?84|\\b4326\\b|\\b4979\\b");

    private final Rows rows;
    private final Map<Field, String> featureColumns = new EnumMap<>(Field.class);
    private final Map<List<String>, Columns> shapes = new HashMap<>();

    JsonReader(Rows rows) {
        this.rows = rows;
        featureColumns.put(Field.LAT, JsonRecord.LAT);
        featureColumns.put(Field.LON, JsonRecord.LON);
        featureColumns.putAll(rows.options.columns());
    }

    /** A syntax error ends the reading, since nothing after it can be trusted. */
    void readDocument(Reader text) {
        JsonParser json = JSON.createParser(text);
        try {
            while (json.nextToken() != null) {
                readValue(json, 0);
            }
        } catch (StreamReadException | StreamConstraintsException e) {
            throw new BadFileException("line " + json.currentLocation().getLineNr() + ": " + describe(e));
        }
    }

    /** A syntax error costs only its line. */
    void readLines(BufferedReader text) throws IOException {
        long line = 0;
        for (String content = text.readLine(); content != null; content = text.readLine(), line++) {
            try (JsonParser json = JSON.createParser(content)) {
                while (json.nextToken() != null) {
                    readValue(json, line);
                }
            } catch (StreamReadException | StreamConstraintsException e) {
                rows.reject(line + 1, describe(e));
            }
        }
    }

    /** Without the parser's advice to programmers. */
    private static String describe(JacksonException e) {
        return "this is not JSON: "
                + e.getOriginalMessage().replaceFirst("(?s)(: enable `| \\(not recognized| \\(start marker).*", "");
    }

    private void readValue(JsonParser json, long linesBefore) {
        if (json.currentToken() == JsonToken.START_ARRAY) {
            while (json.nextToken() != JsonToken.END_ARRAY) {
                readObject(json, linesBefore);
            }
        } else {
            readObject(json, linesBefore);
        }
    }

    private void readObject(JsonParser json, long linesBefore) {
        long line = linesBefore + json.currentTokenLocation().getLineNr();
        if (json.currentToken() != JsonToken.START_OBJECT) {
            json.skipChildren();
            rows.reject(line, "an item must be a JSON object");
            return;
        }
        JsonRecord record = new JsonRecord();
        boolean collection = false;
        while (json.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = json.currentName();
            JsonToken token = json.nextToken();
            if (token == JsonToken.START_ARRAY
                    && (name.equals("features") || name.equals("items"))
                    && json.streamReadContext().getNestingDepth() == 2
                    && !record.isFeature()
                    && Columns.score(record.names, rows.options.columns()) < 2) {
                collection = true;
                readValue(json, linesBefore);
            } else if (token == JsonToken.START_OBJECT && name.equals("crs")) {
                requireDegrees(line, JsonRecord.text(json));
            } else {
                record.add(name, json);
            }
        }
        if (!collection) {
            record.finish();
            accept(line, record);
        }
    }

    private static void requireDegrees(long line, String crs) {
        if (!DEGREES_CRS.matcher(crs).find()) {
            throw new BadFileException("line " + line + ": the file's crs is not WGS 84 degrees; convert it first, as"
                    + " with ogr2ogr -t_srs EPSG:4326");
        }
    }

    private void accept(long line, JsonRecord record) {
        if (record.fault != null) {
            rows.reject(line, record.fault);
            return;
        }
        Columns columns = shapes.get(record.names);
        if (columns == null) {
            try {
                columns = new Columns(record.names, record.isFeature() ? featureColumns : rows.options.columns());
            } catch (BadFileException e) {
                rows.reject(line, String.valueOf(e.getMessage()));
                return;
            }
            if (shapes.size() < MAX_SHAPES) {
                shapes.put(columns.names, columns);
            }
        }
        rows.accept(line, columns, record.cells, false);
    }
}
