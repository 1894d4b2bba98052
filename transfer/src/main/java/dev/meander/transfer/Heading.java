package dev.meander.transfer;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What the brackets in the name of a coordinate's column say about its numbers. A remark that speaks of sides or signs
 * passes only if every word of it is known, and together they say that north and east are positive. So a spelling that
 * nobody foresaw is refused.
 */
final class Heading {
    private static final Pattern BRACKETS = Pattern.compile("[(\\[].*+", Pattern.DOTALL);

    /** As in "degW", "degrees_east", and "øW", where another encoding has made a letter of the degree sign. */
    private static final Pattern JOINT = Pattern.compile(
            "_|(?<=[a-z])(?=[A-Z])|(?i:(?<=deg|degrees)(?=[new]\\b))" + "|(?<=[\\p{Ll}\\p{Lm}\\p{Lo}])(?=[SW]\\b)");

    /** The one unit that is known outside brackets too, as in "lat_rad". */
    private static final Pattern RADIANS =
            Pattern.compile("(?:lat|latitude|lon|long|lng|longitude)(?:in)?rad(?:ian)?s?$");

    /** Whole phrases that have a side, a sign or a unit in them, and say nothing of this column's. */
    private static final Pattern ASIDE = Pattern.compile(String.join(
            "|",
            "^[(\\[]-[)\\]]$",
            "\\b(?:e\\.g\\.?|eg|ex\\.?|example|such as)[:, ]*+[-+]?\\d[\\d.]*+",
            "\\b(?:e\\.g|i\\.e|u\\.s|n/a(?: if unknown)?|not radians)\\b",
            "-(90|180)(?:\\.0+)?°? ?(?:to|and|\\.{2,3}|[-,;/~…]) ?\\+?\\1(?:\\.0+)?\\b",
            "\\b0 ?(?:to|\\.\\.|-) ?360\\b",
            "(?:±|\\+/?-) ?\\d[\\d.]*+(?: ?(?:[ck]?m|ft)\\b)?",
            "(?:\\+/)?[-+]?\\bd++\\.d++\\b",
            "\\b(?:wgs|nad|etrs|gda|epsg)[-: ]?\\d++",
            "\\b(?:north|south|east|west)(?:ern)? (?:africa|america|asia|australia|europe|ireland|korea)\\b"));

    private static final Pattern OTHER_UNIT = Pattern.compile("rads?|radian.*|grads?|gradians?|gons?|semicircles?"
            + "|(?:micro|milli)(?:deg|rad|arc).*|mrad|mas|(?:arc)?(?:min(?:ute)?|sec(?:ond)?)s?|dms|dd?m|d*mm+s*"
            + "|deg(?:ree)?s?min.*|k?m|(?:kilo)?met(?:er|re)s?|ft|feet|miles?|utm");

    /** A dash that is surely a minus, by what stands before or after it. */
    private static final Pattern SURE_MINUS =
            Pattern.compile("(?<=[(\\[,;=/] ?|\\b(?:is|as) )-|-(?= ?[)\\],;=/]| (?:for|if|is|means)\\b)");

    /** A dash that may only join two words. */
    private static final Pattern HYPHEN = Pattern.compile("(?<= )-(?= )|(?<=\\p{L})-(?=[\\p{L}\\d])|(?<=\\d)-(?=\\d)");

    private static final Pattern WORD =
            Pattern.compile("\\+ve\\b|(?:below|<) ?(?:0|zero)\\b|to the\\b|\\p{L}++(?:['’]s)?|\\d++|\\S");

    /**
     * A symbol for each known word. {@code ~} is a dash that may be a minus or not, and {@code !} a word about sides or
     * signs that is not understood. The first that matches counts.
     */
    private static final List<Map.Entry<Pattern, String>> SYMBOLS = List.of(
            symbol("n|north(?:wards?|ing)?", "N"),
            symbol("e|east(?:wards?|ing)?", "E"),
            symbol("s|south(?:wards?)?", "S"),
            symbol("w|west(?:wards?)?", "W"),
            symbol("\\+(?:ve)?|pos|positive|plus", "+"),
            symbol("−|neg|negative|minus|(?:below|<) ?(?:0|zero)", "-"),
            symbol("-", "~"),
            symbol("[,;()\\[\\]]", ","),
            symbol(
                    "[.:=/&°±]|deg|degs|degrees?|dec|decimal|dd|signed|gps|lat|latitudes?|lon|long|lng|longitudes?"
                            + "|x|y|values?|numbers?|is|are|as|for|if|in|of|means|and|or|the|to the|use|with"
                            + "|greenwich|prime|meridian|equator|hemisphere",
                    ""),
            symbol(
                    ".*(?:west|south).*|(?:east|north|negat|positiv|invert|invers|revers|flip|opposit).*"
                            + "|signs?|unsigned|abs|absolute|o|oeste|ouest|ovest|sud|süd|sur|sul",
                    "!"));

    private static final String PAIR = "(?:NS|SN|EW|WE)";
    private static final String CLAUSE = "(?:(?:[NE]++\\+|\\+[NE]++|[SW]++,?-|-[SW]++)++|" + PAIR + "++|[NE]++"
            + "|(?:NS|EW)\\+-|(?:SN|WE)-\\+|\\+-(?:NS|EW)|-\\+(?:SN|WE))";

    /** All the ways to say, in symbols, that north and east are positive. */
    private static final Pattern USUAL = Pattern.compile(",*+(?:\\+-,*+|(?:" + CLAUSE + "(?:,++|$))*+)");

    private static final Pattern OF_LATITUDE = Pattern.compile("lat|latitude|n|s|north.*|south.*");
    private static final Pattern OF_LONGITUDE = Pattern.compile("lon|long|lng|longitude|e|w|east.*|west.*");

    private static final String CONVERT =
            "speaks of another unit, such as metres, minutes or radians; convert it to decimal"
                    + " degrees, and take that out of its name";

    private Heading() {}

    private static Map.Entry<Pattern, String> symbol(String words, String symbol) {
        return Map.entry(Pattern.compile(words), symbol);
    }

    /** Why a column of this name cannot be taken for this field as it is, to follow the name in a message. */
    static Optional<String> doubt(Field field, String name) {
        if (field != Field.LAT && field != Field.LON && field != Field.POSITION) {
            return Optional.empty();
        }
        if (RADIANS.matcher(Columns.plain(name)).find()) {
            return Optional.of(CONVERT);
        }
        // A byte that cannot be decoded may be a degree sign, or a minus.
        return doubtOfRemark(field, name)
                .map(why -> name.indexOf(Rows.UNDECODABLE) < 0 ? why : "cannot be decoded; " + Rows.NAME_THE_ENCODING);
    }

    private static Optional<String> doubtOfRemark(Field field, String name) {
        Matcher brackets = BRACKETS.matcher(name);
        // "Latitude(s)" is a plural.
        if (!brackets.find() || (brackets.group().equals("(s)") && name.endsWith("e(s)"))) {
            return Optional.empty();
        }
        String remark = tidy(brackets.group());
        List<String> words = words(remark);
        if (has(OTHER_UNIT, words)) {
            return Optional.of(CONVERT);
        }
        if (!hasUsualSigns(remark)) {
            return Optional.of("may count towards the west or south; see that those degrees are negative, and take"
                    + " the remark out of its name");
        }
        boolean latitude = has(OF_LATITUDE, words);
        if (latitude != has(OF_LONGITUDE, words) && field == (latitude ? Field.LON : Field.LAT)) {
            return Optional.of("would be the " + field.label() + ", but speaks of the other coordinate; call the"
                    + " columns lat and lon");
        }
        if (field == Field.POSITION && givesAnotherOrder(name, remark)) {
            return Optional.of("may have its coordinates in the other order; call it lat_lon or lon_lat for two bare"
                    + " numbers, or geometry for POINT (lon lat), without a remark");
        }
        return Optional.empty();
    }

    /** A remark on signs, such as "negative for west and south", gives no order. */
    private static boolean givesAnotherOrder(String name, String remark) {
        List<Boolean> latitudes = words(remark).stream()
                .filter(OF_LATITUDE.asMatchPredicate().or(OF_LONGITUDE.asMatchPredicate()))
                .map(OF_LATITUDE.asMatchPredicate()::test)
                .distinct()
                .toList();
        return latitudes.size() == 2
                && symbols(remark).matches("[^-+]*+")
                && latitudes.getFirst() != Position.hasLatitudeFirst(name);
    }

    /** In lower case, without asides, and with {@code −} for each dash that is surely a minus. */
    private static String tidy(String remark) {
        String plain = JOINT.matcher(remark)
                .replaceAll(" ")
                .replaceAll("\\bo\\b|Â?[°º]|[˚⁰ᵒ]", "°")
                .toLowerCase(Locale.ROOT)
                .replaceAll("[−\\p{Pd}]", "-")
                .replaceAll("[\\s\\h]++", " ")
                .replaceAll("-ve\\b", " negative");
        return SURE_MINUS.matcher(ASIDE.matcher(plain).replaceAll(" ° ")).replaceAll("−");
    }

    private static boolean hasUsualSigns(String remark) {
        String joined = symbols(HYPHEN.matcher(remark).replaceAll(" "));
        if (joined.matches("[,?]*+") || USUAL.matcher(joined).matches()) {
            return true;
        }
        // Where one side is said to be positive, a dash beside the other is its minus: "W- E+".
        String signed = symbols(remark).replace('~', '-');
        return signed.contains("+") && USUAL.matcher(signed).matches();
    }

    /** With {@code ?} for a word that is not known. */
    private static String symbols(String remark) {
        return words(remark).stream()
                .map(word -> SYMBOLS.stream()
                        .filter(symbol -> symbol.getKey().matcher(word).matches())
                        .map(Map.Entry::getValue)
                        .findFirst()
                        .orElse("?"))
                .collect(Collectors.joining());
    }

    private static List<String> words(String remark) {
        return WORD.matcher(remark).results().map(MatchResult::group).toList();
    }

    private static boolean has(Pattern word, List<String> words) {
        return words.stream().anyMatch(word.asMatchPredicate());
    }
}
