package dev.meander.transfer;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.FieldValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a row's fields, of its JSON object of fields and of the columns that {@code --field-column} and {@code --text-column} name. */
final class FieldColumns {
    private static final Pattern RENAMED = Pattern.compile("(\\w++)=(.++)");
    private static final CharMatcher OF_NAMES = CharMatcher.forPredicate(
                    c -> c == '_' || (c < 128 && Character.isLetterOrDigit(c)))
            .precomputed();

    /** @param name empty to go by the column's */
    record Wanted(String option, String name, String column, boolean asText) {
        String flag() {
            return asText ? "--text-column" : "--field-column";
        }
    }

    private final List<Wanted> wanted;
    private final FieldTypes types;

    /** Each option is a column, or {@code NAME=COLUMN}. One that both lists have makes texts. */
    FieldColumns(List<String> ofAnyType, List<String> ofTexts, Consumer<String> notes) {
        types = new FieldTypes(notes);
        wanted = Stream.concat(ofAnyType.stream(), ofTexts.stream())
                .distinct()
                .map(option -> {
                    Matcher renamed = RENAMED.matcher(option);
                    boolean text = ofTexts.contains(option);
                    return renamed.matches()
                            ? new Wanted(option, renamed.group(1), renamed.group(2), text)
                            : new Wanted(option, "", option, text);
                })
                .toList();
    }

    /** Of an option, without any {@code NAME=}. */
    static String columnOf(String option) {
        Matcher renamed = RENAMED.matcher(option);
        return renamed.matches() ? renamed.group(2) : option;
    }

    static List<String> renamed(List<String> options, UnaryOperator<String> column) {
        return options.stream()
                .map(option ->
                        option.substring(0, option.length() - columnOf(option).length())
                                + column.apply(columnOf(option)))
                .toList();
    }

    List<Wanted> wanted() {
        return wanted;
    }

    /** Whether a field is made of the whole of this column. */
    boolean takes(Columns columns, int column) {
        for (Wanted field : wanted) {
            Columns.Place place = columns.place(field.column);
            if (place != null && place.column() == column && place.path().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /**
     * @param table null for JSON
     * @param unguarded takes an export's escapes off a table's cell
     */
    Map<String, Object> of(
            Columns columns, List<String> cells, @Nullable TableNumbers table, UnaryOperator<String> unguarded) {
        JsonValue object = columns.value(Field.FIELDS, cells);
        boolean none = object == null || (object.isScalar() && object.text().isBlank());
        if (none && wanted.isEmpty()) {
            return Map.of();
        }
        Map<String, Object> fields = new TreeMap<>();
        if (object != null && !none) {
            JsonValue parsed = object.parsed();
            if (!parsed.isObject()) {
                throw new IllegalArgumentException(
                        "fields must be a JSON object; --fields-column '' leaves that column out");
            }
            parsed.children().forEach(member -> put(fields, member.name, ofJson(member.name, member, false)));
        }
        Map<String, Object> added = new TreeMap<>();
        List<String> repeated = new ArrayList<>();
        for (Wanted field : wanted) {
            Columns.Place place = columns.place(field.column);
            JsonValue value = place == null ? null : place.value(cells);
            if (place != null && value != null) {
                String name =
                        field.name.isEmpty() ? nameOf(field.column, columns.names.get(place.column())) : field.name;
                if (added.containsKey(name)) {
                    throw new IllegalArgumentException("two columns would make the field " + Columns.quote(name)
                            + "; give one another name, as in "
                            + Overrides.option(field.flag(), "other=" + field.column));
                }
                boolean typed = table == null || !place.path().isEmpty();
                Object made;
                if (table == null || typed) {
                    made = ofJson(name, value, field.asText);
                } else {
                    String cell = unguarded.apply(value.text());
                    // An export repeats among the fields each text that its cell alone would make something else.
                    boolean isText = columns.isExport && cell.equals(fields.get(columns.names.get(place.column())));
                    made = isText ? cell : ofCell(field, cell, table, place.column());
                    if (columns.isOnlyAField(place.column())) {
                        repeated.add(columns.names.get(place.column()));
                    }
                }
                if (made != null && !field.asText) {
                    types.see(field.option, made, typed);
                }
                put(added, name, made);
            }
        }
        repeated.forEach(fields::remove);
        fields.putAll(added);
        return fields;
    }

    private static void put(Map<String, Object> fields, String name, @Nullable Object value) {
        if (value != null) {
            fields.put(name, value);
        }
    }

    /** The column as the option spells it, or the heading of one given by number, with _ for what a name cannot have. */
    private static String nameOf(String column, String heading) {
        String given = Ints.tryParse(column) == null || heading.isBlank() ? column : heading;
        return Ascii.truncate(OF_NAMES.negate().trimAndCollapseFrom(given, '_'), Attributes.MAX_NAME_BYTES, "");
    }

    private static @Nullable Object ofJson(String name, JsonValue given, boolean asText) {
        JsonValue value = given.unwrapped();
        if (!value.isScalar()) {
            throw new IllegalArgumentException(
                    "the field " + Columns.quote(name) + " must be a number, true, false or a text");
        } else if (asText && !value.isNull()) {
            return value.text();
        } else if (value.isNumber()) {
            return FieldValues.number(value.text());
        }
        return value.isNull() ? null : value.isBoolean() ? (Object) Boolean.valueOf(value.text()) : value.text();
    }

    /** As {@link TextValues#of}, with the table's way to write numbers. */
    private @Nullable Object ofCell(Wanted field, String cell, TableNumbers table, int column) {
        if (cell.isEmpty() || field.asText) {
            return cell.isEmpty() ? null : cell;
        }
        String plain = table.plain(column, cell);
        if (plain == null) {
            return TextValues.of(cell) instanceof Boolean flag ? (Object) flag : cell;
        }
        Object value = TextValues.numberOr(cell, plain);
        if (value instanceof Number && TableNumbers.hadThousands(cell, plain)) {
            types.seeThousands(field.option, cell, value);
        }
        return value;
    }
}
