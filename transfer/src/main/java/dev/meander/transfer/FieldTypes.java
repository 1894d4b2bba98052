package dev.meander.transfer;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A condition on a number misses texts. So a note names each column whose fields may not have the type that its user expects. */
final class FieldTypes {
    /** What a person takes for a number: digits with any separators, among signs, brackets and symbols of units. */
    private static final Pattern LIKE_A_NUMBER = Pattern.compile("[\\h\\p{Sc}\\p{Sm}\\p{Pd}\\p{Cf}(']*+[.,]?"
            + "\\p{Nd}[\\p{Nd}.,'’_\\h٫٬]*+(?:[eE][-+−]?\\d++)?[\\h\\p{Sc}\\p{Pd}\\p{Cf}%‰°)]*+");

    private final Consumer<String> notes;
    private final Map<String, Object> firstValues = new HashMap<>();
    private final Set<String> notedTypes = new HashSet<>();
    private final Set<String> notedThousands = new HashSet<>();

    FieldTypes(Consumer<String> notes) {
        this.notes = notes;
    }

    /** For a cell from which separators of thousands have been taken out. */
    void seeThousands(String option, String cell, Object number) {
        if (notedThousands.add(option)) {
            note(option, Columns.quote(cell) + " is read as " + described(number) + "; " + keepTexts(option));
        }
    }

    /**
     * @param option the column, as {@code --field-column} spells it
     * @param typed whether the file gives types, as JSON does
     */
    void see(String option, Object value, boolean typed) {
        if (notedTypes.contains(option)) {
            return;
        }
        Object first = firstValues.computeIfAbsent(option, _ -> value);
        if (value instanceof String text && LIKE_A_NUMBER.matcher(text).matches()) {
            notedTypes.add(option);
            boolean withComma = !typed
                    && text.contains(",")
                    && NumberColumn.WITH_COMMA.matcher(text).matches();
            note(
                    option,
                    Columns.quote(text) + " is read as a text, which no condition on a number matches; "
                            + (withComma
                                    ? "if the table has decimal commas, give --decimal-mark \",\""
                                    : keepTexts(option)));
        } else if (!typeOf(first).equals(typeOf(value))) {
            notedTypes.add(option);
            note(
                    option,
                    "there are several types, such as " + described(first) + " and " + described(value)
                            + ", and a condition matches only one type; " + keepTexts(option));
        }
    }

    private static String typeOf(Object value) {
        return value instanceof String ? "text" : value instanceof Number ? "number" : "boolean";
    }

    private static String described(Object value) {
        return "the " + typeOf(value) + " "
                + switch (value) {
                    case String text -> Columns.quote(text);
                    case Double number ->
                        BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
                    default -> value.toString();
                };
    }

    private static String keepTexts(String option) {
        return Overrides.option("--text-column", option) + " keeps all of it as texts";
    }

    private void note(String option, String text) {
        notes.accept("in the column " + Columns.quote(option) + ", " + text);
    }
}
