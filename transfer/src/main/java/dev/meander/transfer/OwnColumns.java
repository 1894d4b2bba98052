package dev.meander.transfer;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import dev.meander.client.Item;
import dev.meander.protocol.Attributes;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The fields that an export gives columns of their own. All others stay in {@code fields}, so that none is lost or changed.
 *
 * @param hasRedrawnShapes whether {@link GeoParquetWriter#redraws} holds for any
 * @param hasLargeShapes whether {@link GeoParquetWriter#isLarge} does. Parquet then declares an orientation, and turns all rings to it
 */
public record OwnColumns(Map<String, Type> types, boolean hasRedrawnShapes, boolean hasLargeShapes) {
    public static final OwnColumns NONE = new OwnColumns(Map.of(), false, false);

    static final int MAX_COLUMNS = 500;

    static final ImmutableList<String> RESERVED =
            ImmutableList.of("layer", "id", "lat", "lon", "value", "value_base64", "fields", "ttl_s", "geometry");

    /** What holds all the values of a field exactly. */
    public enum Type {
        BOOLEAN,
        TEXT,
        /** Both of the next two hold these. */
        SMALL_WHOLE,
        LONG,
        DOUBLE,
        MIXED;

        static Type of(Object value) {
            return switch (value) {
                case Boolean _ -> BOOLEAN;
                case Long _ -> LONG;
                case Double number -> Attributes.isWhole(number) ? SMALL_WHOLE : DOUBLE;
                default -> TEXT;
            };
        }

        Type with(Type other) {
            return holds(other) ? this : other.holds(this) ? other : MIXED;
        }

        private boolean holds(Type other) {
            return this == other || (other == SMALL_WHOLE && (this == LONG || this == DOUBLE));
        }
    }

    /** Finds the columns for some items. */
    public static final class Survey {
        private final Map<String, Type> types = new TreeMap<>();
        private boolean overfull;
        private boolean hasRedrawnShapes;
        private boolean hasLargeShapes;

        public void add(Item item) {
            hasRedrawnShapes =
                    hasRedrawnShapes || (item.geometry() != null && GeoParquetWriter.redraws(item.geometry()));
            hasLargeShapes = hasLargeShapes || (item.geometry() != null && GeoParquetWriter.isLarge(item.geometry()));
            item.fields().forEach((name, value) -> {
                if (types.size() < MAX_COLUMNS || types.containsKey(name)) {
                    types.merge(name, Type.of(value), Type::with);
                } else {
                    overfull = true;
                }
            });
        }

        /** There is a note for each field that gets none. */
        public OwnColumns finish(Consumer<String> notes) {
            Map<String, Type> own = new LinkedHashMap<>();
            // To SQL, names that differ only in case are the same.
            Set<String> taken = new HashSet<>(RESERVED);
            types.forEach((name, type) -> {
                if (type == Type.MIXED) {
                    notes.accept("the field " + name + " stays in the column fields, since it has several types");
                } else if (!taken.add(name.toLowerCase(Locale.ROOT))) {
                    notes.accept("the field " + name + " stays in the column fields, since a column has that name");
                } else {
                    own.put(name, type);
                }
            });
            if (overfull) {
                notes.accept("fields after the first " + MAX_COLUMNS + " names stay in the column fields");
            }
            return new OwnColumns(own, hasRedrawnShapes, hasLargeShapes);
        }
    }

    /** Whether Parquet needs the column {@link GeoParquetWriter#AS_GIVEN}. */
    boolean keepsGivenShapes() {
        return hasRedrawnShapes || hasLargeShapes;
    }

    /** The item's fields that have a column, with whole numbers as longs. */
    Map<String, Object> own(Item item) {
        return Maps.filterKeys(plain(item), types::containsKey);
    }

    /** Likewise the others. */
    Map<String, Object> rest(Item item) {
        return types.isEmpty() ? plain(item) : Maps.filterKeys(plain(item), name -> !types.containsKey(name));
    }

    /** As {@link #rest}, and with each text that a table's cell would give back as something else. */
    Map<String, Object> restInTable(Item item) {
        return Maps.filterEntries(
                plain(item),
                field -> !types.containsKey(field.getKey())
                        || (field.getValue() instanceof String text
                                && (text.isEmpty() || !(TextValues.of(text) instanceof String))));
    }

    private static Map<String, Object> plain(Item item) {
        return Maps.transformValues(
                item.fields(),
                value -> value instanceof Double number && Attributes.isWhole(number)
                        ? (Object) number.longValue()
                        : value);
    }
}
