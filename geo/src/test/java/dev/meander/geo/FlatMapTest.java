package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.densify.Densifier;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.geom.util.PolygonExtracter;

/** Shapes as GDAL writes them: cut at the antimeridian, and clipped to the map. */
class FlatMapTest {
    private static final GeometryFactory JTS = new GeometryFactory();
    private static final Geometry WORLD = box(-180, -90, 180, 90);

    /** Further from an outline than this, a great circle of one degree and the map's line agree. */
    private static final double CLEAR_DEGREES = 0.05;

    @Test
    void agreesWithJtsOnShapesThatTouchThePolesAndTheAntimeridian() {
        int large = 0;
        int followed = 0;
        for (int seed = 0; seed < Integer.getInteger("polygon.seeds", 400); seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Geometry shape = shape(random);
            if (shape.getArea() == 0) {
                continue;
            }
            List<List<List<Position>>> parts = parts(shape, random);
            String which = "seed " + seed;
            Polygon polygon;
            try {
                polygon = Polygon.decode(new Polygon(parts).encoded());
            } catch (IllegalArgumentException e) {
                throw new AssertionError(which + ": " + shape, e);
            }
            large += polygon.hasLargeUncutRing() ? 1 : 0;
            followed += Polygon.addedVertices(parts) > 0 ? 1 : 0;
            SpanSet covering = new SpanSet(polygon.covering());
            PositionTest walk = polygon.patchIn(-90, -180, 90, 180).walk();
            Geometry outline = shape.getBoundary();
            for (int i = 0; i < 200; i++) {
                double lat = random.nextDouble(-90, 90);
                double lon = random.nextDouble(-180, 180);
                Point point = JTS.createPoint(new Coordinate(lon, lat));
                if (outline.isWithinDistance(point, CLEAR_DEGREES / Math.cos(Math.toRadians(lat)))) {
                    continue;
                }
                boolean inside = shape.contains(point);
                assertThat(polygon.contains(lat, lon))
                        .as("%s, %s", which, point)
                        .isEqualTo(inside);
                assertThat(walk.contains(lat, lon)).as("%s, %s", which, point).isEqualTo(inside);
                assertThat(polygon.relate(lat, lon, lat, lon))
                        .isNotEqualTo(inside ? Polygon.Relation.OUTSIDE : Polygon.Relation.INSIDE);
                if (inside) {
                    assertThat(covering.contains(new Key(Geo.cell(lat, lon), 0)))
                            .as(which)
                            .isTrue();
                }
            }
        }
        assertThat(large).isGreaterThan(5);
        assertThat(followed).isGreaterThan(5);
    }

    @Test
    void anEdgeAcrossTheMapFollowsItsParallel() {
        Polygon band = of(-180, -60, 180, -60, 180, 45, -180, 45);
        double metres = Math.toDegrees(1.3 / Geo.EARTH_RADIUS_METERS);
        for (double lon = -180; lon <= 180; lon += 0.37) {
            assertThat(band.contains(45 - metres, lon)).isTrue();
            assertThat(band.contains(45 + metres, lon)).isFalse();
            assertThat(band.contains(-60 + metres, lon)).isTrue();
            assertThat(band.contains(-60 - metres, lon)).isFalse();
        }
    }

    @Test
    void anEdgeOverHalfTheMapFollowsItsParallelInARingAlongTheBorder() {
        Polygon band = of(-180, -60, 0, -60, 180, -60, 180, 60, 0, 60, -180, 60);
        Polygon tile = of(-180, 0, 0, 0, 0, 60, -180, 60);
        Polygon slit = of(180, -90, 180, 90, -180, 90, -180, 80, 0, 80, 0, 60, -180, 60, -180, -90);
        for (Polygon shape : List.of(band, tile, slit)) {
            assertThat(shape.contains(59, -90)).isTrue();
            assertThat(shape.contains(61, -90)).isFalse();
        }
        assertThat(tile.contains(30, 90)).isFalse();

        Polygon halfCap = of(-90, 60, 90, 60, 90, 90, -90, 90);
        assertThat(halfCap.contains(61, 0)).isTrue();
        assertThat(halfCap.contains(59, 0)).isFalse();
        assertThat(halfCap.contains(61, 180)).isFalse();
    }

    @Test
    void anEdgeOverHalfTheMapCrossesThePoleInAnyOtherRing() {
        Polygon triangle = of(-90, 80, 90, 80, 0, 60);
        assertThat(triangle.contains(89, 0)).isTrue();
        assertThat(triangle.contains(89, 180)).isFalse();
    }

    @Test
    void theWholeMapIsTheWholeGlobe() {
        Polygon world = of(-180, -90, 180, -90, 180, 90, -180, 90);
        SpanSet covering = new SpanSet(world.covering());
        PositionTest walk = world.patchIn(-90, -180, 90, 180).walk();
        for (int lat = -90; lat <= 90; lat += 15) {
            for (int lon = -180; lon <= 180; lon += 15) {
                assertThat(world.contains(lat, lon)).isTrue();
                assertThat(walk.contains(lat, lon)).isTrue();
                assertThat(covering.contains(new Key(Geo.cell(lat, lon), 0))).isTrue();
            }
        }
    }

    @Test
    void aRingThatJumpsTheAntimeridianIsItsSmallerSide() {
        for (Polygon across : List.of(
                of(170, 0, -170, 0, -170, 10, 170, 10),
                of(170, 5, 180, 0, -170, 5, 180, 10),
                of(170, 0, 180, 0, -180, 0, -170, 0, -170, 10, -180, 10, 180, 10, 170, 10))) {
            assertThat(across.contains(5, 179)).isTrue();
            assertThat(across.contains(5, -179)).isTrue();
            assertThat(across.contains(5, 0)).isFalse();
        }
        Polygon cap = of(-180, 70, -90, 70, 0, 70, 90, 70, 180, 70);
        assertThat(cap.contains(90, 0)).isTrue();
        assertThat(cap.contains(60, 0)).isFalse();
    }

    @Test
    void aThinShapeThatTurnsTheOtherWayOnTheGlobeStaysThin() {
        Polygon thin = of(-40, 60, 40, 60, 0, 61);
        assertThat(thin.contains(63, 0)).isTrue();
        assertThat(thin.contains(0, 0)).isFalse();
    }

    @Test
    void anEdgeThatCouldGoEitherWayIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> of(-180, -60, 100, -60, 100, 60, -180, 60))
                .withMessageContaining("from longitude -180.0 to 100.0 could go either way");
    }

    @Test
    void aVertexIsTakenForTheBorderOnlyWithinCentimetres() {
        assertThat(of(170, 0, 180.00000000000014, 0, 180.0000005, 9).contains(1, 179))
                .isTrue();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> of(170, 0, 180.00001, 0, 180, 9))
                .withMessageContaining("longitude must be");
    }

    /** Lands or seas, some over the antimeridian or a pole, and sometimes clipped to a band or a box. */
    private static Geometry shape(SplittableRandom random) {
        Geometry land = JTS.createPolygon();
        for (int left = random.nextInt(5); left > 0; left--) {
            double lon = random.nextBoolean() ? 180 : random.nextDouble(-180, 180);
            double lat = random.nextDouble(-90, 90);
            double size = random.nextDouble(5, 170);
            Geometry piece = random.nextInt(3) == 0
                    ? box(lon - size, lat - size / 2, lon + random.nextDouble(5, 170), lat + size / 2)
                    : star(random, lon, lat, size);
            for (int turn = -360; turn <= 360; turn += 360) {
                land = land.union(
                        AffineTransformation.translationInstance(turn, 0).transform(piece));
            }
        }
        Geometry shape = random.nextBoolean() ? WORLD.intersection(land) : WORLD.difference(land);
        int west = random.nextInt(3) == 0 ? random.nextInt(-179, -90) : -180;
        int east = random.nextInt(3) == 0 ? random.nextInt(90, 180) : 180;
        return random.nextBoolean()
                ? shape
                : shape.intersection(box(west, random.nextInt(-90, 0), east, random.nextInt(1, 91)));
    }

    private static Geometry star(SplittableRandom random, double lon, double lat, double size) {
        Coordinate[] ring = new Coordinate[13];
        for (int i = 0; i < 12; i++) {
            double radius = random.nextDouble(size / 3, size);
            ring[i] = new Coordinate(
                    lon + radius * Math.cos(i * Math.PI / 6), lat + radius * Math.sin(i * Math.PI / 6) / 2);
        }
        ring[12] = ring[0];
        return JTS.createPolygon(ring);
    }

    private static List<List<List<Position>>> parts(Geometry shape, SplittableRandom random) {
        List<List<List<Position>>> parts = new ArrayList<>();
        for (Object found : PolygonExtracter.getPolygons(shape)) {
            var part = (org.locationtech.jts.geom.Polygon) found;
            List<List<Position>> rings = new ArrayList<>(List.of(ring(part.getExteriorRing(), random)));
            for (int i = 0; i < part.getNumInteriorRing(); i++) {
                rings.add(ring(part.getInteriorRingN(i), random));
            }
            parts.add(rings);
        }
        return parts;
    }

    /** With a vertex every degree, except on the map's border and across the whole map. It begins anywhere, and turns either way. */
    private static List<Position> ring(LineString line, SplittableRandom random) {
        double rounding = random.nextInt(4) == 0 ? 1 + 1e-15 : 1;
        List<Position> ring = new ArrayList<>();
        for (int i = 0; i < line.getNumPoints() - 1; i++) {
            Coordinate from = line.getCoordinateN(i);
            Coordinate to = line.getCoordinateN(i + 1);
            Geometry edge = JTS.createLineString(new Coordinate[] {from, to});
            boolean asItIs = WORLD.getBoundary().covers(edge) || Math.abs(to.x - from.x) == 360;
            // Great circles from one vertex to two points of a pole would be one meridian.
            boolean nearPole = Math.abs(from.y) == 90 || Math.abs(to.y) == 90;
            Coordinate[] points = (asItIs
                            ? edge
                            : Densifier.densify(edge, nearPole ? Math.min(1, edge.getLength() / 2) : 1))
                    .getCoordinates();
            for (int k = 0; k < points.length - 1; k++) {
                ring.add(new Position(points[k].y, points[k].x * (Math.abs(points[k].x) == 180 ? rounding : 1)));
            }
        }
        Collections.rotate(ring, random.nextInt(ring.size()));
        if (random.nextBoolean()) {
            Collections.reverse(ring);
        }
        ring.add(ring.get(0));
        return ring;
    }

    private static Geometry box(double west, double south, double east, double north) {
        return JTS.toGeometry(new Envelope(west, east, south, north));
    }

    private static Polygon of(double... lonLats) {
        return new Polygon(List.of(List.of(IntStream.range(0, lonLats.length / 2)
                .mapToObj(i -> new Position(lonLats[2 * i + 1], lonLats[2 * i]))
                .toList())));
    }
}
