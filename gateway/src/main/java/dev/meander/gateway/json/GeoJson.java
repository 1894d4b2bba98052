package dev.meander.gateway.json;

import static dev.meander.gateway.common.Errors.invalid;

import dev.meander.client.ErrorCode;
import dev.meander.client.Fences;
import dev.meander.client.Geometries;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.gateway.common.Errors;
import dev.meander.geo.CoordinateSystems;
import dev.meander.geo.Geometry;
import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads a polygon as RFC 7946 has it: a Polygon or MultiPolygon, by itself or in a Feature or FeatureCollection. Also reads fences and routes. */
public final class GeoJson {
    /** An array and up to three numbers for each vertex, and room for the rings that close themselves. */
    private static final int MAX_VALUES = 8 * Polygon.MAX_VERTICES;

    private static final int SMALL_VALUES = 300;

    /** As {@link #value} gives them. */
    private static final Set<Object> NO_RADIUS = Set.of("null", "", 0.0);

    private static final Set<String> MEMBERS = Set.of("type", "coordinates", "geometry", "features", "id", "crs");

    /** What a vertex takes in memory once it is indexed. So does a circle, and each ring and polygon beyond its vertices. */
    private static final int ARRAY_BYTES = 400;

    private final List<List<List<Position>>> parts = new ArrayList<>();
    private int values;
    private boolean multiple;

    private GeoJson() {}

    /** Throws {@link MeanderException}, naming the cause. */
    public static Search polygon(byte[] body) {
        return read(body).build();
    }

    /** The rings of a polygon, not yet checked. Throws like {@link #polygon}. */
    public static GeoJson read(byte[] body) {
        GeoJson reader = new GeoJson();
        reader.add(WriteFields.parse(body, reader::value));
        return reader;
    }

    /** Of the value that the parser is on, which it reads to its end even if it throws. */
    static GeoJson member(JsonParser json) {
        GeoJson reader = new GeoJson();
        reader.add(reader.wholeValue(json));
        return reader;
    }

    /** The vertices of a LineString, or of a MultiLineString without gaps, by itself or as the one feature. Throws like {@link #polygon}. */
    public static List<Position> route(byte[] body) {
        return vertices(WriteFields.parse(body, new GeoJson()::value));
    }

    /** As {@link #member}. */
    static List<Position> route(JsonParser json) {
        return vertices(new GeoJson().wholeValue(json));
    }

    private static List<Position> vertices(@Nullable Object value) {
        if (!(value instanceof Map<?, ?> object && object.get("type") instanceof String type)) {
            throw invalid("the route must be a GeoJSON object of the type LineString");
        }
        return switch (type) {
            case "LineString" -> line(object.get("coordinates"));
            case "MultiLineString" -> {
                List<Position> joined = new ArrayList<>();
                for (Object line : array(object.get("coordinates"), "a MultiLineString's coordinates")) {
                    List<Position> next = line(line);
                    if (!joined.isEmpty()
                            && !next.isEmpty()
                            && !joined.removeLast().equals(next.getFirst())) {
                        throw invalid(
                                "a route is one line, and this MultiLineString has gaps; search along each of its lines, or join them in one LineString");
                    }
                    joined.addAll(next);
                }
                yield joined;
            }
            case "Feature" -> vertices(object.get("geometry"));
            case "FeatureCollection" -> {
                List<?> features = array(object.get("features"), "features");
                if (features.size() != 1) {
                    throw invalid("a route is one feature, not " + features.size());
                }
                yield vertices(features.getFirst());
            }
            default -> throw invalid("the route's type must be LineString, not " + Errors.quote(String.valueOf(type)));
        };
    }

    private static List<Position> line(@Nullable Object coordinates) {
        return array(coordinates, "a LineString's coordinates").stream()
                .map(vertex -> position(vertex, "a LineString's coordinates are an array of them"))
                .toList();
    }

    /** Of the {@code crs} that the parser is on, which GeoJSON had before RFC 7946. Null names no system. */
    private void requireWgs84(JsonParser json) {
        Object crs = tree(json);
        if (crs != null && !CoordinateSystems.isWgs84(crs)) {
            throw invalid("the crs" + CoordinateSystems.FOREIGN);
        }
    }

    /** As {@link #value}, with all members. */
    private @Nullable Object tree(JsonParser json) {
        count();
        if (json.isExpectedStartArrayToken()) {
            List<@Nullable Object> list = new ArrayList<>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                list.add(tree(json));
            }
            return list;
        } else if (json.isExpectedStartObjectToken()) {
            Map<String, @Nullable Object> object = new LinkedHashMap<>();
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                json.nextToken();
                object.put(name, tree(json));
            }
            return object;
        }
        return json.currentToken() == JsonToken.VALUE_NULL
                ? null
                : json.currentToken().isNumeric() ? json.getNumberValue() : json.getString();
    }

    private void count() {
        if (++values > MAX_VALUES) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE, "a polygon or a route is limited to " + Polygon.MAX_VERTICES + " vertices");
        }
    }

    private Object wholeValue(JsonParser json) {
        int depth = json.streamReadContext().getNestingDepth()
                - (json.currentToken().isStructStart() ? 1 : 0);
        try {
            return value(json);
        } finally {
            while (json.streamReadContext().getNestingDepth() > depth) {
                json.nextToken();
            }
        }
    }

    /** Whether it takes a millisecond or so to build. */
    boolean isSmall() {
        return values < SMALL_VALUES && addedMemory() == 0;
    }

    public Geometry toGeometry() {
        return Geometries.of(parts, multiple);
    }

    public Search build() {
        return Search.polygons(parts);
    }

    /** Beyond {@link #memoryOf} the body. It is 0 unless an edge runs across a flat map, which takes thousands of vertices. */
    public long addedMemory() {
        try {
            return ARRAY_BYTES * Math.min(Polygon.MAX_VERTICES, Polygon.addedVertices(parts));
        } catch (IllegalArgumentException e) {
            throw invalid(String.valueOf(e.getMessage()));
        }
    }

    /** About what its shapes will take, known before they are built. */
    public static long memoryOf(byte[] body) {
        return ARRAY_BYTES
                * IntStream.range(0, body.length).filter(at -> body[at] == '[').count();
    }

    /** Each fence's id is that of its feature. Those among {@code numericIds} were numbers, and are answered as such. */
    public record Features(Fences fences, Set<String> numericIds) {}

    private record Id(String text, boolean numeric) {}

    /** Throws like {@link #polygon}. */
    public static Features fences(byte[] body) {
        return fences(body, added -> {});
    }

    /** Between small steps of the work, tells the task their {@link #addedMemory}. A throw of it ends the work. */
    public static Features fences(byte[] body, LongConsumer betweenSteps) {
        Set<String> numericIds = new HashSet<>();
        Fences all = WriteFields.parse(body, json -> {
                    Fences.Builder fences = Fences.builder();
                    boolean collection = false;
                    for (String name = json.isExpectedStartObjectToken() ? json.nextName() : null;
                            name != null;
                            name = json.nextName()) {
                        if (json.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
                            addFences(json, fences, numericIds, betweenSteps);
                        } else if (name.equals("crs")) {
                            new GeoJson().requireWgs84(json);
                        }
                        collection |= name.equals("type") && json.getString().equals("FeatureCollection");
                        json.skipChildren();
                    }
                    if (!collection) {
                        throw invalid("the fences must be a GeoJSON FeatureCollection");
                    }
                    return fences;
                })
                .build(() -> betweenSteps.accept(0));
        return new Features(all, numericIds);
    }

    /** One feature at a time, since all of them as maps would take many times the memory. */
    private static void addFences(
            JsonParser json, Fences.Builder fences, Set<String> numericIds, LongConsumer betweenSteps) {
        for (int number = 1; json.nextToken() != JsonToken.END_ARRAY; number++) {
            GeoJson reader = new GeoJson();
            try {
                reader.addFence(reader.value(json), fences, numericIds);
            } catch (MeanderException e) {
                throw new MeanderException(e.code(), "feature " + number + ": " + e.getMessage());
            }
            betweenSteps.accept(reader.addedMemory());
        }
    }

    private void addFence(Object value, Fences.Builder fences, Set<String> numericIds) {
        if (!(value instanceof Map<?, ?> feature && feature.get("id") instanceof Id(String id, boolean numeric))) {
            throw invalid("a fence is a Feature with an id, which is a text or a number");
        }
        if (numeric) {
            numericIds.add(id);
        }
        Object given = feature.get("properties") instanceof Map<?, ?> properties ? properties.get("radius_m") : null;
        if (!(feature.get("geometry") instanceof Map<?, ?> shape && "Point".equals(shape.get("type")))) {
            add(feature.get("geometry"));
            // A layer that also has points gives its polygons an empty radius.
            if (given != null && !NO_RADIUS.contains(given)) {
                throw invalid(
                        "only a Point has a radius_m; leave it out of a polygon's properties, and buffer the polygon if it should be wider");
            }
            fences.polygons(id, parts);
        } else if (given instanceof Double radius) {
            Position centre = position(Objects.requireNonNullElse(shape.get("coordinates"), ""));
            fences.circle(id, centre.lat(), centre.lon(), radius);
        } else {
            throw invalid("a Point needs the number radius_m among its properties");
        }
    }

    /** Null unless it is a text or a number. */
    private static @Nullable Id idOf(JsonParser json) {
        JsonToken token = json.skipChildren().currentToken();
        return token == JsonToken.VALUE_STRING || token.isNumeric()
                ? new Id(json.getString(), token.isNumeric())
                : null;
    }

    private Map<String, @Nullable Object> members(JsonParser json, Set<String> wanted) {
        Map<String, @Nullable Object> object = new HashMap<>();
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            if (json.nextToken() == JsonToken.START_OBJECT && name.equals("properties")) {
                object.put(name, members(json, Set.of("radius_m")));
            } else if (name.equals("crs") && wanted.contains(name)) {
                requireWgs84(json);
            } else if (wanted.contains(name)) {
                object.put(name, name.equals("id") ? idOf(json) : value(json));
            } else {
                json.skipChildren();
            }
        }
        return object;
    }

    /** As lists and maps, without the members that do not matter. They may come in any order. */
    private Object value(JsonParser json) {
        count();
        if (json.isExpectedStartArrayToken()) {
            List<Object> list = new ArrayList<>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                list.add(value(json));
            }
            return list;
        }
        if (json.isExpectedStartObjectToken()) {
            return members(json, MEMBERS);
        }
        return json.currentToken().isNumeric() ? (Object) json.getDoubleValue() : json.getString();
    }

    private void add(@Nullable Object value) {
        if (!(value instanceof Map<?, ?> object && object.get("type") instanceof String type)) {
            throw invalid("the polygon must be a GeoJSON object with a type, such as Polygon or MultiPolygon");
        }
        switch (type) {
            case "Polygon" -> addPart(object.get("coordinates"));
            case "MultiPolygon" -> {
                multiple = true;
                array(object.get("coordinates"), "a MultiPolygon's coordinates").forEach(this::addPart);
            }
            case "Feature" -> add(object.get("geometry"));
            case "FeatureCollection" ->
                array(object.get("features"), "features").forEach(this::add);
            default ->
                throw invalid("the type must be Polygon or MultiPolygon, not " + Errors.quote(String.valueOf(type)));
        }
    }

    private void addPart(@Nullable Object rings) {
        parts.add(array(rings, "a polygon's coordinates").stream()
                .map(GeoJson::ring)
                .toList());
    }

    private static List<Position> ring(Object positions) {
        List<Position> ring =
                array(positions, "a ring").stream().map(GeoJson::position).toList();
        if (ring.size() < 4) {
            throw invalid("a ring has at least 4 positions, the last the same as the first, not " + ring.size());
        }
        if (ring.getFirst().lat() != ring.getLast().lat()
                || ring.getFirst().lon() != ring.getLast().lon()) {
            throw invalid("a ring is not closed: its last position must be the same as its first");
        }
        return ring;
    }

    private static Position position(Object value) {
        return position(value, "a Polygon's coordinates are an array of rings of them");
    }

    private static Position position(Object value, String hint) {
        if (value instanceof List<?> pair
                && pair.size() >= 2
                && pair.get(0) instanceof Double lon
                && pair.get(1) instanceof Double lat) {
            return new Position(lat, lon);
        }
        throw invalid("a position must be [longitude, latitude]; " + hint);
    }

    private static List<?> array(@Nullable Object value, String what) {
        if (value instanceof List<?> list) {
            return list;
        }
        throw invalid(what + " must be an array");
    }
}
