package dev.meander.geo;

import static dev.meander.geo.Geo.EARTH_RADIUS_METERS;
import static dev.meander.geo.Geo.square;

import com.google.common.geometry.S2Cap;
import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2Point;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All positions within a distance of a route, whose edges are great circles. The route may cross or retrace itself. Immutable. */
public final class Corridor implements Area {
    public static final int MAX_VERTICES = Polygon.MAX_VERTICES;

    private static final int VERTEX_BYTES = 2 * Double.BYTES;

    /** The covering is that of up to so many circles along the route. */
    private static final int MOST_CIRCLES = 16;

    /** A cell's bounding cap is loose, so cells are split this many times before they count as met. */
    private static final int REFINEMENTS = 4;

    /** More than the rounding of any length or distance, which is worst at half a great circle. */
    private static final double SLACK_METERS = 1;

    /**
     * Where a position lies to the route.
     *
     * @param alongMeters from the route's start to its point that is nearest. Of passes that are equally near, the first counts.
     */
    public record Offset(double distanceMeters, double alongMeters) {}

    private final Polyline line;
    private final double radiusMeters;

    /** The radius as a chord. Few positions lie exactly on the rim or the route once they are rounded, so it has a micrometre more. */
    private final double reach;

    private final Position start;
    private final byte[] encoded;

    // A race only computes the same immutable list twice.
    private @Nullable List<Span> covering;

    /** @throws IllegalArgumentException naming the cause, if it is invalid or too large */
    public Corridor(List<Position> route, double radiusMeters) {
        Geo.checkRadius(radiusMeters);
        if (route.size() < 2 || route.size() > MAX_VERTICES) {
            throw new IllegalArgumentException(
                    "a route has at least 2 and at most " + MAX_VERTICES + " vertices, not " + route.size());
        }
        ByteBuffer bytes =
                ByteBuffer.allocate(Double.BYTES + VERTEX_BYTES * route.size()).putDouble(radiusMeters);
        for (Position vertex : route) {
            Geo.checkPosition(vertex.lat(), vertex.lon());
            bytes.putDouble(vertex.lat()).putDouble(vertex.lon());
        }
        this.line = new Polyline(route);
        this.radiusMeters = radiusMeters;
        this.reach = 2 * Degrees.sin(90 * Math.min(1, radiusMeters / Geo.MAX_DISTANCE_METERS)) + Polygon.EDGE_RADIANS;
        this.start = route.get(0);
        this.encoded = bytes.array();
    }

    /** The reverse of {@link #encoded}. Throws as the constructor does. */
    public static Corridor decode(ByteBuffer encoded) {
        int vertices = encoded.remaining() / VERTEX_BYTES;
        if (encoded.remaining() % VERTEX_BYTES != Double.BYTES || vertices > MAX_VERTICES) {
            throw new IllegalArgumentException("malformed route");
        }
        double radiusMeters = encoded.getDouble();
        List<Position> route = new ArrayList<>(vertices);
        while (encoded.hasRemaining()) {
            route.add(new Position(encoded.getDouble(), encoded.getDouble()));
        }
        return new Corridor(route, radiusMeters);
    }

    /** The radius and then the vertices. The array itself, not to be changed. */
    public byte[] encoded() {
        return encoded;
    }

    public int edges() {
        return encoded.length / VERTEX_BYTES - 1;
    }

    public Position start() {
        return start;
    }

    @Override
    public boolean contains(double lat, double lon) {
        return line.walk().firstWithin(Geo.point(lat, lon), reach) >= 0;
    }

    /** For a position that it contains. */
    public Offset offsetOf(double lat, double lon) {
        return gauge().offsetOf(lat, lon);
    }

    /** For one thread. */
    public Gauge gauge() {
        return new Gauge();
    }

    @Override
    public List<Span> covering() {
        List<Span> spans = covering;
        if (spans == null) {
            int circles = (int) Math.min(MOST_CIRCLES, 1 + line.meters() / (8 * radiusMeters + 1));
            double step = line.meters() / circles;
            SpanSet all = new SpanSet();
            for (int i = 0; i < circles; i++) {
                // However the route winds, no point of it is farther from another than it is along the route.
                double meters = Math.min(Geo.MAX_DISTANCE_METERS, radiusMeters + step / 2 + SLACK_METERS);
                Coverings.ofCap(line.pointAt((i + 0.5) * step), meters / EARTH_RADIUS_METERS + 1e-9)
                        .forEach(all::add);
            }
            spans = all.spans();
            covering = spans;
        }
        return spans;
    }

    @Override
    public boolean meets(Span span) {
        return Coverings.meets(covering(), span, this::mayMeet, REFINEMENTS);
    }

    private boolean mayMeet(S2Cell cell) {
        S2Cap cap = cell.getCapBound();
        return line.walk()
                        .firstWithin(
                                cap.axis(), reach + Polygon.widened(cap.angle().radians()))
                >= 0;
    }

    @Override
    public String toString() {
        return radiusMeters + " m along a route of " + encoded.length / VERTEX_BYTES + " vertices from " + start.lat()
                + ", " + start.lon();
    }

    private static double meters(double chord) {
        return Geo.arcMeters(square(chord) / 4);
    }

    /** Says how one box at a time, and the positions in it, lie to the corridor. */
    public final class Gauge {
        private final Polyline.Walk walk = line.walk();
        private double lat;
        private double lon;
        private double sinLat;
        private double cosLat;
        private double sinLon;
        private double cosLon;
        private S2Point middle = S2Point.ORIGIN;

        /** From the middle to any point of the box, at most. */
        private double radius;

        /** By how much a position of the box may differ from what the slopes at its middle give. */
        private double bend;

        private Gauge() {}

        /** For a box in degrees that does not cross the antimeridian. */
        public Gauge at(double south, double west, double north, double east) {
            lat = (south + north) / 2;
            lon = (west + east) / 2;
            sinLat = Degrees.sin(lat);
            cosLat = Degrees.cos(lat);
            sinLon = Degrees.sin(lon);
            cosLon = Degrees.cos(lon);
            middle = new S2Point(cosLat * cosLon, cosLat * sinLon, sinLat);
            double height = Math.toRadians(north - south) / 2;
            double width = Math.toRadians(east - west) / 2;
            // The straight line in degrees is no longer than at the scale of the widest parallel.
            radius = Polygon.widened(Math.sqrt(square(height) + square(Math.min(1, cosLat + height) * width)));
            // No second derivative of a point of the unit sphere by its angles is longer than 1.
            bend = square(height + width) / 2;
            return this;
        }

        /** True only if nothing of the box is in the corridor. */
        public boolean misses() {
            return !walk.isWithin(middle, reach + radius);
        }

        /** True only if all of it is. */
        public boolean holds() {
            return reach > radius && walk.isWithin(middle, reach - radius);
        }

        /** No position of the box that is in the corridor has a lesser distance or is less far along. */
        public Offset least() {
            double chord = walk.nearest(middle, reach + radius);
            int edge = walk.firstWithin(middle, Math.min(reach, chord + radius) + radius);
            return new Offset(
                    Math.min(radiusMeters, Math.max(0, chord - radius) * EARTH_RADIUS_METERS),
                    line.leastMetersTo(Math.max(0, edge), middle, radius));
        }

        /** For a position of the box that is known only to within so many degrees, summed over both axes. It takes no sines. */
        public Polygon.Relation relate(double atLat, double atLon, double doubtDegrees) {
            double north = Math.toRadians(atLat - lat);
            double east = Math.toRadians(atLon - lon) * cosLat;
            double outward = cosLat - north * sinLat;
            S2Point point = new S2Point(
                    outward * cosLon - east * sinLon, outward * sinLon + east * cosLon, sinLat + north * cosLat);
            double doubt = Polygon.widened(bend + 2 * Math.toRadians(doubtDegrees));
            if (!walk.isWithin(point, reach + doubt)) {
                return Polygon.Relation.OUTSIDE;
            }
            return reach > doubt && walk.isWithin(point, reach - doubt)
                    ? Polygon.Relation.INSIDE
                    : Polygon.Relation.UNSURE;
        }

        /** Exactly as {@link Corridor#contains}. */
        public boolean contains(double atLat, double atLon) {
            return walk.firstWithin(Geo.point(atLat, atLon), reach) >= 0;
        }

        /** Exactly as {@link Corridor#offsetOf}, and quicker if the position before was near. It needs no box. */
        public Offset offsetOf(double atLat, double atLon) {
            S2Point point = Geo.point(atLat, atLon);
            double chord = walk.nearest(point, reach);
            return new Offset(Math.min(radiusMeters, meters(chord)), line.metersTo(walk.nearestEdge(point), point));
        }

        /** The edges that it has measured so far, of about 10 ns each. */
        public long edgesMeasured() {
            return walk.edgesMeasured();
        }
    }
}
