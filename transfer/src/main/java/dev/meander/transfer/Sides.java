package dev.meander.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the unused columns that give a coordinate's side apart from its number, as in {@code 34.6,S,58.4,W}. They are
 * known by their cells, whatever their names. A column of sizes or of winds has an S too, but among other things.
 */
final class Sides {
    private static final int NORTH = 1;
    private static final int SOUTH = 2;
    private static final int EAST = 4;
    private static final int WEST = 8;

    /** O is east in German and Dutch, and west in Spanish and French. */
    private static final Map<String, Integer> WORDS = Stream.of(
                    Map.entry(NORTH, "n north northern nord nördlich norte noord 北"),
                    Map.entry(SOUTH, "s south southern sud süd südlich sur sul zuid 南"),
                    Map.entry(EAST, "e east eastern est este leste ost östlich oost 东 東"),
                    Map.entry(WEST, "w west western westlich ouest oeste ovest 西"),
                    Map.entry(EAST | WEST, "o"),
                    Map.entry(NORTH | EAST, "ne"),
                    Map.entry(NORTH | WEST, "nw"),
                    Map.entry(SOUTH | EAST, "se"),
                    Map.entry(SOUTH | WEST, "sw"))
            .flatMap(
                    side -> Splitter.on(' ').splitToStream(side.getValue()).map(word -> Map.entry(word, side.getKey())))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));

    private static final Splitter WORDS_OF_A_CELL =
            Splitter.on(CharMatcher.anyOf(" °./-")).omitEmptyStrings();
    private static final Pattern UNKNOWN = Pattern.compile("[^\\p{L}\\d]*|(?i)n/?a");
    private static final Pattern OF_SIDES = Pattern.compile("(?i)hem|uadr|side");
    private static final int MAX_CELL_CHARS = 12;
    private static final int MAX_COLUMNS = 10_000;

    /** A column's cells so far. */
    private static final class Tally {
        long present;
        long filled;
        /** Those with a side of the latitude, of the longitude, and of both. */
        final long[] byAxes = new long[3];

        /** Whether most rows have the column, and over three quarters of what it holds are sides of one kind. */
        boolean isOfSides(long rows) {
            return 2 * present > rows && 4 * Longs.max(byAxes) > 3 * filled;
        }
    }

    private final Map<String, Tally> tallies = new HashMap<>();
    /** By column, the first line on which it says south or west of a positive number. */
    private final Map<String, Long> doubts = new LinkedHashMap<>();

    private static int of(String cell) {
        int sides = 0;
        for (String word : WORDS_OF_A_CELL.split(cell.length() > MAX_CELL_CHARS ? "" : cell.toLowerCase(Locale.ROOT))) {
            Integer side = WORDS.get(word);
            if (side == null) {
                return 0;
            }
            sides |= side;
        }
        return sides;
    }

    /** The degrees with the sign that a cell of {@code --side-column} gives them, if it speaks of this coordinate. */
    static double apply(Field field, double degrees, String cell) {
        int sides = of(cell);
        if (!cell.isBlank()
                && (sides == 0
                        || (sides & (EAST | WEST)) == (EAST | WEST)
                        || (sides & (NORTH | SOUTH)) == (NORTH | SOUTH))) {
            throw new IllegalArgumentException("the side " + Columns.quote(cell) + " is none of N, S, E and W");
        } else if (degrees < 0 && (sides & (field == Field.LAT ? NORTH : EAST)) != 0) {
            throw new IllegalArgumentException("the side " + Columns.quote(cell) + " is beside a negative number");
        }
        return degrees > 0 && (sides & (field == Field.LAT ? SOUTH : WEST)) != 0 ? -degrees : degrees;
    }

    /** An unused cell of a row at this position. */
    void add(long line, String column, String cell, double lat, double lon) {
        // SE is Sweden, and NW a German state.
        int sides = (cell.equalsIgnoreCase("se") || cell.equalsIgnoreCase("nw"))
                        && !OF_SIDES.matcher(column).find()
                ? 0
                : of(cell);
        Tally tally = sides != 0 || tallies.size() < MAX_COLUMNS
                ? tallies.computeIfAbsent(column, _ -> new Tally())
                : tallies.get(column);
        if (tally == null) {
            return;
        }
        tally.present++;
        // A mark for "unknown" says nothing about its column.
        if (cell.length() > 3 || sides != 0 || !UNKNOWN.matcher(cell).matches()) {
            tally.filled++;
        }
        if (sides != 0) {
            tally.byAxes[sides < EAST ? 0 : sides % EAST == 0 ? 1 : 2]++;
        }
        if (((sides & SOUTH) != 0 && lat > 0) || ((sides & WEST) != 0 && lon > 0)) {
            doubts.putIfAbsent(column, line);
        }
    }

    /** Whether some rows should wait for {@link #decide}, which later rows will help. */
    boolean isInDoubt() {
        return !doubts.isEmpty();
    }

    /** Throws if a column in doubt is one of sides. */
    void decide(long rows) {
        doubts.keySet().removeIf(column -> !requireNonNull(tallies.get(column)).isOfSides(rows));
        doubts.forEach((column, line) -> {
            throw new BadFileException("line " + line + ": the column " + Columns.quote(column)
                    + " says south or west of a positive number. If that is the position's side, give "
                    + doubts.keySet().stream()
                            .map(name -> Overrides.option("--side-column", name))
                            .collect(Collectors.joining(" "))
                    + ". If it means something else, give --assume-wgs84");
        });
    }
}
