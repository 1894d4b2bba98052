package dev.meander.transfer;

import com.google.common.collect.Iterators;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The cells of one row of a table.
 *
 * @param line where it starts, from 1
 */
record TableRecord(long line, List<String> cells) {
    /**
     * @param spacedQuotes whether spaces may stand between a separator and a quoted cell
     * @param isRow see {@link TsvRecords}
     * @param placed likewise
     */
    static Iterator<TableRecord> read(
            Reader text,
            char separator,
            boolean spacedQuotes,
            Predicate<List<String>> isRow,
            Predicate<List<String>> placed) {
        if (separator == '\t') {
            return new TsvRecords(text, isRow, placed);
        }
        return Iterators.transform(
                CsvReader.builder()
                        .fieldSeparator(separator)
                        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                        .allowUnclosedQuote(false)
                        .trimWhitespacesAroundQuotes(spacedQuotes)
                        .ofCsvRecord(text)
                        .iterator(),
                record -> new TableRecord(record.getStartingLineNumber(), record.getFields()));
    }

    /** As many as can be read, since the text may be cut off or have another separator. */
    static List<TableRecord> first(int most, Iterator<TableRecord> reader) {
        List<TableRecord> rows = new ArrayList<>();
        try {
            while (rows.size() < most && reader.hasNext()) {
                rows.add(reader.next());
            }
            return rows;
        } catch (CsvParseException cutOffOrWrongSeparator) {
            return rows;
        }
    }
}
