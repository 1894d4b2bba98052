package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Looks inside one item for others, as a city may hold its places. The file does not say which of them are meant. */
record InnerItems(Likeness likeness, Overrides overrides, double lat, double lon) {
    /** A key with one is more likely an id than the name of a part. */
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    /**
     * The path of the first list of positions in the value, or of an object with an id and a position.
     *
     * @param partlyRead whether an option's path leads into the value, whose lone positions may then be the item's own
     */
    Optional<String> find(JsonValue value, String path, boolean partlyRead) {
        if (value.isScalar() || overrides.skips(path) || Likeness.BOUNDS.contains(Columns.plain(value.name))) {
            return Optional.empty();
        }
        List<JsonValue> placed = new ArrayList<>(2);
        for (JsonValue child : value.children()) {
            if (placed.size() < 2
                    && (value.isArray() || !child.isScalar())
                    && !Likeness.BOUNDS.contains(Columns.plain(child.name))
                    && mayHavePosition(child.isScalar() ? child.parsed() : child)) {
                placed.add(child);
            }
        }
        boolean found;
        if (value.isArray()) {
            // A geometry's points are its shape.
            if (value.name.equals("coordinates") && value.children().stream().noneMatch(JsonValue::isObject)) {
                return Optional.empty();
            }
            found = placed.size() > 1 || (!partlyRead && placed.stream().anyMatch(this::mayHaveId));
        } else {
            JsonRecord record = new JsonRecord(value);
            found = !partlyRead
                    && (placed.size() > 1
                            || placed.stream().anyMatch(member -> DIGIT.matchesAnyOf(member.name))
                            || (likeness.mayHaveId(record) && likeness.mayHavePositionNear(record, lat, lon)));
        }
        Optional<String> inner = found ? Optional.of(path) : Optional.empty();
        for (JsonValue child : value.children()) {
            if (inner.isEmpty() && !child.isScalar()) {
                inner = find(child, Overrides.join(path, child.name), partlyRead);
            }
        }
        return inner;
    }

    private boolean mayHavePosition(JsonValue value) {
        return value.isScalar()
                ? Position.isSpelled(value.text())
                : likeness.mayHavePositionNear(new JsonRecord(value), lat, lon);
    }

    /** Anything beside its coordinates could be one. */
    private boolean mayHaveId(JsonValue element) {
        JsonRecord record = new JsonRecord(element);
        return record.size()
                        > (Columns.find(Field.POSITION, record.names, Map.of()).isEmpty() || element.get("type") != null
                                ? 2
                                : 1)
                || likeness.mayHaveId(record);
    }
}
