package dev.meander.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Ints;
import java.io.StringReader;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table's separator and columns. The header is the first row that, under some separator, names an id and a position;
 * so one search settles the separator and steps over titles. Where columns are known by number, the separator is the
 * one under which most rows have a position.
 *
 * @param line where the header starts; for a table without one, the line before its first row
 * @param present false for a table without a header
 */
record Header(char separator, long line, List<String> names, boolean present) {
    static final int MAX_TITLE_ROWS = 50;

    static final ImmutableList<String> PLAIN = ImmutableList.of("layer", "id", "lat", "lon", "value");

    /** A letter before any digit, but neither a hemisphere with its degrees nor anything with a decimal number. */
    private static final Pattern NAME = Pattern.compile("(?!.*\\d[.,]\\d)[^\\p{L}\\p{N}]*+(?![NSEW]\\W*\\d)\\p{L}");

    /** The first rows of the file, under one separator. */
    private record Split(char separator, List<TableRecord> rows) {
        Stream<TableRecord> where(Predicate<List<String>> test) {
            return rows.stream().filter(row -> test.test(row.cells()));
        }
    }

    /** @param start the first part of the file */
    static Header find(String start, Map<Field, String> chosen) {
        List<Split> splits = Stream.of(',', ';', '\t', '|')
                .map(separator -> new Split(separator, firstRows(start, separator)))
                .toList();
        int id = numberOf(Field.ID, chosen);
        int lat = numberOf(Field.LAT, chosen);
        int lon = numberOf(Field.LON, chosen);
        if (id >= 0 && lat >= 0 && lon >= 0) {
            return byNumber(splits, id, lat, lon).orElseGet(() -> {
                refuseSpaces(start, splits);
                return byName(splits, chosen);
            });
        }
        Header named = byName(splits, chosen);
        if (Columns.score(named.names, chosen) < 3) {
            refuseSpaces(start, splits);
        }
        if (Columns.score(named.names, chosen) == 3
                || chosen.keySet().stream().anyMatch(field -> field != Field.LAYER)) {
            return named;
        }
        return byNumber(splits, 1, 2, 3)
                .filter(found -> !found.present && found.names.size() == PLAIN.size())
                .filter(found -> splits.stream()
                        .filter(split -> split.separator == found.separator)
                        .flatMap(split -> split.where(cells -> isNumber(cells, 0)))
                        .findAny()
                        .isEmpty())
                .map(found -> new Header(found.separator, found.line, PLAIN, false))
                .orElse(named);
    }

    /** Whether the first line has a space beside each separator. Such spaces then belong to no cell. */
    boolean isPadded(String start) {
        String first = start.lines().skip(present ? line - 1 : line).findFirst().orElse("");
        List<String> cells = Splitter.on(separator).splitToList(first.replaceAll("\"[^\"]*\"", "x"));
        return IntStream.range(1, cells.size())
                .allMatch(i -> cells.get(i).startsWith(" ") || cells.get(i - 1).endsWith(" "));
    }

    /** The earliest full header, or failing that the row most like one, for the message. */
    private static Header byName(List<Split> splits, Map<Field, String> chosen) {
        return splits.stream()
                .flatMap(split ->
                        split.rows.stream().map(row -> new Header(split.separator, row.line(), row.cells(), true)))
                .max(Comparator.comparingLong(header -> {
                    int score = Columns.score(header.names, chosen);
                    return score == 3 ? Long.MAX_VALUE - header.line : (long) score << 32 | header.names.size();
                }))
                .orElseThrow(() ->
                        new BadFileException("no header can be read at the start of the file; is a quote left open?"));
    }

    /** Empty if no row has a position in these columns, which count from 0. */
    private static Optional<Header> byNumber(List<Split> splits, int id, int lat, int lon) {
        Predicate<List<String>> hasPosition = cells -> isNumber(cells, lat) && isNumber(cells, lon);
        Split best = splits.stream()
                .max(Comparator.comparingLong(split -> split.where(hasPosition).count()))
                .orElseThrow();
        return best.where(hasPosition)
                .findFirst()
                .map(good -> best.where(cells -> !isNumber(cells, id) && namesCoordinates(cells, lat, lon))
                        .filter(row -> row.line() < good.line())
                        .findFirst()
                        .map(row -> new Header(best.separator, row.line(), row.cells(), true))
                        .orElseGet(() -> new Header(
                                best.separator,
                                best.where(cells -> cells.size() > 1)
                                                .findFirst()
                                                .orElse(good)
                                                .line()
                                        - 1,
                                IntStream.rangeClosed(1, good.cells().size())
                                        .mapToObj(Integer::toString)
                                        .toList(),
                                false)));
    }

    /** From 0; negative unless the column is chosen by number. */
    private static int numberOf(Field field, Map<Field, String> chosen) {
        return Objects.requireNonNullElse(Ints.tryParse(chosen.getOrDefault(field, "")), 0) - 1;
    }

    /** Two columns have two names, while a row without a position has the same word, such as n/a, for both. */
    private static boolean namesCoordinates(List<String> cells, int lat, int lon) {
        return IntStream.of(lat, lon)
                        .allMatch(column -> column < cells.size()
                                && NAME.matcher(cells.get(column)).lookingAt())
                && !cells.get(lat).strip().equalsIgnoreCase(cells.get(lon).strip());
    }

    private static boolean hasTwoNumbers(List<String> cells) {
        return cells.stream().filter(Coordinate::isNumber).count() >= 2;
    }

    /** For a table in which no header is found. Throws if only spaces would cut a position out of its rows. */
    private static void refuseSpaces(String start, List<Split> splits) {
        Splitter words = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
        if (splits.stream()
                        .allMatch(split -> split.where(cells ->
                                        hasTwoNumbers(cells) || cells.stream().anyMatch(Position::isSpelled))
                                .findAny()
                                .isEmpty())
                && start
                        .lines()
                        .limit(MAX_TITLE_ROWS)
                        .map(words::splitToList)
                        .filter(cells -> !cells.isEmpty())
                        .reduce((_, last) -> last)
                        .stream()
                        .anyMatch(Header::hasTwoNumbers)) {
            throw new BadFileException(
                    "the cells seem to be separated by spaces, which a cell may hold too; separate them with"
                            + " commas, semicolons, tabs or bars");
        }
    }

    private static boolean isNumber(List<String> cells, int column) {
        return column < cells.size() && Coordinate.isNumber(cells.get(column));
    }

    private static List<TableRecord> firstRows(String start, char separator) {
        return TableRecord.first(
                MAX_TITLE_ROWS,
                TableRecord.read(
                        new StringReader(start), separator, true, Header::hasTwoNumbers, Header::hasTwoNumbers));
    }
}
