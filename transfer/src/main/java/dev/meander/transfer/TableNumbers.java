package dev.meander.transfer;

import static dev.meander.transfer.NumberColumn.EITHER;
import static dev.meander.transfer.NumberColumn.WITH_COMMA;
import static dev.meander.transfer.TextValues.tidy;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Booleans;
import dev.meander.protocol.FieldValues;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Whether a table's numbers have decimal points or commas, which makes {@code 1.200} either 1.2 or 1200. One answer holds
 * for all rows. The import stops if a cell needs an answer that the table does not give, or if a later row changes it.
 */
final class TableNumbers {

    private static final CharMatcher OF_THOUSANDS = CharMatcher.is('.').or(CharMatcher.whitespace());

    /** Cells of one form are all read by one rule. */
    private record Form(int column, boolean either, boolean hasComma, String separator, boolean code) {}

    private record Reading(long line, String cell, boolean withComma, boolean code) {}

    private final Columns columns;
    private final char separator;
    private final String given;
    private final Map<Integer, NumberColumn> used = new LinkedHashMap<>();
    private final Map<Form, Reading> firstReadings = new HashMap<>();

    private boolean commaInPosition;
    private boolean pointInPosition;
    private boolean commaUnused;
    private int knownAtLastCheck;

    /**
     * @param given the mark that the user has named, or empty
     * @param used the columns that are read as numbers, other than the position's
     */
    TableNumbers(Columns columns, char separator, String given, List<Integer> used) {
        this.columns = columns;
        this.separator = separator;
        this.given = given;
        used.forEach(column -> this.used.put(column, new NumberColumn(column)));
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
                pointInPosition |= columns.get(field, cells).contains(".");
            }
        }
        for (NumberColumn column : used.values()) {
            column.learn(cell(cells, column.index));
        }
        // Who writes decimal commas seldom separates cells with them, so there any point outweighs these.
        if (separator != ',' || !hasPoint()) {
            for (int column : columns.rest) {
                commaUnused |= !used.containsKey(column) && showsComma(cell(cells, column));
            }
        }
        // An export has any text for a value, but no semicolons between its cells.
        if (separator == ';' && columns.has(Field.VALUE)) {
            commaUnused |= showsComma(cell(cells, columns.indexOf(Field.VALUE)));
        }
    }

    /** Before a row is read. Throws unless its numbers, and those of all earlier rows, have one reading. */
    void check(long line, List<String> cells) {
        learn(cells);
        for (NumberColumn column : used.values()) {
            String cell = cell(cells, column.index);
            if (dependsOnMark(cell)) {
                boolean code = isCode(column.index, cell);
                firstReadings.computeIfAbsent(
                        new Form(
                                column.index,
                                EITHER.matcher(cell).matches(),
                                cell.contains(","),
                                NumberColumn.separatorOf(cell),
                                code),
                        _ -> new Reading(line, cell, Boolean.TRUE.equals(hasDecimalComma(cell)), code));
            }
        }
        // Evidence and readings only ever grow.
        int known = firstReadings.size() + Booleans.countTrue(commaInPosition, pointInPosition, commaUnused);
        for (NumberColumn column : used.values()) {
            known += column.evidence();
        }
        if (known != knownAtLastCheck) {
            knownAtLastCheck = known;
            firstReadings.forEach((form, first) -> requireUnchanged(form.column, first, line));
        }
    }

    private void requireUnchanged(int column, Reading first, long line) {
        boolean code = isCode(column, first.cell);
        if (code != first.code && first.withComma) {
            throw new BadFileException("line " + first.line + ": " + Columns.quote(first.cell)
                    + " may have been misread, since line " + line + " shows that it may be "
                    + (code ? "no number" : "a number") + "; for a column of texts, give "
                    + Overrides.option("--text-column", columns.label(column)) + ", and otherwise write its numbers"
                    + " without separators of thousands");
        }
        if (!first.code && !Boolean.valueOf(first.withComma).equals(hasDecimalComma(first.cell))) {
            throw new BadFileException("line " + first.line + ": " + Columns.quote(first.cell)
                    + (first.line == line
                            ? " depends on whether the table has decimal points or commas, which it leaves in doubt"
                            : " may have been misread, since line " + line + " has another decimal mark")
                    + "; give --decimal-mark \".\" or --decimal-mark \",\"");
        }
    }

    /** The number in a cell of this column as programs write it, with no separator but a decimal point. Null for a text. */
    @Nullable
    String plain(int column, String cell) {
        String number = tidy(cell);
        if (dependsOnMark(number)) {
            if (isCode(column, number)) {
                return null;
            } else if (Boolean.TRUE.equals(hasDecimalComma(number))) {
                return OF_THOUSANDS.removeFrom(number).replace(',', '.');
            }
        }
        return FieldValues.isNumber(number) ? number : null;
    }

    /** Whether {@link #plain} has taken separators of thousands out of the cell. */
    static boolean hadThousands(String cell, String plain) {
        return tidy(cell).length() > plain.length();
    }

    /** A time to live is never a code. */
    private boolean isCode(int column, String cell) {
        return column != columns.indexOf(Field.TTL)
                && requireNonNull(used.get(column)).isCode(cell);
    }

    private boolean hasPoint() {
        return pointInPosition || used.values().stream().anyMatch(NumberColumn::showsDecimalPoint);
    }

    /** Null if that is in doubt. */
    private @Nullable Boolean hasDecimalComma(String cell) {
        if (!given.isEmpty()) {
            return given.equals(",");
        }
        // An export's texts may look like anything, and its positions say how it writes numbers.
        if (!EITHER.matcher(cell).matches() || (columns.isExport && pointInPosition && !commaInPosition)) {
            return commaInPosition;
        }
        boolean point = hasPoint();
        // Outside the position 1,2 may be a list. So it makes no number, and only casts doubt on points.
        boolean mayBeComma = used.values().stream().anyMatch(NumberColumn::showsDecimalComma)
                || (separator == ',' ? commaUnused && !point : commaUnused || !point);
        return (commaInPosition ? point : cell.contains(".") && mayBeComma) ? null : commaInPosition;
    }

    private static boolean dependsOnMark(String cell) {
        return NumberColumn.hasSeparators(cell)
                && (EITHER.matcher(cell).matches()
                        || (WITH_COMMA.matcher(cell).matches() && !FieldValues.isNumber(cell)));
    }

    /** Whether the cell is a number with a decimal comma, and no number with points. */
    private static boolean showsComma(String cell) {
        return cell.contains(",")
                && WITH_COMMA.matcher(cell).matches()
                && !EITHER.matcher(cell).matches();
    }

    private static String cell(List<String> cells, int column) {
        return column < cells.size() ? tidy(cells.get(column)) : "";
    }
}
