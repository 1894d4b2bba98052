package dev.meander.transfer;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Range;
import com.google.common.primitives.Doubles;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Whether JSON looks like an item. {@link #hasPosition} decides what is read as a row. The other tests are wider, and
 * only decide what must not be left out in silence.
 */
final class Likeness {
    /** The names of what bounds other things, and of its corners. */
    static final ImmutableSet<String> BOUNDS = ImmutableSet.of(
            "bbox", "bounds", "boundingbox", "extent", "viewport", "northeast", "southwest", "ne", "sw");

    /** The names of what describes columns, which have ids and systems of coordinates of their own. */
    static final ImmutableSet<String> SCHEMAS = ImmutableSet.of("fields", "columns", "schema", "labels", "@context");

    private static final Pattern ID_NAME = Pattern.compile("(?i:(?:.*[\\W_])?u{0,2}id)|.*[a-z]I[Dd]");
    private static final Pattern LAT_NAME =
            Pattern.compile("(?i:(?:.*[\\W_])?(?:lat|northing))(?:itude)?(?![a-z]).*|.*Lat(?:itude)?");
    private static final Pattern LON_NAME =
            Pattern.compile("(?i:(?:.*[\\W_])?(?:long?|lng|easting))(?:itude)?(?![a-z]).*|.*L(?:ong?|ng)(?:itude)?");
    private static final Pattern DEGREES = Pattern.compile("\\W*+[NSEW]?\\W*+\\d");

    /** How far what is listed inside an item may be from it, if only its numbers tell that it has a position. */
    private static final double NEAR_DEGREES = 10;

    /** The sizes of projected metres, and of millionths of a degree. Years are smaller, and times larger. */
    private static final Range<Double> PROJECTED = Range.closed(1e4, 2e8);

    private static final int MAX_SHAPES = 1000;

    /** What the names of an object's members tell, which is the same for many objects. */
    private record Shape(Map<Field, List<Columns.Place>> places, boolean idLikeName) {}

    private final List<Map<Field, String>> namings;
    private final Map<List<String>, Shape> shapes = new HashMap<>();

    Likeness(Map<Field, String> chosen) {
        namings = List.of(chosen, Map.of());
    }

    /** Under the chosen name or a usual one. */
    boolean hasId(JsonRecord record) {
        for (Columns.Place place : places(Field.ID, record)) {
            if (place.value(record) != null) {
                return true;
            }
        }
        return false;
    }

    /** Also under a name such as {@code station_id}. */
    boolean mayHaveId(JsonRecord record) {
        return shape(record).idLikeName || hasId(record);
    }

    /** Good or bad, under the chosen names or usual ones. What only describes such a column is none. */
    boolean hasPosition(JsonRecord record) {
        return record.isFeature
                || hasCoordinates(record)
                || values(Field.POSITION, record).anyMatch(this::isPosition);
    }

    /** Both in columns of their own, or one beside an id. */
    boolean hasCoordinates(JsonRecord record) {
        long count = Stream.of(Field.LAT, Field.LON)
                .filter(field -> values(field, record).anyMatch(Likeness::isDegrees))
                .count();
        return count == 2 || (count == 1 && hasId(record));
    }

    /** Also by names such as {@code stop_lat}, or by two fractions that could be degrees, whatever their names. */
    boolean mayHavePosition(JsonRecord record) {
        List<Double> fractions = fractions(record);
        return hasNamedPosition(record)
                // Two numbers below 1 are timings or scores far more often than a place in the Gulf of Guinea.
                || (fractions.size() >= 2
                        && fractions.stream().anyMatch(number -> Math.abs(number) <= 90)
                        && fractions.stream().anyMatch(number -> Math.abs(number) > 1));
    }

    /** Whether it holds, at any depth, two numbers side by side that could be a position in another system. */
    static boolean mayBeProjected(JsonValue value) {
        return value.children().stream()
                                .map(child -> child.isScalar()
                                        ? Doubles.tryParse(child.text().replace(',', '.'))
                                        : null)
                                .filter(number -> number != null && PROJECTED.contains(Math.abs(number)))
                                .count()
                        >= 2
                || value.children().stream().anyMatch(Likeness::mayBeProjected);
    }

    /** As {@link #mayHavePosition}, inside an item at this position, where fractions are mostly prices and ratings. */
    boolean mayHavePositionNear(JsonRecord record, double lat, double lon) {
        List<Double> fractions = fractions(record);
        for (int i = 0; i < fractions.size(); i++) {
            if (Math.abs(fractions.get(i) - lat) < NEAR_DEGREES) {
                for (int j = 0; j < fractions.size(); j++) {
                    if (i != j && Math.abs(fractions.get(j) - lon) < NEAR_DEGREES) {
                        return true;
                    }
                }
            }
        }
        return hasNamedPosition(record);
    }

    private boolean hasNamedPosition(JsonRecord record) {
        return hasPosition(record)
                || record.names.contains("geohash")
                || (hasNumber(record, LAT_NAME) && hasNumber(record, LON_NAME));
    }

    private static boolean hasNumber(JsonRecord record, Pattern name) {
        Predicate<String> named = name.asMatchPredicate();
        return record.values.stream().anyMatch(value -> isDegrees(value) && named.test(value.name));
    }

    private boolean isPosition(JsonValue value) {
        if (value.isScalar()) {
            return Position.isSpelled(value.text());
        } else if (value.isArray()) {
            return value.children().size() >= 2 && isDegrees(value.children().getFirst());
        }
        return Stream.concat(Stream.of("coordinates", "geometries"), JsonRecord.ARCGIS_LISTS.stream())
                        .map(value::get)
                        .anyMatch(list -> list != null && list.isArray())
                || hasPosition(new JsonRecord(value));
    }

    private static boolean isDegrees(JsonValue value) {
        return value.unwrapped().isScalar() && DEGREES.matcher(value.text()).lookingAt();
    }

    private static List<Double> fractions(JsonRecord record) {
        return record.values.stream()
                .filter(value -> value.unwrapped().isScalar())
                .map(value -> Coordinate.fraction(value.text()))
                .filter(number -> !number.isNaN())
                .toList();
    }

    private Stream<JsonValue> values(Field field, JsonRecord record) {
        return places(field, record).stream().flatMap(place -> Stream.ofNullable(place.value(record)));
    }

    private List<Columns.Place> places(Field field, JsonRecord record) {
        return shape(record)
                .places
                .computeIfAbsent(
                        field,
                        _ -> namings.stream()
                                .flatMap(naming -> Columns.find(field, record.names, naming).stream())
                                .toList());
    }

    private Shape shape(JsonRecord record) {
        if (shapes.size() == MAX_SHAPES) {
            shapes.clear();
        }
        return shapes.computeIfAbsent(
                List.copyOf(record.names),
                names -> new Shape(new EnumMap<>(Field.class), names.stream().anyMatch(ID_NAME.asMatchPredicate())));
    }
}
