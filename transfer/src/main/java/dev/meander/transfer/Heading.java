package dev.meander.transfer;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whether the name of a coordinate's column leaves its numbers signed WGS 84 degrees, and that of the times to live seconds. A remark in brackets does only if
 * every word of it is on a short list, so a spelling that nobody foresaw is refused.
 */
final class Heading {
    private static final Pattern REMARK = Pattern.compile("[(\\[].*+", Pattern.DOTALL);

    /** The ways to name the usual signs. Any other sign is an unknown word. */
    private static final Pattern USUAL_SIGNS = Pattern.compile("\\b(?:n/s|e/w|(?:north|east)(?: is)? positive"
            + "|(?:south|west)(?: is)? negative|negative (?:for )?(?:south|west))\\b|(?<!\\w)(?:\\+[ne]|-[sw])\\b"
            + "|-(90|180) ?(?:to|\\.\\.) ?\\+?\\1\\b|(?<=wgs|epsg)-");

    private static final Splitter WORDS =
            Splitter.onPattern("[\\h,;:._/°º˚()\\[\\]]").omitEmptyStrings();
    private static final Pattern NEUTRAL = Pattern.compile("(?:wgs|crs)?(?:19)?84|wgs|epsg|(?:epsg)?4326|gps|in|signed"
            + "|d+|dec|decimal(?:e?s)?|deg|degs|degrees?|degrés|décimaux|grados|dezimal(?:grad)?"
            + "|float|double|number|numeric|required|optional|generated|approx");
    private static final Pattern OF_LATITUDE = Pattern.compile("lat|latitude|y|(?:deg)?n|north");
    private static final Pattern OF_LONGITUDE = Pattern.compile("lon|long|lng|longitude|x|(?:deg)?e|east");

    /** A chosen column may have any name, so outside the brackets only these endings count. */
    private static final Pattern OTHER_ENDING = Pattern.compile("(?i:(?:[\\W_]|lat|lon|lng|itude)"
            + "(?:w|west|south|rads?|radians?|dms|ddm|gon)|[\\W_]s)\\W*$|[a-z](?:W|West|S|South|Rad)$");

    private static final Splitter LETTER_RUNS =
            Splitter.onPattern("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})").omitEmptyStrings();
    private static final Pattern OTHER_UNIT = Pattern.compile(
            "(?iu)(?:ttl)?(?:[mµun]s|[mµun]secs?|(?:milli|micro|nano)(?:s|secs?|seconds?)?|m|mins?|minut[eo][ns]?|h|hrs?"
                    + "|hours?|stunden|heures|horas|d|days?|tagen?|jours|d[ií]as|weeks?|months?|years?)");
    private static final Pattern OF_SECONDS =
            Pattern.compile("(?i)s|secs?|seconds?|in|int|integer|float|double|number|numeric|required|optional");

    private Heading() {}

    /**
     * Throws if the name of a column of times to live has another unit than seconds.
     *
     * @param chosen whether an option names it, which settles a remark that names no known unit
     */
    static void requireSeconds(String name, boolean chosen) {
        Matcher remark = REMARK.matcher(name);
        if (LETTER_RUNS.splitToStream(name).anyMatch(OTHER_UNIT.asMatchPredicate())) {
            throw new BadFileException("the column " + Columns.quote(name) + " does not hold seconds; convert its times"
                    + " and name it ttl_s, or leave it out with --ttl-column ''");
        } else if (!chosen
                && remark.find()
                && !LETTER_RUNS.splitToStream(remark.group()).allMatch(OF_SECONDS.asMatchPredicate())) {
            throw new BadFileException("the column " + Columns.quote(name) + " may not hold seconds. If it does, give "
                    + Overrides.option("--ttl-column", name));
        }
    }

    /** Why a column of this name cannot be taken for this field as it is, to follow the name in a message. */
    static Optional<String> doubt(Field field, String name) {
        if (field != Field.LAT && field != Field.LON && field != Field.POSITION) {
            return Optional.empty();
        }
        Matcher remark = REMARK.matcher(name);
        boolean remarked = remark.find();
        String bare = remarked ? name.substring(0, remark.start()) : name;
        if (!OTHER_ENDING.matcher(bare).find()
                && !Crs.isMentioned(bare)
                && !bare.startsWith("-")
                && (field == Field.POSITION || !Sides.isReversedBy(field, bare))
                && (!remarked || isUsual(field, bare, remark.group()))) {
            return Optional.empty();
        }
        // A byte that cannot be decoded may be a degree sign, or a minus.
        return Optional.of(
                name.indexOf(Rows.UNDECODABLE) >= 0
                        ? "cannot be decoded; " + Rows.NAME_THE_ENCODING
                        : "may not hold WGS 84 degrees, with south and west negative. If it does, give --assume-wgs84."
                                + " If its numbers count towards the west or south, give --west-positive or"
                                + " --south-positive. For another datum, a unit such as radians, or the other coordinate, convert the file first");
    }

    private static boolean isUsual(Field field, String bare, String remark) {
        List<String> axes = WORDS.splitToStream(
                        USUAL_SIGNS.matcher(remark.toLowerCase(Locale.ROOT)).replaceAll(" "))
                .filter(NEUTRAL.asMatchPredicate().negate())
                .toList();
        if (field != Field.POSITION) {
            return axes.stream().allMatch((field == Field.LAT ? OF_LATITUDE : OF_LONGITUDE).asMatchPredicate());
        }
        int lat = Position.hasLatitudeFirst(bare) ? 0 : 1;
        return axes.isEmpty()
                || (axes.size() == 2
                        && OF_LATITUDE.matcher(axes.get(lat)).matches()
                        && OF_LONGITUDE.matcher(axes.get(1 - lat)).matches());
    }
}
