package dev.meander.transfer;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whether the name of a coordinate's column leaves its numbers signed WGS 84 degrees. A remark in brackets does only if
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

    private Heading() {}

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
