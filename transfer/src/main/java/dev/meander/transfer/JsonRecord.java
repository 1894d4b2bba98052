package dev.meander.transfer;

import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** One JSON object, plain or a GeoJSON feature, flattened to names and cells. Numbers keep their spelling. */
final class JsonRecord {
    static final String LAT = "geometry.lat";
    static final String LON = "geometry.lon";

    final List<String> names = new ArrayList<>();
    final List<String> cells = new ArrayList<>();

    /** Why it cannot be an item. */
    @Nullable
    String fault;

    private boolean geometry;
    private @Nullable JsonRecord properties;

    /** Takes the member whose value the parser is on, and leaves the parser on that value's last token. */
    void add(String name, JsonParser json) {
        JsonToken token = json.currentToken();
        if (name.equals("geometry") && (token == JsonToken.START_OBJECT || token == JsonToken.VALUE_NULL)) {
            addGeometry(json);
        } else if (name.equals("properties") && token == JsonToken.START_OBJECT) {
            JsonRecord inner = new JsonRecord();
            while (json.nextToken() == JsonToken.PROPERTY_NAME) {
                String property = json.currentName();
                json.nextToken();
                inner.put(property, text(json));
            }
            properties = inner;
        } else {
            put(name, text(json));
        }
    }

    /** After the last member. A feature's properties come to the top, and win over its own members. */
    void finish() {
        if (geometry) {
            remove("type");
            remove("bbox");
            remove("properties");
        }
        JsonRecord inner = properties;
        for (int i = 0; inner != null && i < inner.names.size(); i++) {
            remove(inner.names.get(i));
            put(inner.names.get(i), inner.cells.get(i));
        }
    }

    boolean isFeature() {
        return geometry;
    }

    static String text(JsonParser json) {
        JsonToken token = json.currentToken();
        if (token.isScalarValue()) {
            return token == JsonToken.VALUE_NULL ? "" : json.getString();
        }
        StringWriter text = new StringWriter();
        try (JsonGenerator copy = JsonReader.JSON.createGenerator(text)) {
            copy.copyCurrentStructureExact(json);
        }
        return text.toString();
    }

    private void addGeometry(JsonParser json) {
        geometry = true;
        if (json.currentToken() == JsonToken.VALUE_NULL) {
            fault = "the feature has no geometry";
            return;
        }
        String type = "";
        List<String> coordinates = new ArrayList<>();
        while (json.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = json.currentName();
            if (json.nextToken() == JsonToken.START_ARRAY && name.equals("coordinates")) {
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    if (json.currentToken().isScalarValue() && coordinates.size() < 2) {
                        coordinates.add(text(json));
                    }
                    json.skipChildren();
                }
            } else if (name.equals("type")) {
                type = text(json);
            } else {
                json.skipChildren();
            }
        }
        if (!type.equalsIgnoreCase("Point")) {
            fault = "the geometry is a " + Columns.quote(type) + ", and only a Point can be an item";
        } else if (coordinates.size() < 2) {
            fault = "the Point needs a longitude and a latitude";
        } else {
            put(LON, coordinates.get(0));
            put(LAT, coordinates.get(1));
        }
    }

    private void put(String name, String cell) {
        if (names.size() == JsonReader.MAX_MEMBERS) {
            fault = "the object has over " + JsonReader.MAX_MEMBERS + " members";
        } else {
            names.add(name);
            cells.add(cell);
        }
    }

    private void remove(String name) {
        int at = names.indexOf(name);
        if (at >= 0) {
            names.remove(at);
            cells.remove(at);
        }
    }
}
