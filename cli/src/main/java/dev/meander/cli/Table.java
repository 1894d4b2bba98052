package dev.meander.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Aligned columns of text. */
final class Table {
    private final List<List<String>> rows = new ArrayList<>();
    private final int leftAligned;

    /** The columns after the first {@code leftAligned} are numbers, and align right. */
    Table(int leftAligned, String... header) {
        this.leftAligned = leftAligned;
        add(header);
    }

    void add(String... cells) {
        rows.add(List.of(cells).stream().map(Terminal::visible).toList());
    }

    List<String> lines() {
        int[] widths = IntStream.range(0, rows.getFirst().size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .toArray();
        List<String> lines = new ArrayList<>();
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                String padding = " ".repeat(widths[column] - row.get(column).length());
                line.append(column < leftAligned ? row.get(column) + padding : padding + row.get(column))
                        .append("  ");
            }
            lines.add(line.toString().stripTrailing());
        }
        return lines;
    }
}
