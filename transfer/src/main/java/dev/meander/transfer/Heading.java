package dev.meander.transfer;

import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the brackets in the name of a coordinate's column say about its numbers. */
final class Heading {
    private static final Pattern BRACKETS = Pattern.compile("[(\\[].*+");
    private static final Pattern RADIANS = word("rad|radians?");
    private static final Pattern DEGREES = word("deg|degrees?");

    /** What looks like a side or a sign, and is none: "e.g.", "N/A", "no minus", and a dash between two phrases. */
    private static final Pattern REMARKS = Pattern.compile("(?i)\\b(?:e\\.g|i\\.e|n/a|(?:no|without) minus)\\b"
            + "|(?<=[a-z])(?<!\\b(?:is|as|and)) - (?!(?:for|if|is|means)\\b)(?=[a-z])");

    /** Where a unit runs into a side, as in "degW". */
    private static final Pattern AFTER_UNIT = Pattern.compile("(?<=[dD]eg|[dD]egrees)(?=[A-Z])");

    private static final Pattern BETWEEN_CLAUSES = Pattern.compile("(?i)[,;/]|\\b(?:and|or)\\b|\\s(?=[+−-][a-z])");

    /** Not in the name of a place. */
    private static final Pattern BACK = word(
            "(?<!'|u\\.)(?:w|s|(?:west|south)(?:wards?)?(?!(?-i: (?!Pos|Neg|Plus|Minus|Is |Of |Long|Lat)[A-Z][a-z])))");

    private static final Pattern FORTH = word("e|n|(?:east|north)(?:wards?)?");
    private static final Pattern MINUTES = word("m|min");
    private static final Pattern PLUS = Pattern.compile("(?i)\\+(?![0-9])|\\bpos|\\bplus");
    private static final Pattern MINUS =
            Pattern.compile("(?i)(?<![a-z0-9])[−-](?![0-9])|[−-](?![a-z0-9])|\\bneg|\\bminus|\\bbelow|<\\s?+0");

    private Heading() {}

    private static Pattern word(String choices) {
        return Pattern.compile("(?i)(?<![a-z])(?:" + choices + ")(?![a-z])");
    }

    static boolean isInRadians(String name) {
        Matcher brackets = BRACKETS.matcher(name);
        return brackets.find() && has(RADIANS, brackets.group()) && !has(DEGREES, brackets.group());
    }

    /** Whether it says that west or south is positive, names only that side and gives it no sign, or leaves the signs in doubt. */
    static boolean countsBackwards(String name) {
        Matcher brackets = BRACKETS.matcher(name);
        // "Latitude(s)" is a plural.
        if (!brackets.find() || name.endsWith("e(s)")) {
            return false;
        }
        String unit = REMARKS.matcher(AFTER_UNIT.matcher(brackets.group()).replaceAll(" "))
                .replaceAll(",");
        boolean namesAll = Stream.of(BACK, FORTH, PLUS, MINUS).allMatch(pattern -> has(pattern, unit));
        // A remark before or after them makes the first and the last disagree.
        if (namesAll && pairsBackwards(unit, IntStream::min) == pairsBackwards(unit, IntStream::max)) {
            return pairsBackwards(unit, IntStream::min);
        }
        for (String clause : BETWEEN_CLAUSES.splitAsStream(unit).toList()) {
            boolean back = has(BACK, clause);
            boolean minus = has(MINUS, clause);
            if (back != has(FORTH, clause) && minus != has(PLUS, clause)) {
                return back != minus;
            }
        }
        return namesAll || (has(BACK, unit) && !has(FORTH, unit) && !has(MINUTES, unit) && !has(MINUS, unit));
    }

    /** Sides and signs come in the same order, whether they alternate or not: "W+ E-", "+W -E", "W/E +/-". */
    private static boolean pairsBackwards(String unit, Function<IntStream, OptionalInt> mention) {
        ToIntFunction<Pattern> at =
                pattern -> mention.apply(pattern.matcher(unit).results().mapToInt(MatchResult::start))
                        .orElseThrow();
        return (at.applyAsInt(BACK) > at.applyAsInt(FORTH)) == (at.applyAsInt(PLUS) > at.applyAsInt(MINUS));
    }

    private static boolean has(Pattern pattern, String text) {
        return pattern.matcher(text).find();
    }
}
