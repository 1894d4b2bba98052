package dev.meander.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.CharStreams;
import dev.meander.geo.CoordinateSystems;
import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import dev.meander.geo.Winding;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.io.InputStreamInStream;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;
import org.locationtech.jts.io.WKTReader;

/** Reads a polygon or a collection from well-known text, or from well-known binary in hexadecimal. JTS alone stops at the first geometry's end. */
final class WellKnown {
    private static final Pattern WKT = Pattern.compile(
            "(?i)(?:SRID=(\\d++);)?((?:(?:MULTI)?POLYGON|GEOMETRYCOLLECTION)\\s*+Z?M?\\s*+(?:\\(|EMPTY))");

    /** A byte order, and then a type that is 3, 6 or 7 plus any thousands, with the flags of PostGIS. */
    private static final Pattern WKB = Pattern.compile(
            "(?i)(?:\\\\x)?(01(?:0[367]00|E[BEF]03|D[367]07|B[BEF]0B)00.0|00.000(?:000[367]|03E[BEF]|07D[367]|0BB[BEF]))\\p{XDigit}{8}");

    private static final GeometryFactory GEOMETRIES = new GeometryFactory();

    private WellKnown() {}

    /** Whether the text begins as one of those does. */
    static boolean isSpelled(String text) {
        return WKT.matcher(text).lookingAt() || WKB.matcher(text).lookingAt();
    }

    /** @throws IllegalArgumentException unless all of the text is one geometry in WGS 84 */
    static Geometry read(String column, String text) {
        Matcher words = WKT.matcher(text);
        Geometry read;
        String srid;
        boolean hasMore;
        try {
            if (words.lookingAt()) {
                StringReader rest = new StringReader(text.substring(words.start(2)));
                read = new WKTReader().read(rest);
                srid = words.group(1);
                hasMore = !CharStreams.toString(rest).isBlank();
            } else {
                byte[] bytes = HexFormat.of().parseHex(text, text.startsWith("\\") ? 2 : 0, text.length());
                // Only from an array does JTS check its counts, and only a stream tells where it has stopped.
                read = new WKBReader().read(bytes);
                ByteArrayInputStream rest = new ByteArrayInputStream(bytes);
                new WKBReader().read(new InputStreamInStream(rest));
                srid = read.getSRID() == 0 ? null : Integer.toString(read.getSRID());
                hasMore = rest.available() > 0;
            }
        } catch (ParseException | IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the polygon " + Columns.quote(text) + " cannot be read: "
                            + Columns.quote(String.valueOf(e.getMessage()), 100)
                            + (text.length() == 32_767 || text.length() == 254
                                    ? "; a spreadsheet has cut it short"
                                    : ""),
                    e);
        }
        if (srid != null && !CoordinateSystems.isWgs84(srid)) {
            throw new IllegalArgumentException(Columns.quote(column) + Crs.FOREIGN);
        } else if (hasMore) {
            throw new IllegalArgumentException("the polygon " + Columns.quote(text) + " has more text after its end");
        }
        return read;
    }

    /** The reverse, with all the vertices that make the edges great circles. Null if these are no rings, which servers of 0.7.0 did not refuse. */
    static @Nullable Geometry of(List<List<List<Position>>> parts, boolean multiple) {
        return of(parts, multiple, false);
    }

    /** As {@link #of}, with the inside on the left of every ring. */
    static @Nullable Geometry oriented(List<List<List<Position>>> parts, boolean multiple) {
        return of(parts, multiple, true);
    }

    private static @Nullable Geometry of(List<List<List<Position>>> parts, boolean multiple, boolean oriented) {
        try {
            checkArgument(Polygon.vertices(parts) <= Polygon.MAX_VERTICES, "too many vertices");
            org.locationtech.jts.geom.Polygon[] polygons = Polygon.withAddedVertices(parts).stream()
                    .map(rings -> polygon(rings, oriented))
                    .toArray(org.locationtech.jts.geom.Polygon[]::new);
            return multiple ? GEOMETRIES.createMultiPolygon(polygons) : polygons[0];
        } catch (IllegalArgumentException noRings) {
            return null;
        }
    }

    private static org.locationtech.jts.geom.Polygon polygon(List<List<Position>> given, boolean oriented) {
        checkArgument(!given.isEmpty(), "a polygon has a ring");
        LinearRing[] rings = new LinearRing[given.size()];
        for (int i = 0; i < rings.length; i++) {
            LinearRing ring = ring(given.get(i));
            rings[i] = oriented && !hasInsideOnLeft(given, i) ? ring.reverse() : ring;
        }
        return GEOMETRIES.createPolygon(rings[0], Arrays.copyOfRange(rings, 1, rings.length));
    }

    /** Whether the polygon is on the left of all of its rings. */
    static boolean isOriented(List<List<List<Position>>> parts) {
        return parts.stream()
                .allMatch(rings -> IntStream.range(0, rings.size()).allMatch(i -> hasInsideOnLeft(rings, i)));
    }

    private static boolean hasInsideOnLeft(List<List<Position>> rings, int ring) {
        return Winding.isCounterclockwise(rings.get(ring)) == (ring == 0);
    }

    private static LinearRing ring(List<Position> vertices) {
        CoordinateList ring = new CoordinateList();
        vertices.forEach(vertex -> ring.add(new Coordinate(vertex.lon(), vertex.lat()), true));
        ring.closeRing();
        checkArgument(ring.size() >= 4, "a ring has at least 4 positions");
        return GEOMETRIES.createLinearRing(ring.toCoordinateArray());
    }
}
