package dev.meander.transfer;

import java.util.regex.Pattern;

/** How files name a coordinate reference system other than WGS 84 degrees. */
final class Crs {
    static final String CONVERT = "convert the file first, as with ogr2ogr -t_srs EPSG:4326";
    static final String FOREIGN = " names a system of coordinates other than WGS 84 degrees; " + CONVERT;
    static final String OVERRIDE = ", or give --assume-wgs84 to take its numbers as they are";

    private static final Pattern WGS_84 = Pattern.compile(
            "(?i)^\\W*$|^(?!.*(?:utm|mercator)).*(?:(?:wgs|crs|geodetic system)[\\W_]?(?:19)?84|\\b4326\\b|\\b4979\\b)");

    private static final String SYSTEMS = "(?:epsg\\W++(?:0/)?+(?!4326|4979)\\d{4,6}|nad[ _-]?(?:19)?(?:27|83)"
            + "|(?:ed|osgb|etrs|sad|agd|gda)[ _-]?(?:19)?(?:50|36|89|69|66|94|2020)|gcj[ _-]?02|bd[ _-]?09(?:ll)?|dhdn|radians)";
    private static final Pattern SYSTEM = Pattern.compile("(?i)(?:(?:urn|https?):\\S*)?" + SYSTEMS + "(?:[ /].*)?");
    private static final Pattern MENTION = Pattern.compile("(?i)(?<![a-z])(?:" + SYSTEMS
            + "|degrees (?:west|south)|(?:west|south) positive|positive (?:west|south))(?![a-z\\d])");

    private static final Pattern DATE = Pattern.compile("^\\W*\\d|\\b20\\d\\d\\b|\\d[./-]\\d");
    private static final int MAX_NAME_CHARS = 80;

    private Crs() {}

    /** Whether a cell or a member names another system: by a well-known name, or as any value under a name for one. */
    static boolean isForeign(String name, JsonValue value) {
        boolean forSystems = switch (Columns.plain(name.substring(name.lastIndexOf('.') + 1))) {
            // Three letters are a British station's code, and a list is of the systems on offer.
            case "crs" -> !value.isArray() && !value.text().matches("[A-Za-z]{3}");
            // In German it is the date.
            case "datum" -> !DATE.matcher(value.text()).find();
            case "srs", "srsname", "srid", "epsg", "wkid", "spatialreference" -> true;
            case "geodeticdatum", "horizontaldatum", "coordinatesystem", "coordsys" -> true;
            default -> false;
        };
        if (forSystems) {
            return !WGS_84.matcher(value.text()).find();
        }
        String text = value.isScalar() ? value.text() : "";
        return text.length() > 3
                && text.length() <= MAX_NAME_CHARS
                && SYSTEM.matcher(text.strip()).matches();
    }

    /** Whether a heading or a title speaks of another system, unit or direction. */
    static boolean isMentioned(String text) {
        return MENTION.matcher(text).find();
    }
}
