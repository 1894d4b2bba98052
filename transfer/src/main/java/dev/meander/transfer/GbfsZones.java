package dev.meander.transfer;

import dev.meander.protocol.RequestLimits;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Makes items of the features of a GBFS {@code geofencing_zones.json}, versions 2.1 to 3. They have no ids, and where they overlap the
 * earlier one counts. So a zone's id and its field {@code rank} are its place in the file, from 1. Its value is its properties, and
 * what all its rules say alike becomes fields.
 */
final class GbfsZones {
    static final String GLOBAL_RULES = "global_rules";

    private static final String SOME_VEHICLES = "some_vehicles";
    private static final List<String> RULE_FIELDS = List.of(
            "ride_allowed",
            "ride_start_allowed",
            "ride_end_allowed",
            "ride_through_allowed",
            "maximum_speed_kph",
            "station_parking");

    private static final Set<String> OTHER_LISTS = Set.of("data.bikes", "data.vehicles", "data.stations");

    private final Rows rows;
    private long rank;

    GbfsZones(Rows rows) {
        this.rows = rows;
    }

    static boolean isList(String path) {
        return ("." + path).endsWith(".geofencing_zones.features");
    }

    /** Whether GBFS has items there, so that an empty list means that there are none just now. */
    static boolean isFeed(String path) {
        return isList(path) || OTHER_LISTS.contains(path);
    }

    /**
     * For each element of the list: its record, with the columns that it lacks.
     *
     * @throws IllegalArgumentException if the zone is bad
     */
    JsonRecord complete(JsonValue element, JsonRecord feature) {
        rank++;
        if (!element.isObject() || !element.isWhole()) {
            return feature;
        }
        ReadOptions options = rows.options;
        JsonValue properties = Objects.requireNonNullElse(feature.propertiesValue, JsonValue.ofText(""));
        JsonValue listed = properties.get("rules");
        List<JsonValue> rules = listed == null ? List.of() : listed.children();
        // Options may name any of its properties. Otherwise they are all in the value, and none is left out.
        boolean keeps = !options.columns().isEmpty()
                || !options.fieldColumns().isEmpty()
                || !options.overrides().textColumns().isEmpty()
                || options.restAsValue();
        List<JsonValue> kept = new ArrayList<>(feature.values);
        kept.removeIf(
                value -> !keeps && !List.of(JsonRecord.GEOMETRY, "id", "crs").contains(value.name));
        JsonRecord record = new JsonRecord(kept, false);
        ObjectNode fields = fieldsOf(rules);
        addTimes(properties, fields, record);
        addIfMissing(record, Field.ID, Long.toString(rank));
        addIfMissing(record, Field.FIELDS, fields.toString());
        if (properties.isObject() && !options.restAsValue()) {
            addIfMissing(record, Field.VALUE, properties.json());
        }
        // The file's version may come after its zones, but only version 2 has this rule.
        if (rules.stream().anyMatch(rule -> rule.get("ride_allowed") != null)) {
            orient(element.line, record, rules);
        }
        return record;
    }

    private static void addIfMissing(JsonRecord record, Field field, String text) {
        if (Columns.find(field, record.names, Map.of()).isEmpty()) {
            record.put(field.label(), JsonValue.ofText(text));
        }
    }

    private ObjectNode fieldsOf(List<JsonValue> rules) {
        ObjectNode fields = JsonNodeFactory.instance.objectNode().put("rank", rank);
        for (String name : RULE_FIELDS) {
            List<String> said = rules.stream()
                    .map(rule -> rule.get(name))
                    .map(value -> value == null || value.isNull() ? null : value.json())
                    .distinct()
                    .toList();
            if (said.size() == 1 && said.getFirst() != null) {
                fields.putRawValue(name, new RawValue(Objects.requireNonNull(said.getFirst())));
            } else if (said.size() > 1) {
                note(name, "the rules of zone " + rank + " differ in " + name + ", so that is only in its value");
            }
        }
        if (!rules.isEmpty() && rules.stream().allMatch(GbfsZones::namesVehicles)) {
            fields.put(SOME_VEHICLES, true);
            note(
                    SOME_VEHICLES,
                    "the rules of zone " + rank + " hold only for the vehicle types that its value names;"
                            + " such zones have the field " + SOME_VEHICLES);
        }
        return fields;
    }

    private static boolean namesVehicles(JsonValue rule) {
        return Stream.of("vehicle_type_id", "vehicle_type_ids")
                .map(rule::get)
                .anyMatch(types -> types != null
                        && !types.text().isEmpty()
                        && !types.text().equals("[]"));
    }

    /** A zone that has ended is written too, since an earlier file may have left another under its id. */
    private void addTimes(JsonValue properties, ObjectNode fields, JsonRecord record) {
        Instant now = Instant.now();
        Instant start = time(properties.get("start"));
        Instant end = time(properties.get("end"));
        if (start != null && start.isAfter(now)) {
            fields.put("start", start.getEpochSecond());
            note(
                    "start",
                    "zone " + rank + " does not start until " + start + ", but is stored now; such zones have the"
                            + " field start, in seconds since 1970");
        }
        if (end != null && Duration.between(now, end).compareTo(RequestLimits.MAX_TTL) < 0) {
            long millis = end.isAfter(now) ? Duration.between(now, end).toMillis() : 0;
            record.put(
                    "ttl_s",
                    JsonValue.ofText(BigDecimal.valueOf(Math.max(1, millis), 3).toPlainString()));
            if (millis == 0) {
                note("ended", "zone " + rank + " has ended, at " + end + "; such zones expire at once");
            } else {
                note("end", "zone " + rank + " ends at " + end + "; such zones expire at their end");
            }
        }
    }

    /** Version 2 counts seconds, and version 3 has RFC 3339. */
    private static @Nullable Instant time(@Nullable JsonValue value) {
        if (value == null || value.text().isEmpty()) {
            return null;
        }
        try {
            return TextValues.of(value.text()) instanceof Double seconds
                    ? Instant.ofEpochSecond(seconds.longValue())
                    : OffsetDateTime.parse(value.text()).toInstant();
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(
                    "the zone's " + value.name + " " + Columns.quote(value.text())
                            + " is neither seconds since 1970 nor an RFC 3339 time",
                    e);
        }
    }

    /** In version 2 a counterclockwise ring means the ground outside it. Many feeds follow GeoJSON instead, where it means the inside. */
    private void orient(long line, JsonRecord record, List<JsonValue> rules) {
        String side = rows.options.overrides().counterclockwise();
        int column = record.names.indexOf(JsonRecord.GEOMETRY);
        JsonValue geometry = column < 0 || side.equals("inside") ? null : record.values.get(column);
        Outline outline = geometry == null ? null : Outline.of(geometry);
        if (geometry == null || outline == null || !outline.hasCounterclockwisePart()) {
            return;
        }
        String doubt = "zone " + rank + " runs counterclockwise, by which GBFS 2 means the ground outside it,"
                + " though many feeds mean the inside; ";
        if (side.equals("outside")) {
            rows.checkCrs(line, "crs", Objects.requireNonNullElse(geometry.get("crs"), JsonValue.ofText("")));
            record.values.set(
                    column,
                    JsonValue.ofText(outline.turnedOut().build().toGeoJson()).parsed());
        } else if (rules.stream().anyMatch(GbfsZones::restricts)) {
            throw new BadFileException(
                    "line " + line + ": " + doubt + "give --counterclockwise outside or --counterclockwise inside");
        } else {
            note("counterclockwise", doubt + "it forbids nothing, and the inside is stored");
        }
    }

    private static boolean restricts(JsonValue rule) {
        return rule.children().stream().anyMatch(member -> switch (member.name) {
            case "maximum_speed_kph" -> !member.isNull();
            case "station_parking" -> member.text().equals("true");
            default -> RULE_FIELDS.contains(member.name) && !member.text().equals("true");
        });
    }

    private void note(String kind, String text) {
        rows.note("rules", kind, () -> text);
    }
}
