package dev.meander.transfer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** One JSON object, plain or a GeoJSON feature, flattened to names and cells. */
final class JsonRecord {
    static final String LAT = "geometry.lat";
    static final String LON = "geometry.lon";

    final List<String> names = new ArrayList<>();
    final List<String> cells = new ArrayList<>();
    /** The members that are objects or arrays, as JSON. */
    final Map<String, String> nested = new LinkedHashMap<>();

    /** Why it cannot be an item. */
    @Nullable
    String fault;

    boolean foreignCrs;

    /** Whether it had more members than are kept. */
    boolean overfull;

    private boolean geometry;
    private @Nullable JsonRecord properties;

    /** An object's members, with no meaning given to any. */
    static JsonRecord of(String object) {
        return JsonText.read(object, JsonRecord::members);
    }

    /** Takes the member whose value the parser is on, and leaves the parser on that value's last token. */
    void add(String name, JsonParser json) {
        JsonToken token = json.currentToken();
        if (name.equals("geometry") && (token == JsonToken.START_OBJECT || token == JsonToken.VALUE_NULL)) {
            addGeometry(json);
        } else if (name.equals("properties") && token == JsonToken.START_OBJECT) {
            properties = members(json);
        } else {
            addPlain(name, json);
        }
    }

    /**
     * After the last member. Its properties come to the top. In a feature, those with a value win over its own members.
     *
     * @param wanted names of columns, of which those with dots are looked for in nested members
     */
    void finish(Collection<String> wanted) {
        if (geometry) {
            remove("type");
            remove("bbox");
            remove("properties");
        }
        boolean feature = isFeature();
        JsonRecord inner = properties;
        if (inner != null) {
            for (int i = 0; i < inner.names.size(); i++) {
                String name = inner.names.get(i);
                int own = names.indexOf(name);
                String column = own < 0 || feature || cells.get(own).isEmpty() ? name : "properties." + name;
                if (own < 0 || !inner.cells.get(i).isEmpty()) {
                    remove(column);
                    put(column, inner.cells.get(i));
                }
                if (inner.nested.containsKey(name)) {
                    nested.put(column, inner.nested.get(name));
                }
            }
        }
        for (String path : wanted) {
            int dot = path.indexOf('.');
            String outer = dot < 0 ? null : nested.get(path.substring(0, dot));
            if (outer != null && !names.contains(path)) {
                put(path, JsonText.at(outer, path.substring(dot + 1)));
            }
        }
    }

    boolean isFeature() {
        return geometry || hasType("Feature");
    }

    boolean hasGeometry() {
        return geometry;
    }

    boolean hasType(String type) {
        int at = names.indexOf("type");
        return at >= 0 && cells.get(at).equals(type);
    }

    private static JsonRecord members(JsonParser json) {
        JsonRecord record = new JsonRecord();
        while (json.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = json.currentName();
            json.nextToken();
            record.addPlain(name, json);
        }
        return record;
    }

    private void addPlain(String name, JsonParser json) {
        boolean structure = json.currentToken().isStructStart();
        String text = JsonText.of(json);
        put(name, text);
        if (structure && fault == null && (text.startsWith("{") || text.startsWith("["))) {
            nested.put(name, text);
        }
    }

    private void addGeometry(JsonParser json) {
        geometry = true;
        if (json.currentToken() == JsonToken.VALUE_NULL) {
            fault = "the feature has no geometry";
            return;
        }
        Geometry shape = Geometry.read(json);
        foreignCrs |= shape.hasForeignCrs();
        try {
            Position position = shape.position();
            put(LON, position.lon());
            put(LAT, position.lat());
        } catch (IllegalArgumentException e) {
            fault = e.getMessage();
        }
    }

    private void put(String name, String cell) {
        if (names.size() == JsonReader.MAX_MEMBERS) {
            overfull = true;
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
            nested.remove(name);
        }
    }
}
