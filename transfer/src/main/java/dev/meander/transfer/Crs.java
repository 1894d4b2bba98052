package dev.meander.transfer;

import dev.meander.geo.CoordinateSystems;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How files name a coordinate reference system other than WGS 84 degrees. */
final class Crs {
    static final String FOREIGN = CoordinateSystems.FOREIGN;
    static final String OVERRIDE = ", or give --assume-wgs84 to take its numbers as they are";

    /** How a cell says that it names no system. */
    private static final Pattern NONE =
            Pattern.compile("(?i)\\W*(?:unknown|not recorded|n/?a|null|none|decimal[ _]degrees|grados decimales)?");

    private static final String SYSTEMS =
            "(?:epsg\\W++(?:0/)?+(?!" + CoordinateSystems.CODES + "\\b)\\d{4,6}|nad[ _-]?(?:19)?(?:27|83)"
                    + "|(?:ed|osgb|etrs|p?sad|agd|gda|nzgd)[ _-]?(?:19)?(?:50|36|89|56|69|66|49|94|2020)|pulkovo[ _-]?(?:19)?42|gcj[ _-]?02|bd[ _-]?09(?:ll)?|dhdn|radians)";
    private static final Pattern SYSTEM = Pattern.compile("(?i)(?:(?:urn|https?):\\S*)?" + SYSTEMS + "(?:[ /].*)?");
    private static final Pattern MENTION = Pattern.compile("(?i)(?<![a-z])(?:" + SYSTEMS
            + "|degrees (?:west|south)|(?:west|south) positive|positive (?:west|south))(?![a-z\\d])");

    /** The plain names of what holds a system of coordinates, whichever that is. Heights have datums too. */
    private static final Pattern FOR_SYSTEMS =
            Pattern.compile("crs|srs|srsname|srid|epsg|epsgcode|wkid|spatialreference"
                    + "|datum|(?:map)?projection|coordtype|測地系|[坐座][标標]系|s[iy]st[eè]m[ae].*(?:coord|r[eé]f[eé]r|rif).*"
                    + "|(?!.*vert).*(?:(?:geodetic|horizontal|horiz|coord|coordinate|latlon|latlong|itude|map)datum"
                    + "|(?:[ck]oord[a-z]{0,6}|reference|bezugs)sys).*");

    private static final Pattern STATEMENT = Pattern.compile("([\\p{L} _]{1,40}+)[:=]([^;]++)");
    private static final Pattern DATE = Pattern.compile("^\\W*\\d|\\b20\\d\\d\\b|\\d[./-]\\d");
    private static final int MAX_NAME_CHARS = 80;
    private static final int MAX_NAMES = 10_000;

    /** By name: its plain form if that is one for systems, and otherwise empty. */
    private final Map<String, String> names = new HashMap<>();

    /** By a text's first two characters, whether a system's name may start so. That spares most cells the pattern. */
    private final Map<Integer, Boolean> starts = new HashMap<>();

    /** Most files say the same in every row. */
    private String lastHarmless = "";

    /** Whether a cell or a member names another system: by a well-known name, or as any value under a name for one. */
    boolean isForeign(String name, JsonValue value) {
        if (names.size() == MAX_NAMES) {
            names.clear();
        }
        boolean forSystems = switch (names.computeIfAbsent(name, Crs::plainIfForSystems)) {
            case "" -> false;
            // Three letters are a British station's code, and a list is of the systems on offer.
            case "crs" -> !value.isArray() && !value.text().matches("[A-Za-z]{3}");
            // In German it is the date.
            case "datum" -> !DATE.matcher(value.text()).find();
            default -> true;
        };
        if (forSystems) {
            return !value.text().equals(lastHarmless) && !isHarmless(value);
        }
        String text = value.isScalar() ? value.text() : "";
        return text.length() > 3
                && text.length() <= MAX_NAME_CHARS
                && mayStartASystem(text.strip())
                && SYSTEM.matcher(text.strip()).matches();
    }

    private boolean isHarmless(JsonValue value) {
        JsonValue parsed = value.parsed();
        boolean harmless = NONE.matcher(value.text()).matches()
                || CoordinateSystems.isWgs84(
                        parsed.isObject() ? JsonValue.JSON.readValue(parsed.json(), Object.class) : value.text());
        lastHarmless = harmless ? value.text() : lastHarmless;
        return harmless;
    }

    @SuppressWarnings("JdkObsolete") // Only hitEnd tells that more text could match.
    private boolean mayStartASystem(String text) {
        if (text.length() < 2 || text.charAt(0) > 'z' || text.charAt(1) > 'z') {
            return false;
        }
        return starts.computeIfAbsent(text.charAt(0) * 128 + text.charAt(1), _ -> {
            Matcher start = SYSTEM.matcher(text).region(0, 2);
            return start.matches() || start.hitEnd();
        });
    }

    private static String plainIfForSystems(String name) {
        String plain = Columns.plain(name.substring(name.lastIndexOf('.') + 1));
        return plain.length() <= MAX_NAME_CHARS && FOR_SYSTEMS.matcher(plain).matches() ? plain : "";
    }

    /** Whether a title mentions another system, or states one as in {@code Datum: Tokyo}. */
    boolean isInTitle(String text) {
        return isMentioned(text)
                || STATEMENT
                        .matcher(text)
                        .results()
                        .anyMatch(part -> isForeign(part.group(1), JsonValue.ofText(part.group(2))));
    }

    /** Whether a heading or a title speaks of another system, unit or direction. */
    static boolean isMentioned(String text) {
        return MENTION.matcher(text).find();
    }
}
