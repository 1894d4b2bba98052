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
 * known by their cells, whatever their names. A column of sizes or of winds has an S too, but among other things. A
 * column that its name or its place <em>ties</em> to a coordinate is in doubt even if its words are unknown.
 */
final class Sides {
    private static final int NORTH = 1;
    private static final int SOUTH = 2;
    private static final int EAST = 4;
    private static final int WEST = 8;

    /** O is east in German and Dutch, and west in Spanish and French. */
    private static final Map<String, Integer> WORDS = Stream.of(
                    Map.entry(
                            NORTH, "n north northern nord nördlich norte noord norr północ sever kuzey север utara 北"),
                    Map.entry(
                            SOUTH,
                            "s south southern sud süd südlich sur sul zuid syd söder sør południe jih jug güney юг selatan 南"),
                    Map.entry(
                            EAST,
                            "e east eastern est este leste ost östlich oost öst øst wschód východ doğu восток timur 东 東"),
                    Map.entry(
                            WEST,
                            "w west western westlich ouest oeste ovest väst vest zachód západ batı запад barat 西"),
                    Map.entry(EAST | WEST, "o"),
                    Map.entry(NORTH | EAST, "ne"),
                    Map.entry(NORTH | WEST, "nw"),
                    Map.entry(SOUTH | EAST, "se"),
                    Map.entry(SOUTH | WEST, "sw"))
            .flatMap(
                    side -> Splitter.on(' ').splitToStream(side.getValue()).map(word -> Map.entry(word, side.getKey())))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));

    private static final CharMatcher INITIALS = CharMatcher.anyOf(
                    WORDS.keySet().stream().map(word -> word.substring(0, 1)).collect(Collectors.joining("", "(", "")))
            .precomputed();
    private static final Splitter WORDS_OF_A_CELL =
            Splitter.on(CharMatcher.anyOf(" °./-_()")).omitEmptyStrings();
    private static final Pattern UNKNOWN = Pattern.compile("[^\\p{L}\\d]*|(?i)n/?a");
    private static final Pattern ABOUT_SIDES = Pattern.compile("(?i)hem|uadr|side|lat|lon|lng|ns|^.{0,3}$");
    private static final Pattern TIED = Pattern.compile(
            "(?:gps|geo)?(?:lat|lon|long|lng|latitude|longitude)"
                    + "(?:sign|sgn|neg|negative|dir|direction|ref|side|hem.*|ns|ew|south|west)"
                    + "|(?:sign[eo]?|sgn|vorzeichen|hemi?)(?:of|de)?(?:lat|lon|lng).*|hemis(?:ph|f).*|is(?:west|south)(?:ern)?");
    private static final Pattern NEGATED = Pattern.compile("neg|south|west");
    private static final Pattern MARK = Pattern.compile("[^\\d]{1,4}|[-+]?[01]");
    private static final int MAX_CELL_CHARS = 30;
    private static final int MAX_COLUMNS = 10_000;

    /** A column's cells so far. */
    private static final class Tally {
        final boolean namedAsTied;
        final boolean mayBeAboutSides;

        long present;
        long filled;
        /** Those with a side of the latitude, of the longitude, and of both. */
        final long[] byAxes = new long[3];
        /** Whether it has had a plus sign, without which a dash is a mark for "unknown". */
        boolean plus;

        long dashes;

        Tally(String column) {
            namedAsTied = TIED.matcher(Columns.plain(column.substring(column.lastIndexOf('.') + 1)))
                    .matches();
            mayBeAboutSides = namedAsTied || ABOUT_SIDES.matcher(column).find();
        }

        /** Whether most rows have the column, and over three quarters of what it holds are sides of one kind. */
        boolean isOfSides(long rows) {
            long signs = plus ? dashes : 0;
            return 2 * present > rows && 4 * (Longs.max(byAxes) + signs) > 3 * (filled + signs);
        }
    }

    private final Map<String, Tally> tallies = new HashMap<>();
    /** By column, the first line on which it may say south or west of a positive number. */
    private final Map<String, Long> doubts = new LinkedHashMap<>();

    private static int of(String cell) {
        String text = cell.strip();
        if (text.isEmpty()
                || text.length() > MAX_CELL_CHARS
                || !INITIALS.matches(Character.toLowerCase(text.charAt(0)))) {
            return 0;
        }
        int sides = 0;
        for (String word : WORDS_OF_A_CELL.split(text.toLowerCase(Locale.ROOT))) {
            Integer side = word.startsWith("hemis") ? Integer.valueOf(0) : WORDS.get(word);
            if (side == null) {
                return 0;
            }
            sides |= side;
        }
        return sides;
    }

    /** The sides that a sign stands for: on the axis that its column's name gives, or else on both. */
    private static int ofSign(String column, String cell) {
        int sides = switch (cell.strip()) {
            case "+", "+1", "1" -> NORTH | EAST;
            case "-", "−", "-1" -> SOUTH | WEST;
            default -> 0;
        };
        String name = sides == 0 ? "" : Columns.plain(column);
        if (NEGATED.matcher(name).find()) {
            // There 1 is yes.
            return 0;
        } else if (name.contains("lat")) {
            return sides & (NORTH | SOUTH);
        }
        return name.contains("lon") || name.contains("lng") ? sides & (EAST | WEST) : sides;
    }

    /** Whether a word of a heading says that this coordinate counts the other way. */
    static boolean isReversedBy(Field field, String heading) {
        return WORDS_OF_A_CELL
                .splitToStream(heading.toLowerCase(Locale.ROOT))
                .anyMatch(word ->
                        word.length() > 2 && WORDS.getOrDefault(word, 0) == (field == Field.LAT ? SOUTH : WEST));
    }

    /** The degrees with the sign that a cell of {@code --side-column} gives them, if it speaks of this coordinate. */
    static double apply(Field field, double degrees, String column, String cell) {
        int sign = ofSign(column, cell);
        int sides = sign != 0 ? sign : of(cell);
        if (Integer.bitCount(sign) > 1) {
            throw new IllegalArgumentException("the name " + Columns.quote(column)
                    + " does not say which coordinate its signs are of; call it lat_sign or lon_sign");
        } else if (!cell.isBlank()
                && (sides == 0
                        || (sides & (EAST | WEST)) == (EAST | WEST)
                        || (sides & (NORTH | SOUTH)) == (NORTH | SOUTH))) {
            throw new IllegalArgumentException("the side " + Columns.quote(cell) + " is none of N, S, E and W");
        } else if (degrees < 0 && (sides & (field == Field.LAT ? NORTH : EAST)) != 0) {
            throw new IllegalArgumentException("the side " + Columns.quote(cell) + " is beside a negative number");
        }
        return degrees > 0 && (sides & (field == Field.LAT ? SOUTH : WEST)) != 0 ? -degrees : degrees;
    }

    /**
     * An unused cell of a row at this position.
     *
     * @param between whether its column is the only one between the coordinates'
     */
    void add(long line, String column, boolean between, String cell, double lat, double lon) {
        int sides = of(cell);
        Tally tally = sides != 0 || tallies.size() < MAX_COLUMNS
                ? tallies.computeIfAbsent(column, Tally::new)
                : tallies.get(column);
        if (tally == null) {
            return;
        }
        tally.present++;
        boolean tied = between || tally.namedAsTied;
        boolean blank = cell.isEmpty()
                || (sides == 0
                        && cell.length() <= 3
                        && !Character.isDigit(cell.charAt(0))
                        && UNKNOWN.matcher(cell).matches());
        if (sides == 0 && (tied || blank)) {
            sides = ofSign(column, cell);
            if (sides == 0 && !blank && (tally.namedAsTied || MARK.matcher(cell).matches())) {
                sides = lat < 0 || lon < 0 ? 0 : SOUTH | WEST;
            }
        }
        if (((sides & SOUTH) != 0 && lat > 0) || ((sides & WEST) != 0 && lon > 0)) {
            doubts.putIfAbsent(column, line);
        }
        if (blank && !tied && (sides & (SOUTH | WEST)) != 0) {
            tally.dashes++;
        } else if (!blank || sides != 0) {
            tally.filled++;
            boolean side = sides != 0 && (tied || !saysOtherwise(tally, cell, sides, lat, lon));
            tally.plus |= side && blank;
            tally.byAxes[tied ? 2 : sides < EAST ? 0 : sides % EAST == 0 ? 1 : 2] += side ? 1 : 0;
        }
    }

    /** Whether a cell that spells a side more likely means something else, such as yes, a street's side or Sweden. */
    private static boolean saysOtherwise(Tally tally, String cell, int sides, double lat, double lon) {
        boolean contradicted = ((sides & NORTH) != 0 && lat < 0) || ((sides & (EAST | WEST)) == EAST && lon < 0);
        // A file that gives its latitudes a side gives its longitudes one too.
        boolean otherIsSigned = sides < EAST && lat > 0 && lon < 0;
        return !tally.mayBeAboutSides
                && (contradicted || otherIsSigned || cell.equalsIgnoreCase("se") || cell.equalsIgnoreCase("nw"));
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
                    + " may say south or west of a positive number. If that is the position's side, give "
                    + doubts.keySet().stream()
                            .map(name -> Overrides.option("--side-column", name))
                            .collect(Collectors.joining(" "))
                    + ". If it means something else, give --assume-wgs84");
        });
    }
}
