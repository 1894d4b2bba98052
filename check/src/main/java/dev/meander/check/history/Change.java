package dev.meander.check.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a write asked for.
 *
 * @param item {@code layer/id}
 * @param place null for a delete, and for a patch that leaves it
 * @param value empty, or unique to this write, so that a copy in an answer names the write that made it. A patch with
 *     an empty one leaves the value.
 */
public record Change(
        String item, @Nullable Place place, String value, Condition condition, long ifVersion, Extras extras) {
    public enum Condition {
        NONE,
        ABSENT,
        PRESENT,
        VERSION
    }

    /**
     * What only some writes have.
     *
     * @param removed the fields that a patch takes away
     * @param ttl in seconds, or 0 if none is given
     * @param key its request key, or empty
     * @param outline that of a put of a shape
     */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public record Extras(
            boolean patch,
            Map<String, Object> fields,
            List<String> removed,
            List<Where> where,
            double ttl,
            String key,
            @Nullable Polygon outline) {
        public static final Extras NONE = put(Map.of());

        public Extras {
            fields = Objects.requireNonNullElse(fields, Map.of());
            removed = Objects.requireNonNullElse(removed, List.of());
            where = Objects.requireNonNullElse(where, List.of());
            key = Objects.requireNonNullElse(key, "");
        }

        public static Extras put(Map<String, Object> fields) {
            return new Extras(false, fields, List.of(), List.of(), 0, "", null);
        }

        public static Extras patch(Map<String, Object> fields, String... removed) {
            return new Extras(true, fields, List.of(removed), List.of(), 0, "", null);
        }

        public static Extras shape(Polygon outline) {
            return new Extras(false, Map.of(), List.of(), List.of(), 0, "", outline);
        }

        /** With a null for each that is removed. */
        public Map<String, @Nullable Object> sentFields() {
            Map<String, @Nullable Object> sent = new HashMap<>(fields);
            removed.forEach(name -> sent.put(name, null));
            return sent;
        }

        public Extras onlyIf(Where... conditions) {
            return new Extras(patch, fields, removed, List.of(conditions), ttl, key, outline);
        }

        public Extras lasting(double seconds) {
            return new Extras(patch, fields, removed, where, seconds, key, outline);
        }

        public Extras keyed(String other) {
            return new Extras(patch, fields, removed, where, ttl, other, outline);
        }
    }

    public Change {
        extras = Objects.requireNonNullElse(extras, Extras.NONE);
    }

    /** A put, or without a place a delete. */
    public static Change of(String item, @Nullable Place place, String value) {
        return new Change(item, place, value, Condition.NONE, 0, Extras.NONE);
    }

    public boolean deletes() {
        return place == null && !extras.patch;
    }

    /** Whether its client is told not to fold it, so that feeds must show it. That holds for half of the items. */
    public boolean unfolded() {
        return item.hashCode() % 2 == 0;
    }

    public Change emptied() {
        return new Change(item, place, "", condition, ifVersion, extras);
    }

    public Change padded(int bytes) {
        return new Change(item, place, Values.padded(value, bytes), condition, ifVersion, extras);
    }

    public Change when(Condition wanted, long version) {
        return new Change(item, place, value, wanted, version, extras);
    }

    public Change with(Extras more) {
        return new Change(item, place, value, condition, ifVersion, more);
    }
}
