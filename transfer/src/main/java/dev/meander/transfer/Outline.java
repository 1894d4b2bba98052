package dev.meander.transfer;

import dev.meander.client.Geometries;
import dev.meander.client.MeanderException;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Polygonal;

/**
 * The rings of a polygon as a file spells them, in GeoJSON, in ArcGIS's JSON, or as well-known text or binary. They are not checked yet.
 *
 * @param hasHeights whether a vertex had more than two numbers
 */
record Outline(List<List<List<Position>>> parts, boolean multiple, boolean hasHeights) {
    static final String WHAT_ITEMS_ARE = ", and an item is a single point, a Polygon or a MultiPolygon";
    static final String KEEP_POLYGONS =
            "; to keep only the polygons of a collection, convert the file with ogr2ogr -dialect sqlite"
                    + " -sql 'SELECT id, CollectionExtract(geometry, 3) FROM LAYER'";

    private static final List<Position> WHOLE_MAP = List.of(
            new Position(-90, -180),
            new Position(-90, 180),
            new Position(90, 180),
            new Position(90, -180),
            new Position(-90, -180));

    /**
     * Null if the cell is not meant as a polygon in JSON.
     *
     * @throws IllegalArgumentException if it is, and cannot be read
     */
    static @Nullable Outline of(JsonValue cell) {
        JsonValue object = cell.isScalar() && cell.text().stripLeading().startsWith("{") ? cell.parsed() : cell;
        JsonValue ofArcGis = object.get("rings");
        if (ofArcGis != null) {
            List<List<List<Position>>> parts = ArcGisRings.parts(
                    elements(ofArcGis).stream().map(Outline::ring).toList());
            return new Outline(parts, parts.size() > 1, hasHeights(ofArcGis));
        }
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
                parts.stream().anyMatch(Outline::hasHeights));
    }

    private static boolean hasHeights(JsonValue rings) {
        return rings.children().stream()
                .anyMatch(ring -> ring.children().getFirst().children().size() > 2);
    }

    boolean hasCounterclockwisePart() {
        return parts.stream().anyMatch(part -> isCounterclockwise(part.getFirst()));
    }

    /** With the ground outside its counterclockwise parts in place of those. */
    Outline turnedOut() {
        List<List<Position>> around = new ArrayList<>(List.of(WHOLE_MAP));
        List<List<List<Position>>> turned = new ArrayList<>(List.of(around));
        for (List<List<Position>> part : parts) {
            if (isCounterclockwise(part.getFirst())) {
                around.add(part.getFirst());
                part.stream().skip(1).forEach(hole -> turned.add(List.of(hole)));
            } else {
                turned.add(part);
            }
        }
        return new Outline(turned, true, hasHeights);
    }

    /** Of a closed ring, whose edges go the short way. */
    private static boolean isCounterclockwise(List<Position> ring) {
        double area = 0;
        for (int i = 1; i < ring.size(); i++) {
            double east = Math.IEEEremainder(ring.get(i).lon() - ring.get(i - 1).lon(), 360);
            area -= east
                    * (ring.get(i).lat()
                            + ring.get(i - 1).lat()
                            - 2 * ring.getFirst().lat());
        }
        return area > 0;
    }

    Position first() {
        return parts.getFirst().getFirst().getFirst();
    }

    /** Checks the rings, which may take long. */
    Geometry build() {
        try {
            return Geometries.of(parts, multiple);
        } catch (MeanderException e) {
            boolean crosses = String.valueOf(e.getMessage()).matches(".*(?:cross|intersects|not inside).*");
            org.locationtech.jts.geom.Geometry flat = crosses ? WellKnown.of(parts, multiple) : null;
            if (flat == null || !flat.isValid()) {
                throw e;
            }
            throw new IllegalArgumentException(
                    e.getMessage()
                            + "; it is sound on a flat map, but long edges bow on the globe, so add vertices, as with ogr2ogr -segmentize 0.1",
                    e);
        }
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

    /** @throws IllegalArgumentException unless it is a polygon, or several */
    static Outline of(org.locationtech.jts.geom.Geometry read) {
        if (!(read instanceof Polygonal) && !read.isEmpty()) {
            throw new IllegalArgumentException(
                    "the geometry is a " + Columns.quote(read.getGeometryType()) + WHAT_ITEMS_ARE + KEEP_POLYGONS);
        }
        List<List<List<Position>>> parts = IntStream.range(0, read.getNumGeometries())
                .mapToObj(read::getGeometryN)
                .filter(part -> !part.isEmpty())
                .map(Polygon.class::cast)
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
