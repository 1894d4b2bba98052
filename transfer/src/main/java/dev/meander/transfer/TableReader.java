package dev.meander.transfer;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Reads CSV and TSV. */
final class TableReader {
    private static final Set<String> EXPORTED = Set.of("layer", "id", "value", "fields");

    private TableReader() {}

    /** @param start the first part of what {@code text} gives */
    static void read(String start, Reader text, Rows rows) throws IOException {
        Header header = Header.find(start, rows.chosen);
        Columns columns;
        try {
            columns = rows.columns(header.names(), false);
            rows.checkHeader(columns);
        } catch (BadFileException e) {
            throw new BadFileException("line " + Math.max(1, header.line()) + ": " + e.getMessage());
        }
        if (header.present() && Ints.tryParse(rows.chosen.getOrDefault(Field.LAT, "")) != null) {
            rows.note("header", () -> "line " + header.line() + " is taken for the header");
        } else if (!header.present()) {
            rows.note("header", () -> "there is no header; the columns are taken as " + Columns.quote(columns.names));
        }
        boolean padded = header.isPadded(start);
        boolean spacedQuotes = padded || start.contains(header.separator() + " \"");
        TableNumbers numbers = rows.numbersOf(columns, header.separator());
        // Its last line may be cut.
        String whole = start.length() < ItemReader.START_CHARS
                ? start
                : start.substring(0, Math.max(start.lastIndexOf('\n'), start.lastIndexOf('\r')) + 1);
        Function<Reader, Iterator<TableRecord>> split =
                from -> TableRecord.read(from, header.separator(), spacedQuotes, columns::isRow, columns::hasPosition);
        TableRecord.first(Integer.MAX_VALUE, split.apply(new StringReader(whole)))
                .forEach(row -> numbers.learn(row.cells()));
        Ending ending = new Ending(text);
        Iterator<TableRecord> records = split.apply(ending);
        Totals totals = new Totals();
        boolean pastTitle = false;
        try {
            while (records.hasNext()) {
                TableRecord record = records.next();
                long line = record.line();
                List<String> cells = record.cells();
                if (isBlank(cells, 0) || (cells.equals(header.names()) && !columns.hasPosition(cells))) {
                    continue;
                }
                if (line == header.line() && header.present()) {
                    continue;
                }
                if (line > header.line() && columns.isContradictedBy(cells, header.present())) {
                    throw new BadFileException(
                            "line " + line + " is another header, with other columns; import each table by itself");
                }
                // Sorting a file moves its header down among the rows.
                pastTitle = pastTitle || line > header.line() || columns.hasPosition(cells);
                if (!pastTitle) {
                    Overrides overrides = rows.options.overrides();
                    if (!overrides.settlesSigns() && new Crs().isInTitle(String.join(" ", cells))) {
                        throw new BadFileException("line " + line + ": the title" + Crs.FOREIGN + Crs.OVERRIDE);
                    }
                    rows.note("title", () -> "the text at line " + line + " is taken for a title");
                } else if (!rows.options.verbatim() && holdsRows(cells, columns, header.separator())) {
                    rows.reject(
                            line,
                            "a quote opens here and closes on a later line, and those lines are rows by themselves;"
                                    + " double the quotes that are text, or give --verbatim if it is one cell");
                } else if (fits(line, cells, columns, rows, () -> !records.hasNext() && ending.isMidLine())) {
                    numbers.check(line, cells);
                    Row row = rows.toRow(
                            line,
                            columns,
                            padded ? cells.stream().map(String::strip).toList() : cells,
                            true);
                    if (row != null && totals.isTotal(row) && !isExported(cells, columns)) {
                        rows.reject(
                                line, "this is a row of totals, whose position is the sum of the others; delete it");
                    } else if (row != null) {
                        rows.save(row);
                    }
                }
            }
        } catch (UncheckedIOException e) {
            throw new IOException(Throwables.getRootCause(e).getMessage(), e);
        } catch (CsvParseException e) {
            Throwable cause = Throwables.getRootCause(e);
            throw new BadFileException(e.getMessage() + (e.getCause() == null ? "" : ": " + cause.getMessage())
                    + ". A cell that holds a quote must be in quotes, with its own quotes doubled");
        }
    }

    /**
     * A row of another width may have slipped, so that its coordinates are something else's.
     *
     * @param unended whether it is the last, and has no line break
     */
    private static boolean fits(long line, List<String> cells, Columns columns, Rows rows, BooleanSupplier unended) {
        int width = columns.names.size();
        if (!isBlank(cells, width)) {
            rows.reject(
                    line,
                    "there are " + cells.size() + " cells under " + width
                            + " columns; a cell that holds the separator must be in quotes");
            return false;
        }
        if (cells.size() < width) {
            boolean cut = unended.getAsBoolean();
            if ((cut || mayHaveSlipped(cells, columns))
                    && !rows.options.overrides().shortRows()) {
                rows.reject(
                        line,
                        "there are only " + cells.size() + " cells under " + width + " columns, and "
                                + (cut ? "the file may be cut off here" : "the position may have slipped to the left")
                                + "; --short-rows reads such rows as they stand");
                return false;
            }
            rows.note("short", () -> "line " + line + " ends early; the cells missing from such rows count as empty");
        }
        return true;
    }

    /** Whether two stray quotes may have made one row of several. An export's cells may hold any text. */
    private static boolean holdsRows(List<String> cells, Columns columns, char separator) {
        for (int column = 0; column < Math.min(cells.size(), columns.names.size()); column++) {
            if (cells.get(column).indexOf('\n') >= 0
                    && !EXPORTED.contains(columns.names.get(column))
                    && !columns.isOnlyAField(column)) {
                return String.join(String.valueOf(separator), cells)
                                .lines()
                                .filter(line ->
                                        columns.isRow(Splitter.on(separator).splitToList(line)))
                                .count()
                        > 1;
            }
        }
        return false;
    }

    /** Whether a short row would have a position as well if some of its missing cells came before that. */
    private static boolean mayHaveSlipped(List<String> cells, Columns columns) {
        List<String> moved = new ArrayList<>(cells);
        while (moved.size() < columns.names.size()) {
            moved.addFirst("");
            if (columns.hasPosition(moved)) {
                Position position = columns.position(moved);
                if (Math.abs(Coordinate.fraction(position.lat())) <= 90
                        && !Double.isNaN(Coordinate.fraction(position.lon()))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A row of totals that was added under an export has no layer. */
    private static boolean isExported(List<String> cells, Columns columns) {
        return Collections.indexOfSubList(columns.names, Header.PLAIN) == 0
                && !cells.getFirst().isEmpty();
    }

    /** The sums of the coordinates so far. */
    private static final class Totals {
        private static final Pattern LABEL = Pattern.compile("(?i)(?:grand )?(?:total|sum|gesamt|ergebnis|somme)\\D*");
        private static final double ROUNDING = 0.01;

        private long count;
        private double lat;
        private double lon;

        /** Adds the row. Its id alone does not tell, since a place may be called Total. */
        boolean isTotal(Row row) {
            boolean sum = count++ > 1 && Math.abs(row.lat() - lat) < ROUNDING && Math.abs(row.lon() - lon) < ROUNDING;
            lat += row.lat();
            lon += row.lon();
            return sum && LABEL.matcher(row.id()).matches();
        }
    }

    /** Remembers how the text that has been read ends. */
    private static final class Ending extends FilterReader {
        private char last;

        Ending(Reader text) {
            super(text);
        }

        boolean isMidLine() {
            return last != '\n' && last != '\r';
        }

        @Override
        public int read(char[] into, int from, int length) throws IOException {
            int count = super.read(into, from, length);
            last = count > 0 ? into[from + count - 1] : last;
            return count;
        }
    }

    private static boolean isBlank(List<String> cells, int from) {
        for (int i = from; i < cells.size(); i++) {
            if (!cells.get(i).isBlank()) {
                return false;
            }
        }
        return true;
    }
}
