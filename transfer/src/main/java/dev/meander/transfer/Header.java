package dev.meander.transfer;

import com.google.common.primitives.Ints;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table's separator and columns. The header is the first row that, under some separator, names an id and both
 * coordinates; so one search settles the separator and steps over titles.
 *
 * @param line where the header starts; for a table without one, the line before its first row
 * @param present false for a table without a header
 */
record Header(char separator, long line, List<String> names, boolean present) {
    static final int MAX_TITLE_ROWS = 50;

    private static final List<String> PLAIN = List.of("layer", "id", "lat", "lon", "value");

    /** @param start the first part of the file */
    static Header find(String start, Map<Field, String> chosen) {
        boolean byNumber = Stream.of(Field.ID, Field.LAT, Field.LON)
                .allMatch(field -> Ints.tryParse(chosen.getOrDefault(field, "")) != null);
        Header best = null;
        long bestRank = -1;
        for (char separator : ",;\t|".toCharArray()) {
            for (CsvRecord row : firstRows(start, separator)) {
                List<String> cells = row.getFields();
                long line = row.getStartingLineNumber();
                int score = Columns.score(cells, chosen);
                // The earliest full header, or failing that the row most like one, for the message.
                long rank = score == 3 ? Long.MAX_VALUE - line : (long) score << 32 | cells.size();
                if (rank > bestRank) {
                    bestRank = rank;
                    best = new Header(separator, line, cells, true);
                }
            }
        }
        if (best == null) {
            throw new BadFileException("no header can be read at the start of the file; is a quote left open?");
        }
        if (byNumber) {
            Columns columns = new Columns(best.names, chosen);
            return Coordinate.isNumber(columns.get(Field.LAT, best.names))
                    ? best.asData(IntStream.rangeClosed(1, best.names.size())
                            .mapToObj(Integer::toString)
                            .toList())
                    : best;
        }
        if (chosen.isEmpty() && Columns.score(best.names, chosen) < 3 && best.looksPlain()) {
            return new Header(best.separator, 0, PLAIN, false);
        }
        return best;
    }

    static CsvReader.CsvReaderBuilder parser(char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false);
    }

    /** Whether the file has spaces after its separators, which then belong to no cell. */
    boolean padded() {
        return names.stream().skip(1).allMatch(name -> name.startsWith(" "));
    }

    private Header asData(List<String> columnNames) {
        return new Header(separator, line - 1, columnNames, false);
    }

    private boolean looksPlain() {
        return names.size() == PLAIN.size()
                && !Coordinate.isNumber(names.get(0))
                && Coordinate.isNumber(names.get(2))
                && Coordinate.isNumber(names.get(3));
    }

    private static List<CsvRecord> firstRows(String start, char separator) {
        List<CsvRecord> rows = new ArrayList<>();
        Iterator<CsvRecord> reader = parser(separator)
                .trimWhitespacesAroundQuotes(true)
                .ofCsvRecord(start)
                .iterator();
        try {
            while (rows.size() < MAX_TITLE_ROWS && reader.hasNext()) {
                rows.add(reader.next());
            }
            return rows;
        } catch (CsvParseException cutOffOrWrongSeparator) {
            return rows;
        }
    }
}
