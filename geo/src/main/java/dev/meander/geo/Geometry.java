package dev.meander.geo;

import com.google.common.geometry.S2CellId;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outline of a stored shape: its rings as they were given, which are read as a {@link Polygon}'s are. Immutable.
 *
 * <p>Its bytes are a storage format: a kind (1 byte), the number of cells in its <em>cover</em> (1), their S2 ids (8 each), and the
 * rings, each list after its length. The cover is stored, and not computed again, since it says where the shape's
 * pieces are for as long as the shape lives.
 */
public final class Geometry {
    public static final int MAX_BYTES = 800_000;

    private static final byte POLYGON = 1;
    private static final byte MULTI_POLYGON = 2;
    private static final int COVER_AT = 2;

    private final byte[] encoded;

    // A race only computes the same position twice.
    private @Nullable Position inside;

    private Geometry(byte[] encoded) {
        this.encoded = encoded;
    }

    /**
     * The outer ring, and then the holes.
     *
     * @throws IllegalArgumentException naming the cause, if it is invalid or too large
     */
    public static Geometry polygon(List<List<Position>> rings) {
        return of(POLYGON, List.of(rings));
    }

    /** The union of these, each as in {@link #polygon}. */
    public static Geometry polygons(List<List<List<Position>>> parts) {
        return of(MULTI_POLYGON, parts);
    }

    private static Geometry of(byte kind, List<List<List<Position>>> parts) {
        Polygon polygon = new Polygon(parts);
        long[] cover = polygon.cover();
        byte[] rings = Polygon.encode(parts);
        ByteBuffer bytes = ByteBuffer.allocate(COVER_AT + Long.BYTES * cover.length + rings.length);
        bytes.put(kind).put((byte) cover.length);
        Arrays.stream(cover).forEach(bytes::putLong);
        Geometry geometry = new Geometry(bytes.put(rings).array());
        geometry.inside = polygon.inside();
        return geometry;
    }

    /**
     * The reverse of {@link #encoded}, which keeps the array. It checks the layout, but not whether the rings make a polygon.
     *
     * @throws IllegalArgumentException if they are not a geometry's bytes
     */
    public static Geometry decode(byte[] encoded) {
        Geometry geometry = new Geometry(encoded);
        if (encoded.length > MAX_BYTES || !geometry.isWellFormed()) {
            throw new IllegalArgumentException("malformed geometry");
        }
        return geometry;
    }

    /** The array itself, not to be changed. */
    public byte[] encoded() {
        return encoded;
    }

    /** Whether it was given as a list of polygons, even of one. */
    public boolean isMultiPolygon() {
        return encoded[0] == MULTI_POLYGON;
    }

    /** Each is its outer ring and then its holes, as they were given. A new copy. */
    public List<List<List<Position>>> parts() {
        return Polygon.decodeParts(rings());
    }

    /** As a GeoJSON Polygon or MultiPolygon. */
    public String toGeoJson() {
        String type = isMultiPolygon() ? "MultiPolygon" : "Polygon";
        return "{\"type\":\"" + type + "\",\"coordinates\":"
                + nested("[", "]", at -> "[" + at.lon() + "," + at.lat() + "]") + "}";
    }

    /** As well-known text. */
    public String toWkt() {
        return (isMultiPolygon() ? "MULTIPOLYGON " : "POLYGON ") + nested("(", ")", at -> at.lon() + " " + at.lat());
    }

    /** Each ring ends in its first vertex. */
    private String nested(String open, String close, Function<Position, String> vertex) {
        Collector<CharSequence, ?, String> list = Collectors.joining(",", open, close);
        Stream<String> polygons = parts().stream()
                .map(rings -> rings.stream()
                        .map(ring -> Stream.concat(ring.stream(), ring.stream().limit(isClosed(ring) ? 0 : 1))
                                .map(vertex)
                                .collect(list))
                        .collect(list));
        return isMultiPolygon() ? polygons.collect(list) : polygons.collect(Collectors.joining());
    }

    private static boolean isClosed(List<Position> ring) {
        return ring.isEmpty() || ring.get(0).equals(ring.get(ring.size() - 1));
    }

    /** Builds it anew, which takes about 10 ms for each thousand vertices. */
    public Polygon toPolygon() {
        return new Polygon(parts());
    }

    /** A position inside: the centroid, if that is. */
    public Position inside() {
        Position known = inside;
        if (known == null) {
            known = toPolygon().inside();
            inside = known;
        }
        return known;
    }

    /** A tiling without edges, which holds every position of the shape and every cell of its {@link #tiling}. */
    public Tiling cover() {
        return Tiling.filling(coverCells());
    }

    /** Throws as {@link #polygon} does. */
    public Tiling tiling() {
        return Tiler.tile(toPolygon().parts(), coverCells());
    }

    /** As {@link #tiling}, for bytes from outside. Also throws if the cover is not of these rings, as far as their vertices and one point inside show. */
    public Tiling checkedTiling() {
        Polygon polygon = toPolygon();
        Tiling cover = cover();
        Stream<Position> vertices = polygon.parts().stream()
                .flatMap(part -> Rings.outlines(part).stream())
                .flatMap(List::stream)
                .map(Cells::position);
        if (!Stream.concat(Stream.of(polygon.inside()), vertices)
                .map(at -> Geo.cell(at.lat(), at.lon()))
                .allMatch(leaf -> cover.firstLeaf(leaf) == leaf)) {
            throw new IllegalArgumentException("the geometry's cover does not hold its rings");
        }
        return Tiler.tile(polygon.parts(), coverCells());
    }

    private long[] coverCells() {
        long[] cells = new long[encoded[1]];
        ByteBuffer.wrap(encoded).position(COVER_AT).asLongBuffer().get(cells);
        return cells;
    }

    private ByteBuffer rings() {
        return ByteBuffer.wrap(encoded).position(COVER_AT + Long.BYTES * encoded[1]);
    }

    private boolean isWellFormed() {
        if (encoded.length <= COVER_AT
                || (encoded[0] != POLYGON && encoded[0] != MULTI_POLYGON)
                || encoded[1] < 1
                || encoded.length < COVER_AT + Long.BYTES * encoded[1]) {
            return false;
        }
        long end = 0;
        for (long id : coverCells()) {
            S2CellId cell = new S2CellId(id);
            if (!cell.isValid() || Cells.firstLeaf(cell) < end) {
                return false;
            }
            end = Cells.firstLeaf(cell) + cell.lowestOnBit();
        }
        ByteBuffer bytes = rings();
        try {
            int parts = bytes.getInt();
            boolean sound = isMultiPolygon() ? parts > 0 : parts == 1;
            for (; parts > 0; parts--) {
                for (int rings = bytes.getInt(); rings > 0; rings--) {
                    for (long numbers = 2L * bytes.getInt(); numbers > 0; numbers--) {
                        sound &= Double.isFinite(bytes.getDouble());
                    }
                }
            }
            return sound && !bytes.hasRemaining();
        } catch (BufferUnderflowException cutShort) {
            return false;
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Geometry geometry
                && encoded[0] == geometry.encoded[0]
                && rings().equals(geometry.rings());
    }

    @Override
    public int hashCode() {
        return rings().hashCode();
    }

    @Override
    public String toString() {
        return "a geometry of " + encoded.length + " bytes";
    }
}
