package dev.meander.transfer;

import dev.meander.client.Geometries;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;
import org.locationtech.jts.io.WKTReader;

/**
 * The rings of a polygon as a file spells them, in GeoJSON or as well-known text or binary. They are not checked yet.
 *
 * @param hasHeights whether a vertex had more than two numbers
 */
record Outline(List<List<List<Position>>> parts, boolean multiple, boolean hasHeights) {
    private static final Pattern WKT =
            Pattern.compile("(?i)(?:SRID=(\\d++);)?((?:MULTI)?POLYGON\\s*+Z?M?\\s*+(?:\\(|EMPTY))");

    /** A byte order, and then a type that is 3 or 6 plus any thousands, with the flags of PostGIS. */
    private static final Pattern WKB = Pattern.compile(
            "(?i)(?:\\\\x)?(01(?:0[36]00|E[BE]03|D[36]07|B[BE]0B)00.0|00.000(?:000[36]|03E[BE]|07D[36]|0BB[BE]))\\p{XDigit}{8}");

    private static final int WGS84 = 4326;

    /** Whether the text begins as a polygon's does. */
    static boolean isSpelled(String text) {
        return WKT.matcher(text).lookingAt() || WKB.matcher(text).lookingAt();
    }

    /**
     * Null if the cell is not meant as a polygon.
     *
     * @throws IllegalArgumentException if it is, and cannot be read
     */
    static @Nullable Outline of(String column, JsonValue cell) {
        if (cell.isScalar() && isSpelled(cell.text().strip())) {
            return ofText(column, cell.text().strip());
        }
        JsonValue object = cell.isScalar() && cell.text().contains("olygon") ? cell.parsed() : cell;
        JsonValue type = object.get("type");
        JsonValue rings = object.get("coordinates");
        String kind = type == null ? "" : type.text().toLowerCase(Locale.ROOT);
        if (rings == null || !(kind.equals("polygon") || kind.equals("multipolygon"))) {
            return null;
        }
        List<JsonValue> parts = kind.equals("polygon") ? List.of(rings) : elements(rings);
        return new Outline(
                parts.stream()
                        .map(part -> elements(part).stream().map(Outline::ring).toList())
                        .toList(),
                kind.equals("multipolygon"),
                parts.stream()
                        .flatMap(part -> part.children().stream())
                        .anyMatch(ring -> ring.children().getFirst().children().size() > 2));
    }

    Position first() {
        return parts.getFirst().getFirst().getFirst();
    }

    /** Checks the rings, which may take long. */
    Geometry build() {
        return Geometries.of(parts, multiple);
    }

    private static List<JsonValue> elements(JsonValue list) {
        if (!list.isArray() || list.children().isEmpty()) {
            throw new IllegalArgumentException(
                    list.isArray()
                            ? "the polygon is empty"
                            : "a Polygon's coordinates are a list of rings, each a list of [longitude, latitude]");
        }
        return list.children();
    }

    private static List<Position> ring(JsonValue positions) {
        List<Position> ring = elements(positions).stream().map(Outline::vertex).toList();
        if (ring.size() < 4 || !ring.getFirst().equals(ring.getLast())) {
            throw new IllegalArgumentException(
                    "a ring has at least 4 positions, and its last is the same as its first");
        }
        return ring;
    }

    private static Position vertex(JsonValue pair) {
        List<JsonValue> numbers = elements(pair);
        if (numbers.size() < 2 || !numbers.getFirst().unwrapped().isScalar()) {
            throw new IllegalArgumentException("a polygon's vertex is [longitude, latitude]");
        }
        return new Position(
                Coordinate.parse(Field.LAT, numbers.get(1).text()),
                Coordinate.parse(Field.LON, numbers.getFirst().text()));
    }

    private static Outline ofText(String column, String text) {
        Matcher words = WKT.matcher(text);
        org.locationtech.jts.geom.Geometry read;
        try {
            read = words.lookingAt()
                    ? new WKTReader().read(text.substring(words.start(2)))
                    : new WKBReader().read(WKBReader.hexToBytes(text.substring(text.startsWith("\\") ? 2 : 0)));
        } catch (ParseException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the polygon " + Columns.quote(text) + " cannot be read: "
                            + Columns.quote(String.valueOf(e.getMessage()), 100)
                            + (text.length() == 32_767 || text.length() == 254
                                    ? "; a spreadsheet has cut it short"
                                    : ""),
                    e);
        }
        boolean foreign = words.lookingAt()
                ? words.group(1) != null && !words.group(1).equals(Integer.toString(WGS84))
                : read.getSRID() != 0 && read.getSRID() != WGS84;
        if (foreign) {
            throw new IllegalArgumentException(Columns.quote(column) + Crs.FOREIGN);
        } else if (words.lookingAt() && !text.endsWith(")") && !read.isEmpty()) {
            throw new IllegalArgumentException("the polygon " + Columns.quote(text) + " has more text after its end");
        }
        List<List<List<Position>>> parts = IntStream.range(0, read.getNumGeometries())
                .mapToObj(i -> (Polygon) read.getGeometryN(i))
                .filter(part -> !part.isEmpty())
                .map(part -> IntStream.rangeClosed(0, part.getNumInteriorRing())
                        .mapToObj(i -> ring(i == 0 ? part.getExteriorRing() : part.getInteriorRingN(i - 1)))
                        .toList())
                .toList();
        if (parts.isEmpty()) {
            throw new IllegalArgumentException("the polygon is empty");
        }
        return new Outline(
                parts,
                read instanceof MultiPolygon,
                !Double.isNaN(read.getCoordinate().getZ()));
    }

    private static List<Position> ring(LineString ring) {
        return Arrays.stream(ring.getCoordinates())
                .map(vertex -> new Position(vertex.y, vertex.x))
                .toList();
    }
}
