package dev.meander.geo;

import com.google.common.geometry.S1Angle;
import com.google.common.geometry.S2Cap;
import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2ContainsPointQuery;
import com.google.common.geometry.S2Iterator;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2LatLngRect;
import com.google.common.geometry.S2Point;
import com.google.common.geometry.S2Polygon;
import com.google.common.geometry.S2Region;
import com.google.common.geometry.S2RegionCoverer;
import com.google.common.geometry.S2ShapeIndex;
import com.google.common.primitives.Ints;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The union of one or more polygons with holes, whose edges are great circles. So the antimeridian and the poles are
 * nothing special. {@link FlatMap} says how a shape that was drawn for a flat map is read. Immutable.
 */
public final class Polygon implements Area {
    public static final int MAX_VERTICES = 32_000;

    /** See {@link #crowding}. The check for crossings looks at each pair of such edges. */
    private static final int MAX_CROWDING = 2000;

    /** A micrometre. Few positions lie exactly on an edge once they are rounded, so those this near count as on it. */
    static final double EDGE_RADIANS = 1e-6 / Geo.EARTH_RADIUS_METERS;

    /** More than that, and than the rounding of a bound. */
    private static final double BOUND_SLACK_DEGREES = 1e-6;

    /** A cell's bounding cap is loose, so cells are split this many times before they count as met. */
    private static final int REFINEMENTS = 4;

    /** About 6 km. */
    private static final double SMALL_RADIANS = 1e-3;

    private static final S2RegionCoverer FEW_CELLS =
            S2RegionCoverer.builder().setMaxCells(4).build();
    private static final S2RegionCoverer MANY_CELLS =
            S2RegionCoverer.builder().setMaxCells(64).build();

    /** More cut a box into so many pieces that few positions share one. */
    private static final int MOST_BORDERS = 8;

    /** How a piece of ground lies to the polygon. */
    public enum Relation {
        INSIDE,
        OUTSIDE,
        /** An edge may pass through it. */
        UNSURE
    }

    /**
     * The polygon within one box.
     *
     * @param walk as {@link #contains}, but many times quicker if each position is near the one before, since it only counts the
     *     edges between the two
     * @param borders those of all edges near the box, or null if they are many
     */
    public record Patch(PositionTest walk, @Nullable List<Border> borders) {}

    private final S2ShapeIndex index = new S2ShapeIndex();
    private final List<S2Polygon> shapes = new ArrayList<>();
    private final EdgeTree edges;
    private final byte[] encoded;
    private final int vertices;
    private final int crowding;
    private final S2LatLngRect bound;
    private final double southmost;
    private final double northmost;

    // Infinite near a pole or the antimeridian, where a place has several longitudes.
    private final double westmost;
    private final double eastmost;

    private final Position centre;

    /** If not, its parts may overlap, so that an edge has the inside on both sides. */
    private final boolean isOnePart;

    private final boolean hasLargeUncutRing;

    // A race only computes the same immutable list twice.
    private @Nullable List<Span> covering;

    /**
     * Each part is its outer ring and then its holes. A ring may turn either way, and need not repeat its first vertex.
     *
     * @throws IllegalArgumentException naming the cause, if it is invalid or too large
     */
    public Polygon(List<List<List<Position>>> given) {
        vertices = vertices(given);
        if (given.isEmpty() || vertices > MAX_VERTICES) {
            throw new IllegalArgumentException(
                    "a polygon has at least 3 and at most " + MAX_VERTICES + " vertices, not " + vertices);
        }
        List<List<List<Position>>> parts = withAddedVertices(given);
        if (parts.stream().mapToInt(rings -> rings.size() - 1).sum() > Rings.MAX_HOLES) {
            throw new IllegalArgumentException("a polygon has at most " + Rings.MAX_HOLES + " holes");
        }
        if (vertices > MAX_CROWDING && crowding(Rings.edges(parts)) > MAX_CROWDING) {
            throw new IllegalArgumentException(
                    "a polygon has at most " + MAX_CROWDING + " long edges that run close together");
        }
        List<EdgeTree> leaves = new ArrayList<>();
        S2LatLngRect all = S2LatLngRect.empty();
        S2Point sum = S2Point.ORIGIN;
        for (int i = 0; i < parts.size(); i++) {
            S2Polygon part = Rings.polygon(parts.get(i), parts.size() == 1 ? "the polygon" : "polygon " + (i + 1));
            shapes.add(part);
            index.add(part.shape());
            all = all.union(part.getRectBound());
            sum = S2Point.add(sum, part.getCentroid());
            Rings.outlines(part).forEach(outline -> leaves.addAll(EdgeTree.edgesOf(outline)));
        }
        edges = EdgeTree.of(leaves);
        bound = all;
        southmost = all.latLo().degrees() - BOUND_SLACK_DEGREES;
        northmost = all.latHi().degrees() + BOUND_SLACK_DEGREES;
        boolean plain = southmost > -89
                && northmost < 89
                && !all.lng().isInverted()
                && all.lngLo().degrees() > -179
                && all.lngHi().degrees() < 179;
        westmost = plain ? all.lngLo().degrees() - BOUND_SLACK_DEGREES : Double.NEGATIVE_INFINITY;
        eastmost = plain ? all.lngHi().degrees() + BOUND_SLACK_DEGREES : Double.POSITIVE_INFINITY;
        isOnePart = parts.size() == 1;
        hasLargeUncutRing = parts.stream().flatMap(List::stream).anyMatch(Rings::isLargeAndUncut);
        S2LatLng middle = new S2LatLng(sum);
        centre = new Position(middle.latDegrees(), middle.lngDegrees());
        encoded = encode(parts);
        // This also builds the index, so that threads which share it only read.
        crowding = crowding(index);
    }

    /** Of all rings together, with the {@link #addedVertices}, and not counting the repeat that closes a ring. */
    public static int vertices(List<List<List<Position>>> parts) {
        return Ints.saturatedCast(addedVertices(parts)
                + parts.stream()
                        .flatMap(List::stream)
                        .mapToLong(ring -> ring.size()
                                - (ring.size() > 1 && ring.get(0).equals(ring.get(ring.size() - 1)) ? 1 : 0))
                        .sum());
    }

    /** Those that make an edge across a flat map follow its line. Throws as the constructor does. */
    public static long addedVertices(List<List<List<Position>>> parts) {
        return parts.stream()
                .flatMap(List::stream)
                .mapToLong(FlatMap::addedVertices)
                .sum();
    }

    /** The same ground, with edges that are all great circles. Throws as the constructor does. */
    public static List<List<List<Position>>> withAddedVertices(List<List<List<Position>>> parts) {
        return parts.stream()
                .map(rings -> rings.stream().map(FlatMap::followed).toList())
                .toList();
    }

    /** The reverse of {@link #encoded}. Throws as the constructor does. */
    public static Polygon decode(byte[] encoded) {
        if (encoded.length > mostBytes(MAX_VERTICES)) {
            throw new IllegalArgumentException("a polygon has at most " + MAX_VERTICES + " vertices");
        }
        List<List<List<Position>>> parts = decodeParts(ByteBuffer.wrap(encoded));
        if (addedVertices(parts) > 0) {
            throw new IllegalArgumentException("an encoded polygon has no edge across the whole map");
        }
        return new Polygon(parts);
    }

    static List<List<List<Position>>> decodeParts(ByteBuffer bytes) {
        try {
            return list(
                    bytes,
                    () -> list(bytes, () -> list(bytes, () -> new Position(bytes.getDouble(), bytes.getDouble()))));
        } catch (BufferUnderflowException e) {
            throw new IllegalArgumentException("malformed polygon", e);
        }
    }

    List<S2Polygon> parts() {
        return shapes;
    }

    /** The ids of a few cells, in order, that hold all of it. A large polygon gets more, since they may hold many ranges. */
    long[] cover() {
        Region region = new Region();
        S2RegionCoverer coverer = region.getCapBound().angle().radians() < SMALL_RADIANS ? FEW_CELLS : MANY_CELLS;
        return coverer.getCovering(region).cellIds().stream()
                .mapToLong(S2CellId::id)
                .toArray();
    }

    /** The centroid if that is inside, and otherwise a position beside the longest edge of the largest part. */
    Position inside() {
        if (contains(centre.lat(), centre.lon())) {
            return centre;
        }
        S2Polygon largest = Collections.max(shapes, Comparator.comparingDouble(S2Polygon::getArea));
        S2Point start = S2Point.ORIGIN;
        S2Point end = S2Point.ORIGIN;
        for (List<S2Point> ring : Rings.outlines(largest)) {
            for (int i = 0; i < ring.size(); i++) {
                S2Point next = ring.get((i + 1) % ring.size());
                if (ring.get(i).getDistance2(next) > start.getDistance2(end)) {
                    start = ring.get(i);
                    end = next;
                }
            }
        }
        S2Point middle = S2Point.normalize(S2Point.add(start, end));
        S2Point aside = S2Point.normalize(S2Point.crossProd(middle, S2Point.sub(end, start)));
        for (double away = Math.sqrt(largest.getArea()) / 2; away > EDGE_RADIANS; away /= 2) {
            for (double side : new double[] {away, -away}) {
                S2Point point = S2Point.normalize(S2Point.add(middle, S2Point.mul(aside, side)));
                if (relate(point, away / 2) == Relation.INSIDE) {
                    return Cells.position(point);
                }
            }
        }
        return Cells.position(middle);
    }

    /** See {@link Rings#isLargeAndUncut}. */
    public boolean hasLargeUncutRing() {
        return hasLargeUncutRing;
    }

    /** The parts as given, with the added vertices, each list after its length. The array itself, not to be changed. */
    public byte[] encoded() {
        return encoded;
    }

    /** The most edges that the test of one position looks at: about ten, unless many long edges run close together. */
    public int crowding() {
        return crowding;
    }

    /** Holds all of it. */
    Circle boundingCircle() {
        S2Cap cap = new Region().getCapBound();
        S2LatLng middle = new S2LatLng(cap.axis());
        return new Circle(middle.latDegrees(), middle.lngDegrees(), cap.angle().radians() * Geo.EARTH_RADIUS_METERS);
    }

    /** The centroid, which need not be inside. */
    public Position centre() {
        return centre;
    }

    @Override
    public boolean contains(double lat, double lon) {
        return contains(Geo.point(lat, lon));
    }

    /** For a box in degrees that does not cross the antimeridian. */
    public Relation relate(double south, double west, double north, double east) {
        if (north < southmost || south > northmost || east < westmost || west > eastmost) {
            return Relation.OUTSIDE;
        }
        return relate(Geo.point((south + north) / 2, (west + east) / 2), radians(south, west, north, east));
    }

    /** For such a box, and for one thread. */
    public Patch patchIn(double south, double west, double north, double east) {
        S2Point middle = Geo.point((south + north) / 2, (west + east) / 2);
        double radians = widened(radians(south, west, north, east));
        // The way between two points may leave a circle of over a hemisphere.
        EdgeTree near = radians > 1 ? edges : edges.near(middle, radians);
        if (near == null) {
            boolean inside = encloses(middle);
            return new Patch((lat, lon) -> inside, List.of());
        }
        List<EdgeTree> few = new ArrayList<>();
        if (!near.addEdges(few, MOST_BORDERS)) {
            return new Patch(new Walk(near), null);
        }
        List<Border> borders = new ArrayList<>(few.size());
        few.forEach(edge -> borders.add(edge.borderIn(south, west, north, east)));
        return new Patch(new Walk(near), borders);
    }

    @Override
    public List<Span> covering() {
        List<Span> spans = covering;
        if (spans == null) {
            spans = Coverings.of(new Region());
            covering = spans;
        }
        return spans;
    }

    /** Following the outline takes longer than a small search does, and is needless if the circle around it lies in one range. */
    @Override
    public List<Span> quickCovering(Function<Key, @Nullable Span> rangeOf) {
        List<Span> rough = boundingCircle().covering();
        Span range = rangeOf.apply(rough.get(0).start());
        return range != null
                        && !range.end().isBefore(rough.get(rough.size() - 1).end())
                ? rough
                : covering();
    }

    @Override
    public boolean meets(Span span) {
        return Coverings.meets(covering(), span, cell -> relate(cell) != Relation.OUTSIDE, REFINEMENTS);
    }

    @Override
    public String toString() {
        return "a polygon of " + vertices + " vertices around " + centre.lat() + ", " + centre.lon();
    }

    private static int crowding(S2ShapeIndex index) {
        int most = 0;
        for (S2Iterator<S2ShapeIndex.Cell> cells = index.iterator(); !cells.done(); cells.next()) {
            int edges = 0;
            for (int i = 0; i < cells.entry().numShapes(); i++) {
                edges += cells.entry().clipped(i).numEdges();
            }
            most = Math.max(most, edges);
        }
        return most;
    }

    private boolean contains(S2Point point) {
        return encloses(point) || edges.isNear(point, EDGE_RADIANS);
    }

    /** From the middle of a box to any point of it, at most. */
    private static double radians(double south, double west, double north, double east) {
        // The straight line in degrees is no longer than at the scale of the widest parallel.
        double widest = south < 0 && north > 0 ? 1 : Degrees.cos(Math.min(Math.abs(south), Math.abs(north)));
        return Math.toRadians(Math.sqrt(Geo.square(north - south) + Geo.square(widest * (east - west))) / 2);
    }

    /** Takes in rounding, and the positions that count as on an edge. */
    static double widened(double radians) {
        return radians * (1 + 1e-9) + 2 * EDGE_RADIANS;
    }

    private boolean encloses(S2Point point) {
        return new S2ContainsPointQuery(index).contains(point);
    }

    private Relation relate(S2Cell cell) {
        S2Cap cap = cell.getCapBound();
        return relate(cap.axis(), cap.angle().radians());
    }

    /** Ground that no edge comes near is all on the side of its middle. */
    private Relation relate(S2Point middle, double radians) {
        if (edges.isNear(middle, widened(radians))) {
            return Relation.UNSURE;
        }
        return encloses(middle) ? Relation.INSIDE : Relation.OUTSIDE;
    }

    /** If all rings are closed triangles, each a part of its own. */
    private static int mostBytes(int vertices) {
        return Integer.BYTES + vertices / 3 * (2 * Integer.BYTES + 4 * 2 * Double.BYTES) + 64;
    }

    static byte[] encode(List<List<List<Position>>> parts) {
        ByteBuffer bytes = ByteBuffer.allocate(mostBytes(vertices(parts))).putInt(parts.size());
        for (List<List<Position>> part : parts) {
            bytes.putInt(part.size());
            for (List<Position> ring : part) {
                bytes.putInt(ring.size());
                ring.forEach(vertex -> bytes.putDouble(vertex.lat()).putDouble(vertex.lon()));
            }
        }
        return Arrays.copyOf(bytes.array(), bytes.position());
    }

    private static <T> List<T> list(ByteBuffer bytes, Supplier<T> element) {
        List<T> list = new ArrayList<>();
        for (int left = bytes.getInt(); left > 0; left--) {
            list.add(element.get());
        }
        return list;
    }

    private final class Walk implements PositionTest {
        private final EdgeTree near;
        private @Nullable S2Point last;
        private boolean inside;

        Walk(EdgeTree near) {
            this.near = near;
        }

        @Override
        public boolean contains(double lat, double lon) {
            S2Point point = Geo.point(lat, lon);
            int crossings = last == null ? EdgeTree.UNSURE : near.crossings(last, point, last.getDistance(point));
            boolean sure = crossings == 0 || (isOnePart && crossings < EdgeTree.UNSURE);
            inside = sure ? inside ^ (crossings % 2 == 1) : Polygon.this.contains(point);
            last = point;
            return inside;
        }
    }

    /** What S2's coverer needs. */
    private final class Region implements S2Region {
        /** It asks twice about each cell. */
        private final Map<S2CellId, Relation> relations = new HashMap<>();

        @Override
        public S2Cap getCapBound() {
            S2Cap cap = bound.getCapBound();
            return S2Cap.fromAxisAngle(cap.axis(), S1Angle.radians(cap.angle().radians() * 1.001 + 1e-9));
        }

        @Override
        public S2LatLngRect getRectBound() {
            return getCapBound().getRectBound();
        }

        @Override
        public boolean contains(S2Cell cell) {
            return relationOf(cell) == Relation.INSIDE;
        }

        @Override
        public boolean contains(S2Point point) {
            return encloses(point);
        }

        @Override
        public boolean mayIntersect(S2Cell cell) {
            return relationOf(cell) != Relation.OUTSIDE;
        }

        private Relation relationOf(S2Cell cell) {
            return relations.computeIfAbsent(cell.id(), id -> relate(cell));
        }
    }
}
