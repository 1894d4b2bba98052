package dev.meander.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.FieldValues;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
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

    /** In a table with decimal points, this may be a number of either kind, or a list. */
    private static final Pattern SEPARATED =
            Pattern.compile("-?(?:\\d++,\\d++|[1-9]\\d{0,2}(?:,\\d{3})++(?:\\.\\d++)?)");

    private static final Pattern WITH_DECIMAL_COMMA =
            Pattern.compile("-?(?:0|[1-9]\\d{0,2}(?:[.\\h]\\d{3})++|[1-9]\\d*+)(?:,\\d++)?");

    /** @param name empty to go by the column's */
    private record Wanted(String name, String column) {}

    private final Consumer<String> notes;
    private final List<Wanted> wanted;
    private final Set<String> unseen = new LinkedHashSet<>();

    /** Whether a position has had a decimal comma, which tells how the table writes its other numbers. */
    private boolean decimalCommas;

    /** @param options each a column, or {@code NAME=COLUMN} */
    FieldColumns(List<String> options, Consumer<String> notes) {
        this.notes = notes;
        wanted = options.stream()
                .map(option -> {
                    Matcher renamed = RENAMED.matcher(option);
                    return renamed.matches() ? new Wanted(renamed.group(1), renamed.group(2)) : new Wanted("", option);
                })
                .distinct()
                .toList();
        wanted.forEach(field -> unseen.add(field.column));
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

    /** Whether no row has had one of the columns yet. A JSON object need not have them all. */
    boolean isWaiting() {
        return !unseen.isEmpty();
    }

    /** Throws unless some row had each column. */
    void requireSeen() {
        for (String column : unseen) {
            throw new BadFileException("no row has " + Overrides.option("--field-column", column));
        }
    }

    /** Throws unless a table has each column. */
    void requireAmong(Columns columns) {
        wanted.forEach(field -> columns.require("--field-column", field.column));
        // Rows may all end before it.
        unseen.removeIf(column -> requireNonNull(columns.place(column)).path().isEmpty());
    }

    Map<String, Object> of(Columns columns, List<String> cells, Position position) {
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
        decimalCommas |= position.lat().contains(",") || position.lon().contains(",");
        Map<String, Object> added = new TreeMap<>();
        for (Wanted field : wanted) {
            Columns.Place place = columns.place(field.column);
            JsonValue value = place == null ? null : place.value(cells);
            if (place != null && value != null) {
                unseen.remove(field.column);
                String name =
                        field.name.isEmpty() ? nameOf(field.column, columns.names.get(place.column())) : field.name;
                if (added.containsKey(name)) {
                    throw new IllegalArgumentException("two columns would make the field " + Columns.quote(name)
                            + "; give one another name, as in "
                            + Overrides.option("--field-column", "other=" + field.column));
                }
                boolean typed = cells instanceof JsonRecord || !place.path().isEmpty();
                put(added, name, typed ? ofJson(name, value) : ofCell(value.text()));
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
    private @Nullable Object ofCell(String cell) {
        try {
            if (decimalCommas && WITH_DECIMAL_COMMA.matcher(cell).matches()) {
                return FieldValues.number(cell.replaceAll("[.\\h]", "").replace(',', '.'));
            } else if (SEPARATED.matcher(cell).matches()) {
                notes.accept(
                        "a cell such as " + Columns.quote(cell) + " makes a text field; a number has no comma here");
            }
            return cell.isEmpty() ? null : CODE.matcher(cell).matches() ? cell : FieldValues.guess(cell);
        } catch (IllegalArgumentException tooManyDigits) {
            return cell;
        }
    }
}
