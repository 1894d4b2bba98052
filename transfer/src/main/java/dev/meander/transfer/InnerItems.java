package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import java.util.List;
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
        List<JsonValue> placed = value.children().stream()
                .filter(child -> !child.isScalar() && !Likeness.BOUNDS.contains(Columns.plain(child.name)))
                .filter(child -> likeness.mayHavePositionNear(new JsonRecord(child), lat, lon))
                .limit(2)
                .toList();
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
        return found
                ? Optional.of(path)
                : value.children().stream()
                        .flatMap(child -> find(child, Overrides.join(path, child.name), partlyRead).stream())
                        .findFirst();
    }

    /** Anything beside its coordinates could be one. */
    private boolean mayHaveId(JsonValue element) {
        return element.children().size() > 2 || likeness.mayHaveId(new JsonRecord(element));
    }
}
