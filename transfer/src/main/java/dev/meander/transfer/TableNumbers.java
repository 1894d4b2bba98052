package dev.meander.transfer;

import dev.meander.protocol.FieldValues;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Whether a table's numbers have decimal points or commas, which makes {@code 1.200} either 1.2 or 1200. One answer holds
 * for all rows. The import stops if a cell needs an answer that the table does not give, or if a later row changes it.
 */
final class TableNumbers {
    private static final Pattern WITH_COMMA =
            Pattern.compile("-?(?:0|[1-9]\\d{0,2}(?:[.\\h]\\d{3})++|[1-9]\\d*+)(?:,\\d++)?");
    private static final Pattern WITH_POINT =
            Pattern.compile("-?(?:0|[1-9]\\d{0,2}(?:,\\d{3})++|[1-9]\\d*+)(?:\\.\\d++)?");
    private static final Pattern EITHER = Pattern.compile("-?[1-9]\\d{0,2}[.,]\\d{3}");

    /** Cells of one form are all read by one rule. */
    private record Form(boolean either, boolean hasComma) {}

    private record Reading(long line, String cell, boolean withComma) {}

    private final Columns columns;
    private final char separator;
    private final String given;
    private final List<Integer> used;
    private final Consumer<String> notes;
    private final Map<Form, Reading> firstReadings = new HashMap<>();

    private boolean commaInPosition;

    /** Elsewhere {@code 1,2} may be a list. So it makes no number, and only casts doubt on points. */
    private boolean commaElsewhere;

    private boolean commaUnused;
    private boolean point;

    /**
     * @param given the mark that the user has named, or empty
     * @param used the columns that are read as numbers, other than the position's
     */
    TableNumbers(Columns columns, char separator, String given, List<Integer> used, Consumer<String> notes) {
        this.columns = columns;
        this.separator = separator;
        this.given = given;
        this.used = used;
        this.notes = notes;
    }

    /** Takes the row's evidence. */
    void learn(List<String> cells) {
        if (used.isEmpty() || !columns.hasPosition(cells)) {
            return;
        }
        for (Field field : List.of(Field.LAT, Field.LON)) {
            // A cell that holds both has points in any language.
            if (columns.has(field) && Coordinate.isNumber(cells.get(columns.indexOf(field)))) {
                commaInPosition |= columns.get(field, cells).contains(",");
                point |= columns.get(field, cells).contains(".");
            }
        }
        for (int column : used) {
            point |= shows(cell(cells, column), ".", WITH_POINT);
            commaElsewhere |=
                    shows(cell(cells, column), ",", WITH_COMMA) || shows(cell(cells, column), ".", WITH_COMMA);
        }
        // Who writes decimal commas seldom separates cells with them, so there any point outweighs these.
        if (separator != ',' || !point) {
            for (int column : columns.rest) {
                commaUnused |= shows(cell(cells, column), ",", WITH_COMMA);
            }
        }
        // An export has any text for a value, but no semicolons between its cells.
        if (separator == ';' && columns.has(Field.VALUE)) {
            commaUnused |= shows(cell(cells, columns.indexOf(Field.VALUE)), ",", WITH_COMMA);
        }
    }

    /** Before a row is read. Throws unless its numbers, and those of all earlier rows, have one reading. */
    void check(long line, List<String> cells) {
        learn(cells);
        for (int column : used) {
            String cell = cell(cells, column);
            if (dependsOnMark(cell)) {
                firstReadings.putIfAbsent(
                        new Form(EITHER.matcher(cell).matches(), cell.contains(",")),
                        new Reading(line, cell, Boolean.TRUE.equals(hasDecimalComma(cell))));
            }
        }
        for (Reading first : firstReadings.values()) {
            if (!Boolean.valueOf(first.withComma).equals(hasDecimalComma(first.cell))) {
                throw new BadFileException("line " + first.line + ": " + Columns.quote(first.cell)
                        + (first.line == line
                                ? " depends on whether the table has decimal points or commas, which it leaves in doubt"
                                : " may have been misread, since line " + line + " has another decimal mark")
                        + "; give --decimal-mark \".\" or --decimal-mark \",\"");
            }
        }
    }

    /** The cell with a decimal point and no other separator, if it is a number with a decimal comma. */
    String plain(String cell) {
        String number = cell.strip();
        if (dependsOnMark(number) && Boolean.TRUE.equals(hasDecimalComma(number))) {
            return number.replaceAll("[.\\h]", "").replace(',', '.');
        }
        if (!FieldValues.isNumber(number)
                && (WITH_COMMA.matcher(number).matches()
                        || WITH_POINT.matcher(number).matches())) {
            notes.accept("a cell such as " + Columns.quote(cell) + " is read as a text"
                    + (WITH_POINT.matcher(number).matches()
                            ? "; a number with a decimal point has no commas"
                            : "; if the table has decimal commas, give --decimal-mark \",\""));
        }
        return cell;
    }

    /** Null if that is in doubt. */
    private @Nullable Boolean hasDecimalComma(String cell) {
        if (!given.isEmpty()) {
            return given.equals(",");
        }
        boolean mayBeComma = commaElsewhere || (separator == ',' ? commaUnused && !point : commaUnused || !point);
        boolean doubt = commaInPosition ? point : cell.contains(".") && mayBeComma;
        return (doubt && EITHER.matcher(cell).matches()) ? null : commaInPosition;
    }

    private static boolean dependsOnMark(String cell) {
        return EITHER.matcher(cell).matches() || (WITH_COMMA.matcher(cell).matches() && !FieldValues.isNumber(cell));
    }

    /** Whether the cell has this mark, and is a number of this style alone. */
    private static boolean shows(String cell, String mark, Pattern style) {
        return cell.contains(mark)
                && style.matcher(cell).matches()
                && !EITHER.matcher(cell).matches();
    }

    private static String cell(List<String> cells, int column) {
        return column < cells.size() ? cells.get(column).strip() : "";
    }
}
