package dev.meander.transfer;

import com.google.common.base.Splitter;
import com.google.common.collect.AbstractIterator;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits tab-separated text into records. Spreadsheets quote such cells as in CSV, while databases and the format's
 * definition know no quotes, and a file does not say which it is. So a cell counts as quoted only if its closing quote
 * ends a cell, and the quotes do not enclose the separators of what would otherwise be a good row.
 */
final class TsvRecords extends AbstractIterator<TableRecord> {
    private static final Splitter TABS = Splitter.on('\t');
    /** Several times the largest value. */
    private static final int MAX_RECORD_CHARS = 16 << 20;

    private final Reader text;
    private final Predicate<List<String>> isRow;
    private final Predicate<List<String>> placed;
    private final char[] block = new char[1 << 16];
    /** Text that has been read. The current record starts at {@link #start}. */
    private final StringBuilder ahead = new StringBuilder();

    private int start;
    private long line = 1;

    /**
     * @param isRow whether these cells are a whole row with a position
     * @param placed whether they have a position, however many they are. So may the cells that follow a quoted one.
     */
    TsvRecords(Reader text, Predicate<List<String>> isRow, Predicate<List<String>> placed) {
        this.placed = placed;
        this.text = text;
        this.isRow = isRow;
    }

    @Override
    protected @Nullable TableRecord computeNext() {
        if (start >= block.length) {
            ahead.delete(0, start);
            start = 0;
        }
        if (charAt(start) < 0) {
            return endOfData();
        }
        long firstLine = line;
        List<String> cells = new ArrayList<>();
        int end = start - 1;
        do {
            int from = end + 1;
            end = charAt(from) == '"' ? quotedEnd(from, cells.isEmpty()) : -1;
            if (end >= 0) {
                String quoted = ahead.substring(from, end);
                line += quoted.lines().count() - 1;
                cells.add(quoted.substring(1, quoted.length() - 1).replace("\"\"", "\""));
            } else {
                end = from;
                while (!endsCell(charAt(end))) {
                    end++;
                }
                cells.add(ahead.substring(from, end));
            }
        } while (charAt(end) == '\t');
        start = end + (charAt(end) == '\r' && charAt(end + 1) == '\n' ? 2 : 1);
        line++;
        return new TableRecord(firstLine, cells);
    }

    /** The position after the closing quote, or -1 if the quote at {@code open} is only text. */
    private int quotedEnd(int open, boolean firstCell) {
        boolean holdsTab = false;
        // Only such a tab can be a separator of the row that the cell starts in.
        boolean tabInFirstLine = false;
        int lineStart = start;
        for (int at = open + 1; ; at++) {
            int next = charAt(at);
            if (next < 0) {
                return -1;
            } else if (next == '"' && charAt(++at) != '"') {
                boolean joinsRows = lineStart != start && holdsTab && isAt(start, placed) && isAt(lineStart, placed);
                return endsCell(charAt(at)) && !joinsRows && !(tabInFirstLine && isAt(start, isRow)) ? at : -1;
            } else if (endsLine(next)) {
                // A first cell's last line is always followed by a whole row's cells, so there it proves nothing.
                if (((holdsTab || !firstCell) && isAt(at + 1, isRow))
                        || (lineStart != start && isAt(lineStart, placed))) {
                    return -1;
                }
                lineStart = at + 1;
            }
            holdsTab |= next == '\t';
            tabInFirstLine |= lineStart == start && holdsTab;
        }
    }

    /** Tests the cells of the line that starts here. */
    private boolean isAt(int from, Predicate<List<String>> test) {
        int end = from;
        while (!endsLine(charAt(end))) {
            end++;
        }
        return test.test(TABS.splitToList(ahead.substring(from, end)));
    }

    private static boolean endsCell(int next) {
        return next == '\t' || endsLine(next);
    }

    private static boolean endsLine(int next) {
        return next < 0 || next == '\n' || next == '\r';
    }

    /** -1 past the end of the text. */
    private int charAt(int position) {
        return position < ahead.length() || readTo(position) ? ahead.charAt(position) : -1;
    }

    private boolean readTo(int position) {
        if (position - start > MAX_RECORD_CHARS) {
            throw new BadFileException("line " + line + ": the row does not end; is a quote left open?");
        }
        try {
            while (position >= ahead.length()) {
                int count = text.read(block);
                if (count < 0) {
                    return false;
                }
                ahead.append(block, 0, count);
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
