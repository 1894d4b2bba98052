package dev.meander.transfer;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.FieldValues;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Makes a row's fields, of its JSON object of fields and of the columns that {@code --field-column} names. */
final class FieldColumns {
    private static final Pattern RENAMED = Pattern.compile("(\\w++)=(.++)");
    private static final CharMatcher OF_NAMES = CharMatcher.forPredicate(
                    c -> c == '_' || (c < 128 && Character.isLetterOrDigit(c)))
            .precomputed();

    /** A cell that is no number, though it reads as one: a telephone number, or a code such as 12E3. */
    private static final Pattern CODE = Pattern.compile("\\+.*|\\d++[eE]\\d++");

    /** As spreadsheets and R write them, and as Python does. */
    private static final Set<String> BOOLEANS = Set.of("TRUE", "FALSE", "True", "False");

    /** @param name empty to go by the column's */
    private record Wanted(String name, String column) {}

    private final List<Wanted> wanted;

    /** @param options each a column, or {@code NAME=COLUMN} */
    FieldColumns(List<String> options) {
        wanted = options.stream()
                .map(option -> {
                    Matcher renamed = RENAMED.matcher(option);
                    return renamed.matches() ? new Wanted(renamed.group(1), renamed.group(2)) : new Wanted("", option);
                })
                .distinct()
                .toList();
    }

    /** As the options spell them. */
    List<String> columns() {
        return wanted.stream().map(Wanted::column).toList();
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

    /** @param plainNumber see {@link TableNumbers#plain} */
    Map<String, Object> of(Columns columns, List<String> cells, UnaryOperator<String> plainNumber) {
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
            parsed.children().forEach(member -> put(fields, member.name, ofJson(member.name, member)));
        }
        Map<String, Object> added = new TreeMap<>();
        for (Wanted field : wanted) {
            Columns.Place place = columns.place(field.column);
            JsonValue value = place == null ? null : place.value(cells);
            if (place != null && value != null) {
                String name =
                        field.name.isEmpty() ? nameOf(field.column, columns.names.get(place.column())) : field.name;
                if (added.containsKey(name)) {
                    throw new IllegalArgumentException("two columns would make the field " + Columns.quote(name)
                            + "; give one another name, as in "
                            + Overrides.option("--field-column", "other=" + field.column));
                }
                boolean typed = cells instanceof JsonRecord || !place.path().isEmpty();
                put(added, name, typed ? ofJson(name, value) : ofCell(plainNumber.apply(value.text())));
            }
        }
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

    private static @Nullable Object ofJson(String name, JsonValue given) {
        JsonValue value = given.unwrapped();
        if (!value.isScalar()) {
            throw new IllegalArgumentException(
                    "the field " + Columns.quote(name) + " must be a number, true, false or a text");
        } else if (value.isNumber()) {
            return FieldValues.number(value.text());
        }
        return value.isNull() ? null : value.isBoolean() ? (Object) Boolean.valueOf(value.text()) : value.text();
    }

    /** A cell stays a text unless a number keeps all that it says. */
    private static @Nullable Object ofCell(String cell) {
        if (BOOLEANS.contains(cell)) {
            return Boolean.valueOf(cell);
        }
        try {
            Object value = cell.isEmpty() ? null : CODE.matcher(cell).matches() ? cell : FieldValues.guess(cell);
            return value instanceof Number && !FieldValues.keepsAllDigits(cell) ? cell : value;
        } catch (IllegalArgumentException tooManyDigits) {
            return cell;
        }
    }
}
