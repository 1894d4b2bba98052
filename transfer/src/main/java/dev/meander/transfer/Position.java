package dev.meander.transfer;

import dev.meander.geo.CoordinateSystems;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Point;

/**
 * A position as a file spells it.
 *
 * @param rest says what else its cell holds; empty if nothing
 * @param outline if the cell holds a polygon, whose first vertex the position then is
 */
record Position(
        String lat, String lon, String rest, @Nullable Outline outline) {
    private static final String HEIGHT = "its height or measure";
    private static final String NUMBER = "([-+.\\deE]++)";
    /** Well-known text, which has the longitude first and may have a height and a measure after the latitude. */
    private static final Pattern WKT =
            Pattern.compile("(?i)(?:SRID=" + CoordinateSystems.CODES + ";)?(?:MULTI)?POINT\\s*+Z?M?\\s*+\\(++\\s*+"
                    + NUMBER + "\\s++" + NUMBER + "(\\s++[-+.\\deE]++){0,2}\\s*+\\)++");

    private static final Pattern ANY_WKT = Pattern.compile("(?i)(?:SRID=\\d++;)?(?:MULTI)?POINT[ ZM]*+\\(");

    /** As well-known text, as well-known binary of either byte order, as Python prints GeoJSON, or as two numbers, which R puts in {@code c()}. */
    private static final Pattern ANY_POINT = Pattern.compile("(?i)(?:SRID=\\d++;)?POINT[ ZM]*+(?:EMPTY|\\([^()]*+\\))"
            + "|(?:\\\\x)?(?:01(?:0100|E903|D107|B90B)00.0|00.000(?:0001|03E9|07D1|0BB9))\\p{XDigit}{32,72}"
            + "|\\{[^{}]*'type': 'Point'[^{}]*+}"
            + "|c?[(\\[]?\\s*+" + NUMBER + "(?:[,;\\s]++" + NUMBER + "){1,2}\\s*+[)\\]]?");

    /** As in 48.1N 11.6E, also with minutes and seconds. */
    private static final Pattern LETTERED = Pattern.compile("\\d[^A-Za-z]{0,30}+[NS]\\W{1,3}+\\d[^A-Za-z]{0,30}+[EWO]");

    /**
     * Well-known binary in hexadecimal, as PostGIS prints a geometry or its bytes: a byte order, a type, perhaps an SRID, and
     * numbers. In a multipoint the numbers are a count, and then come the points.
     */
    private static final Pattern WKB = Pattern.compile("(?:\\\\x)?(0[01](?:\\p{XDigit}{2}){20,49})");

    private static final int WKB_POINT = 1;
    private static final int WKB_MULTIPOINT = 4;

    private static final int WKB_HAS_SRID = 0x20000000;

    private static final Pattern PAIR =
            Pattern.compile("[(\\[]?\\s*+" + NUMBER + "[,;\\s]++" + NUMBER + "\\s*+[)\\]]?");

    Position(String lat, String lon, String rest) {
        this(lat, lon, rest, null);
    }

    Position(String lat, String lon) {
        this(lat, lon, "");
    }

    /**
     * Reads a cell that holds both coordinates.
     *
     * @param column its name, which alone can tell the order of two bare numbers
     */
    static Position of(String column, JsonValue cell) {
        if (cell.isScalar() && WellKnown.isSpelled(cell.text().strip())) {
            return of(WellKnown.read(column, cell.text().strip()));
        }
        Outline outline = Outline.of(cell);
        if (outline != null) {
            return of(outline);
        }
        if (cell.isObject()) {
            return ofObject(column, cell);
        }
        String text = cell.text().strip();
        Matcher point = WKT.matcher(text);
        if (point.matches()) {
            return new Position(point.group(2), point.group(1), point.group(3) == null ? "" : HEIGHT);
        }
        Matcher binary = WKB.matcher(text);
        if (binary.matches()) {
            return ofBinary(column, text, ByteBuffer.wrap(HexFormat.of().parseHex(binary.group(1))));
        }
        List<String> pair = pair(text);
        if (!pair.isEmpty()) {
            if (hasLatitudeFirst(column)) {
                return new Position(pair.getFirst(), pair.getLast());
            } else if (Columns.plain(column).matches("(long?|lng|longitude)lat(itude)?")) {
                return new Position(pair.getLast(), pair.getFirst());
            }
            throw new IllegalArgumentException("the position " + Columns.quote(text) + " does not say which number is"
                    + " the latitude; if it is the first, give --lat-column " + Columns.quote(column + ".0")
                    + " --lon-column " + Columns.quote(column + ".1") + ", and otherwise swap them");
        }
        JsonValue parsed = cell.parsed();
        if (parsed.isObject()) {
            return ofObject(column, parsed);
        }
        throw notAPoint(text);
    }

    private static Position of(Outline outline) {
        return new Position(
                Double.toString(outline.first().lat()),
                Double.toString(outline.first().lon()),
                outline.hasHeights() ? HEIGHT : "",
                outline);
    }

    /** A collection of one geometry counts as that. */
    private static Position of(Geometry read) {
        if (read instanceof GeometryCollection && !(read instanceof MultiPolygon) && read.getNumGeometries() == 1) {
            return of(read.getGeometryN(0));
        }
        return read instanceof Point point && !point.isEmpty()
                ? new Position(
                        Double.toString(point.getY()),
                        Double.toString(point.getX()),
                        Double.isNaN(point.getCoordinate().getZ()) ? "" : HEIGHT)
                : of(Outline.of(read));
    }

    /** Whether the cell is a single point, though it may be empty, in another system or in no known order. */
    static boolean isPoint(JsonValue cell) {
        return ANY_POINT.matcher(cell.text().strip()).matches();
    }

    /** The two numbers of a text such as {@code 52.5, 13.4}, or none. */
    static List<String> pair(String text) {
        Matcher pair = PAIR.matcher(text);
        return pair.matches() ? List.of(pair.group(1), pair.group(2)) : List.of();
    }

    /** Whether the text is meant as a position, though it may be in another system or in no known order. */
    static boolean isSpelled(String text) {
        List<String> pair = pair(text.strip());
        return pair.isEmpty()
                ? ANY_WKT.matcher(text).lookingAt()
                        || WellKnown.isSpelled(text)
                        || LETTERED.matcher(text).matches()
                        || (WKB.matcher(text).matches() && text.matches("(?:\\\\x)?(?:0101.{6}|0000000001)(?:.{8})++"))
                : pair.stream().noneMatch(number -> Double.isNaN(Coordinate.fraction(number)));
    }

    static boolean hasLatitudeFirst(String column) {
        return Columns.plain(column).matches("lat(itude)?(lon|lng).*");
    }

    private static Position ofBinary(String column, String hex, ByteBuffer bytes) {
        int type = bytes.order(bytes.get() == 0 ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN)
                .getInt();
        if ((type & WKB_HAS_SRID) != 0 && !CoordinateSystems.isWgs84(bytes.getInt())) {
            throw new IllegalArgumentException(Columns.quote(column) + Crs.FOREIGN);
        }
        int shape = (type & 0xFFFF) % 1000;
        if (shape == WKB_MULTIPOINT && bytes.getInt() == 1 && bytes.remaining() > 2 * Double.BYTES) {
            return ofBinary(column, hex, bytes);
        } else if (shape != WKB_POINT
                || bytes.remaining() < 2 * Double.BYTES
                || bytes.remaining() % Double.BYTES != 0) {
            throw notAPoint(hex);
        }
        String lon = Double.toString(bytes.getDouble());
        return new Position(Double.toString(bytes.getDouble()), lon, bytes.hasRemaining() ? HEIGHT : "");
    }

    /** A GeoJSON geometry, an object with a latitude and a longitude, or one with a position. */
    private static Position ofObject(String column, JsonValue object) {
        JsonValue type = object.get("type");
        JsonValue point = object.get("coordinates");
        JsonValue parts = object.get("geometries");
        if (parts != null && parts.children().size() == 1) {
            JsonValue only = parts.children().getFirst();
            JsonValue crs = only.get("crs");
            if (crs != null && new Crs().isForeign("crs", crs)) {
                throw new IllegalArgumentException(Columns.quote(column) + Crs.FOREIGN);
            }
            return of(column, only);
        } else if (type != null && (point != null || parts != null)) {
            while (point != null && point.children().size() == 1) {
                point = point.children().getFirst();
            }
            if (point == null
                    || !List.of("point", "multipoint").contains(type.text().toLowerCase(Locale.ROOT))
                    || point.children().stream().anyMatch(JsonValue::isArray)) {
                throw new IllegalArgumentException("the geometry is a " + Columns.quote(type.text())
                        + Outline.WHAT_ITEMS_ARE + (parts == null ? "" : Outline.KEEP_POLYGONS));
            } else if (point.children().size() < 2) {
                throw new IllegalArgumentException("the Point needs a longitude and a latitude");
            }
            return new Position(
                    point.children().get(1).text(),
                    point.children().getFirst().text(),
                    point.children().size() > 2 ? HEIGHT : "");
        }
        JsonValue points = object.get("points");
        if (points != null
                && points.children().size() == 1
                && points.children().getFirst().children().size() >= 2) {
            List<JsonValue> numbers = points.children().getFirst().children();
            return new Position(numbers.get(1).text(), numbers.getFirst().text(), numbers.size() > 2 ? HEIGHT : "");
        }
        for (String kind : JsonRecord.ARCGIS_LISTS) {
            if (object.get(kind) != null) {
                throw new IllegalArgumentException("the geometry has " + Columns.quote(kind) + Outline.WHAT_ITEMS_ARE
                        + (kind.equals("curveRings") ? "; ask the service for it with returnTrueCurves=false" : ""));
            }
        }
        JsonRecord record = new JsonRecord(object);
        if (Columns.coordinates(record.names, Map.of()) < 2) {
            throw notAPoint(object.text());
        }
        Columns columns = new Columns(record.names, Map.of(), List.of(Field.LAT, Field.LON, Field.POSITION));
        if (columns.doubt != null) {
            throw new IllegalArgumentException(columns.doubt);
        }
        JsonValue inner = columns.value(Field.POSITION, record);
        Position position =
                inner != null ? of(column + "." + columns.name(Field.POSITION), inner) : columns.position(record);
        String others = Columns.quote(
                IntStream.of(columns.rest).mapToObj(record.names::get).toList());
        return new Position(
                position.lat,
                position.lon,
                others + (others.isEmpty() || position.rest.isEmpty() ? "" : ", ") + position.rest,
                position.outline);
    }

    private static IllegalArgumentException notAPoint(String text) {
        return new IllegalArgumentException(
                text.isEmpty()
                        ? "the position is empty"
                        : "the position " + Columns.quote(text)
                                + " is not one point in degrees, such as POINT (13.4 52.5), nor a polygon"
                                + (text.matches("(?is).{0,30}(?:curve|surface).*")
                                        ? "; ogr2ogr -nlt MULTIPOLYGON straightens curves"
                                        : ""));
    }
}
