package dev.meander.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    private static final List<String> RULE_FIELDS = List.of(
            "ride_allowed",
            "ride_start_allowed",
            "ride_end_allowed",
            "ride_through_allowed",
            "maximum_speed_kph",
            "station_parking");

    private final Rows rows;
    private long rank;

    GbfsZones(Rows rows) {
        this.rows = rows;
    }

    static boolean isList(String path) {
        return ("." + path).endsWith(".geofencing_zones.features");
    }

    /** The feature's record, with the columns that it lacks. */
    JsonRecord complete(JsonRecord feature) {
        rank++;
        ReadOptions options = rows.options;
        JsonValue properties = feature.propertiesValue;
        // Options may name any of its properties. Otherwise they are all in the value, and none is left out.
        boolean keeps = !options.columns().isEmpty()
                || !options.fieldColumns().isEmpty()
                || !options.overrides().textColumns().isEmpty()
                || options.restAsValue();
        List<JsonValue> kept = new ArrayList<>(feature.values);
        kept.removeIf(value -> !keeps && !List.of(JsonRecord.GEOMETRY, "id").contains(value.name));
        JsonRecord record = new JsonRecord(kept, false);
        addIfMissing(record, Field.ID, Long.toString(rank));
        addIfMissing(record, Field.FIELDS, fieldsOf(properties));
        if (properties != null && properties.isObject() && !options.restAsValue()) {
            addIfMissing(record, Field.VALUE, properties.json());
        }
        return record;
    }

    private static void addIfMissing(JsonRecord record, Field field, String text) {
        if (Columns.find(field, record.names, Map.of()).isEmpty()) {
            record.put(field.label(), JsonValue.ofText(text));
        }
    }

    private String fieldsOf(@Nullable JsonValue properties) {
        ObjectNode fields = JsonNodeFactory.instance.objectNode().put("rank", rank);
        JsonValue rules = properties == null ? null : properties.get("rules");
        for (String name : RULE_FIELDS) {
            List<String> said = (rules == null ? List.<JsonValue>of() : rules.children())
                    .stream()
                            .map(rule -> rule.get(name))
                            .map(value -> value == null || value.isNull() ? null : value.json())
                            .distinct()
                            .toList();
            if (said.size() == 1 && said.getFirst() != null) {
                fields.putRawValue(name, new RawValue(Objects.requireNonNull(said.getFirst())));
            } else if (said.size() > 1) {
                rows.note(
                        "rules",
                        name,
                        () -> "the rules of zone " + rank + " differ in " + name + ", so that is only in its value");
            }
        }
        return fields.toString();
    }
}
