package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;

class TilingTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({
        "48.86, 2.35, 1e-6, 4",
        "48.86, 2.35, 1e-4, 300",
        "0, 0, 1e-3, 40",
        "90, 0, 0.01, 500",
        "-17, 180, 0.02, 2000",
        "35.264389682754654, 45, 0.3, 60",
        "46, 2, 0.08, 29000"
    })
    void aTilingAndItsPiecesAnswerAsThePolygonDoes(double lat, double lon, double radians, int vertices) {
        S2Point centre = Geo.point(lat, lon);
        List<Position> outer = star(centre, radians, vertices);
        List<Position> hole = star(centre, radians / 4, 3 + vertices / 20);
        // The second part overlaps the first, and some of its hole.
        Geometry geometry = Geometry.polygons(List.of(
                List.of(outer, hole), List.of(star(aside(centre, radians / 2, 1), radians / 2, 3 + vertices / 30))));
        Polygon polygon = geometry.toPolygon();
        Tiling whole = geometry.tiling();
        List<Position> places = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            int at = random.nextInt(outer.size() - 1);
            S2Point corner = Geo.point(outer.get(at).lat(), outer.get(at).lon());
            S2Point next = Geo.point(outer.get(at + 1).lat(), outer.get(at + 1).lon());
            places.add(outer.get(at));
            places.add(Cells.position(S2Point.normalize(S2Point.add(corner, next))));
            places.add(Cells.position(aside(corner, Math.pow(10, random.nextDouble(-11, -6)), random.nextDouble(7))));
            places.add(Cells.position(aside(centre, radians * random.nextDouble(1.3), random.nextDouble(7))));
        }

        for (Position place : places) {
            Tiling.Probe probe = new Tiling.Probe(place.lat(), place.lon());
            long reach = 1L << random.nextInt(50);
            Tiling piece = Tiling.decode(ByteBuffer.wrap(
                    whole.clip(probe.leaf - reach, probe.leaf + 1).encode()));
            boolean inside = polygon.contains(place.lat(), place.lon());
            assertThat(whole.contains(probe)).as("%s", place).isEqualTo(inside);
            assertThat(piece.contains(probe)).as("a piece at %s", place).isEqualTo(inside);
            assertThat(!inside || geometry.cover().contains(probe))
                    .as("the cover at %s", place)
                    .isTrue();
        }
        assertThat(polygon.contains(geometry.inside().lat(), geometry.inside().lon()))
                .isTrue();
    }

    @Test
    void aSmallShapeHasThePointsThatJtsFindsInIt() throws ParseException {
        for (int shape = 0; shape < 100; shape++) {
            S2Point centre = Geo.point(random.nextDouble(-60, 60), random.nextDouble(-170, 170));
            Geometry geometry =
                    Geometry.polygon(List.of(star(centre, 1e-4, 4 + random.nextInt(200)), star(centre, 2e-5, 5)));
            org.locationtech.jts.geom.Geometry flat = new WKTReader().read(geometry.toWkt());
            Tiling tiling = geometry.tiling();
            for (int i = 0; i < 200; i++) {
                Position place = Cells.position(aside(centre, random.nextDouble(1.2e-4), random.nextDouble(7)));
                Point point = flat.getFactory().createPoint(new Coordinate(place.lon(), place.lat()));
                // A great circle and a straight line part by some centimetres here.
                if (flat.getBoundary().distance(point) > 2e-6) {
                    assertThat(tiling.contains(new Tiling.Probe(place.lat(), place.lon())))
                            .isEqualTo(flat.contains(point));
                }
            }
        }
    }

    @Test
    void aShapeThatIsDrawnForAFlatMapIsReadSoAndKeepsItsVertices() {
        List<List<Position>> tropics = List.of(List.of(
                new Position(-23, -180), new Position(-23, 180), new Position(23, 180), new Position(23, -180)));
        Geometry band = Geometry.decode(Geometry.polygon(tropics).encoded());

        assertThat(band.parts()).containsExactly(tropics);
        assertThat(band.toWkt()).isEqualTo("POLYGON ((-180.0 -23.0,180.0 -23.0,180.0 23.0,-180.0 23.0,-180.0 -23.0))");
        Tiling tiling = band.tiling();
        for (int lon = -180; lon <= 180; lon += 15) {
            assertThat(tiling.contains(new Tiling.Probe(22.9, lon))).isTrue();
            assertThat(tiling.contains(new Tiling.Probe(23.1, lon))).isFalse();
        }
        assertThat(Math.abs(band.inside().lat())).isLessThan(23);
    }

    @Test
    void bytesThatAreCutShortAreNoGeometry() {
        byte[] whole = Geometry.polygon(List.of(star(Geo.point(1, 2), 1e-4, 5))).encoded();
        for (int length = 0; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatIllegalArgumentException().isThrownBy(() -> Geometry.decode(cut));
        }
    }

    /** A closed ring that wavers between 0.6 and 1 of the radius. */
    private List<Position> star(S2Point centre, double radians, int vertices) {
        double[] reach = {0.8};
        double step = Math.min(0.2, 10.0 / vertices);
        List<Position> ring = new ArrayList<>(IntStream.range(0, vertices)
                .mapToObj(i -> {
                    reach[0] = Math.max(0.6, Math.min(1, reach[0] + random.nextDouble(-step, step)));
                    return Cells.position(aside(centre, radians * reach[0], 2 * Math.PI * i / vertices));
                })
                .toList());
        ring.add(ring.get(0));
        return ring;
    }

    private static S2Point aside(S2Point from, double radians, double bearing) {
        S2Point one = S2Point.normalize(
                S2Point.crossProd(from, S2LatLng.fromDegrees(12, 77).toPoint()));
        S2Point way = S2Point.add(
                S2Point.mul(one, Math.cos(bearing)), S2Point.mul(S2Point.crossProd(from, one), Math.sin(bearing)));
        return S2Point.normalize(S2Point.add(from, S2Point.mul(way, radians)));
    }
}
