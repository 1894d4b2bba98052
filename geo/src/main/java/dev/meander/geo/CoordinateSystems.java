package dev.meander.geo;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether the system of coordinates that a file or a request declares is known to be WGS 84 degrees. Heights do not count. */
public final class CoordinateSystems {
    /** To follow the name of what declares it. */
    public static final String FOREIGN = " names a system of coordinates other than WGS 84 degrees;"
            + " convert the file first, as with ogr2ogr -t_srs EPSG:4326";

    /** A pattern of EPSG's codes: for two and three dimensions, with heights above the geoid, and then of each realization. */
    public static final String CODES =
            "(?:4326|4979|9518|9705|9707|765[79]|766[135]|7816|8888|905[3-7]|975[45]|1060[56])";

    private static final Pattern NAME =
            Pattern.compile("(?i)(?:(?<!to)wgs|crs|geodetic[ _]system)[\\W_]?(?:19)?84|\\b(?:epsg_?)?" + CODES + "\\b");

    /** What makes another system of a name that also mentions WGS 84. EPSG puts a projection after a slash, and Esri after the year. */
    private static final Pattern DERIVED = Pattern.compile("(?i)utm|mercator|stereographic|ease-grid|based[ _]on[ _]wgs"
            + "|wgs 84 / (?!.*(?:egm|geog|\\blat|\\blong?\\b|degree|gps|crs|wgs|" + CODES
            + "))|\\bwgs_1984_(?!\\(|g\\d|transit|3d|ensemble)"
            + "|\\+(?:pm|axis|nadgrids)=|\\+proj=(?!long?lat|latlon)|\\+ellps=(?!wgs84)|\\+towgs84=[0,.]*+[-1-9]");

    private static final Pattern EPSG = Pattern.compile("(?i)epsg\\W++(?:\\d{1,2}(?:\\.\\d++)*+[:/])?+(\\d++)");

    private static final Pattern WKT = Pattern.compile("(?i)\\b(?:DATUM|ENSEMBLE)\\s*+\\[\\s*+\"([^\"]*+)\"");
    private static final Pattern WKT_DERIVED = Pattern.compile(
            "(?i)\\b(?:PROJ(?:CS|CRS|ECTION)|GEOCCS|(?:DERIVING)?CONVERSION)\\s*+\\["
                    + "|PRIMEM\\s*+\\[\\s*+\"(?!Greenwich)|UNIT\\s*+\\[\\s*+\"(?:grad|gon|radian|arc)|CS\\s*+\\[Cartesian|,\\s*+(?:west|south)\\b");

    private CoordinateSystems() {}

    /**
     * False for whatever it does not know.
     *
     * @param declared a name, a code, a PROJ string or well-known text; or JSON as maps and lists: PROJJSON, the {@code crs} of GeoJSON
     *     before RFC 7946, or ArcGIS's {@code spatialReference}
     */
    public static boolean isWgs84(@Nullable Object declared) {
        if (!(declared instanceof Map<?, ?> crs)) {
            return namesWgs84(words(declared));
        }
        return switch (String.valueOf(crs.get("type"))) {
            case "CompoundCRS" ->
                crs.get("components") instanceof List<?> parts && !parts.isEmpty() && isWgs84(parts.get(0));
            case "BoundCRS" -> isWgs84(crs.get("source_crs"));
            case "GeographicCRS" -> isGeographicWgs84(crs);
            case "ProjectedCRS", "GeodeticCRS", "DerivedGeographicCRS", "EngineeringCRS" -> false;
            default -> namesWgs84(words(crs) + (crs.get("proj") instanceof String kind ? " +proj=" + kind : ""));
        };
    }

    /** PROJ names a system "unknown" if it has no id, whatever its datum. */
    private static boolean isGeographicWgs84(Map<?, ?> crs) {
        Object frame = crs.containsKey("datum") ? crs.get("datum") : crs.get("datum_ensemble");
        if (!(frame instanceof Map<?, ?> datum)) {
            return namesWgs84(words(crs.containsKey("id") ? crs.get("id") : crs.get("name")));
        }
        boolean fromGreenwich = !(datum.get("prime_meridian") instanceof Map<?, ?> meridian)
                || (meridian.get("longitude") instanceof Number degrees && degrees.doubleValue() == 0);
        boolean inDegrees = !(crs.get("coordinate_system") instanceof Map<?, ?> system
                        && system.get("axis") instanceof List<?> axes)
                || axes.stream().limit(2).allMatch(CoordinateSystems::isOfSignedDegrees);
        return fromGreenwich && inDegrees && namesWgs84(words(datum.get("name")));
    }

    private static boolean isOfSignedDegrees(Object given) {
        return given instanceof Map<?, ?> axis
                && words(axis.get("direction")).matches("north|east")
                && words(axis.get("unit") instanceof Map<?, ?> unit ? unit.get("name") : axis.get("unit"))
                        .matches("(?i)degree.*");
    }

    private static boolean namesWgs84(String text) {
        Matcher datum = WKT.matcher(text);
        if (datum.find()) {
            return !WKT_DERIVED.matcher(text).find() && namesWgs84(datum.group(1));
        }
        Matcher code = EPSG.matcher(text);
        return NAME.matcher(text).find()
                && !DERIVED.matcher(text).find()
                && (!code.find() || code.group(1).matches(CODES));
    }

    /** All the texts and numbers in it. */
    private static String words(@Nullable Object value) {
        Object inner = value instanceof Map<?, ?> map ? map.values() : value;
        Stream<String> words = inner instanceof Collection<?> all
                ? all.stream().map(CoordinateSystems::words)
                : Stream.ofNullable(inner).map(Object::toString);
        return words.collect(Collectors.joining(" "));
    }
}
