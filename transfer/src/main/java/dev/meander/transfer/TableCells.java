package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import dev.meander.protocol.FieldValues;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Gives a table's cells the types that they lack. A cell stays a text, exactly as written, unless a number keeps all that it
 * says. A condition on a number misses texts, so a note names each column whose types may not be what its user expects.
 */
final class TableCells {
    /** A cell that is no number, though it reads as one: a telephone number, or a code such as 12E3. */
    private static final Pattern CODE = Pattern.compile("\\+.*|\\d++[eE]\\d++");

    /** As spreadsheets and R write them, and as Python does. */
    private static final Set<String> BOOLEANS = Set.of("true", "false", "TRUE", "FALSE", "True", "False");

    /** What a person takes for a number: digits with any separators, among signs, brackets and symbols of units. */
    private static final Pattern LIKE_A_NUMBER = Pattern.compile(
            "[\\h\\p{Sc}\\p{Sm}\\p{Pd}\\p{Cf}(']*+[.,]?\\p{Nd}[\\p{Nd}.,'’_\\h٫٬]*+(?:[eE][-+−]?\\d++)?[\\h\\p{Sc}\\p{Pd}\\p{Cf}%‰°)]*+");

    private final Columns columns;
    private final TableNumbers numbers;
    private final Consumer<String> notes;
    private final Map<Integer, Object> firstValues = new HashMap<>();
    private final Set<Integer> notedTypes = new HashSet<>();
    private final Set<Integer> notedThousands = new HashSet<>();

    TableCells(Columns columns, TableNumbers numbers, Consumer<String> notes) {
        this.columns = columns;
        this.numbers = numbers;
        this.notes = notes;
    }

    /** A number, a boolean or the cell itself. */
    Object field(int column, String cell) {
        String trimmed = CharMatcher.whitespace().trimFrom(cell);
        String plain = numbers.plain(column, cell);
        Object value = BOOLEANS.contains(trimmed)
                ? (Object) Boolean.valueOf(trimmed)
                : plain == null ? cell : exactOr(cell, plain);
        if (plain != null
                && value instanceof Number
                && TableNumbers.hadThousands(cell, plain)
                && notedThousands.add(column)) {
            note(column, Columns.quote(cell) + " is read as the number " + plain + "; " + keepTexts(column));
        }
        if (!notedTypes.contains(column)) {
            noteType(column, value);
        }
        return value;
    }

    /** As {@link TableNumbers#plain} gives it, or the cell itself. */
    String number(int column, String cell) {
        String plain = numbers.plain(column, cell);
        return plain == null ? cell : plain;
    }

    private static Object exactOr(String cell, String plain) {
        try {
            Object value = CODE.matcher(plain).matches() ? cell : FieldValues.guess(plain);
            return value instanceof Number && FieldValues.keepsAllDigits(plain) ? value : cell;
        } catch (IllegalArgumentException tooManyDigits) {
            return cell;
        }
    }

    private void noteType(int column, Object value) {
        Object first = firstValues.computeIfAbsent(column, _ -> value);
        if (value instanceof String text && LIKE_A_NUMBER.matcher(text).matches()) {
            notedTypes.add(column);
            note(
                    column,
                    "a cell such as " + Columns.quote(text)
                            + " is read as a text, which no condition on a number matches; "
                            + (text.contains(",")
                                            && NumberColumn.WITH_COMMA
                                                    .matcher(text)
                                                    .matches()
                                    ? "if the table has decimal commas, give --decimal-mark \",\""
                                    : keepTexts(column)));
        } else if (!typeOf(first).equals(typeOf(value))) {
            notedTypes.add(column);
            note(
                    column,
                    "the cells are of several types, such as " + described(first) + " and " + described(value)
                            + ", and a condition matches only one type; " + keepTexts(column));
        }
    }

    private static String typeOf(Object value) {
        return value instanceof String ? "text" : value instanceof Number ? "number" : "boolean";
    }

    private static String described(Object value) {
        return "the " + typeOf(value) + " " + (value instanceof String text ? Columns.quote(text) : value.toString());
    }

    private String keepTexts(int column) {
        return Overrides.option("--text-column", columns.label(column)) + " keeps all its cells as texts";
    }

    private void note(int column, String text) {
        notes.accept("in the column " + Columns.quote(columns.label(column)) + ", " + text);
    }
}
