package dev.meander.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A GeoJSON geometry, as far as it matters to an item: whether it is a single point, and which. */
final class Geometry {
    private final List<String> firstNumbers = new ArrayList<>(2);
    private String type = "";
    private int points;
    private boolean foreignCrs;

    private Geometry() {}

    /** From the object's first token to its last. */
    static Geometry read(JsonParser json) {
        Geometry geometry = new Geometry();
        List<Geometry> parts = new ArrayList<>(0);
        while (json.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = json.currentName();
            boolean array = json.nextToken() == JsonToken.START_ARRAY;
            if (array && name.equals("coordinates")) {
                geometry.readCoordinates(json);
            } else if (array && name.equals("geometries")) {
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    parts.add(json.isExpectedStartObjectToken() ? read(json) : new Geometry());
                    json.skipChildren();
                }
            } else if (name.equals("type")) {
                geometry.type = JsonText.of(json);
            } else if (name.equals("crs")) {
                geometry.foreignCrs |= Crs.isForeign(JsonText.of(json));
            } else {
                json.skipChildren();
            }
        }
        Geometry only = parts.size() == 1 ? parts.getFirst() : geometry;
        only.foreignCrs |= geometry.foreignCrs;
        return only;
    }

    boolean hasForeignCrs() {
        return foreignCrs;
    }

    /** Throws unless it is one point, in WGS 84. */
    Position position() {
        if (foreignCrs) {
            throw new IllegalArgumentException(Crs.FOREIGN);
        }
        if (points > 1 || !List.of("point", "multipoint").contains(type.toLowerCase(Locale.ROOT))) {
            throw new IllegalArgumentException(
                    "the geometry is a " + Columns.quote(type) + ", and only a single point can be an item");
        }
        if (firstNumbers.size() < 2) {
            throw new IllegalArgumentException("the Point needs a longitude and a latitude");
        }
        return new Position(firstNumbers.get(1), firstNumbers.get(0));
    }

    private void readCoordinates(JsonParser json) {
        boolean isPoint = false;
        while (json.nextToken() != JsonToken.END_ARRAY) {
            if (json.isExpectedStartArrayToken()) {
                readCoordinates(json);
            } else if (firstNumbers.size() < 2) {
                isPoint = true;
                firstNumbers.add(JsonText.of(json));
            } else {
                isPoint = true;
                json.skipChildren();
            }
        }
        points += isPoint ? 1 : 0;
    }
}
