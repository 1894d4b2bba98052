package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import com.google.common.geometry.S2EdgeUtil;
import com.google.common.geometry.S2Point;
import dev.meander.testkit.KnownIssue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorridorTest {
    private static final int SEEDS = Integer.getInteger("seeds", 3000);

    /** So many further seeds have routes with laps. */
    private static final int LAPS = SEEDS / 10;

    private static final double DEGREE_METERS = Geo.MAX_DISTANCE_METERS / 180;

    /** It winds at one scale, and now and then stands still or returns to where it has been. */
    private static List<Position> route(Places places, double scale) {
        List<Position> route = new ArrayList<>(List.of(places.any()));
        for (int left = 1 + places.random.nextInt(places.random.nextInt(20) == 0 ? 300 : 8); left > 0; left--) {
            Position last = route.get(route.size() - 1);
            Position next = places.random.nextInt(5) == 0
                    ? route.get(places.random.nextInt(route.size()))
                    : places.away(last, scale * places.random.nextDouble());
            route.add(Geo.distanceMeters(last.lat(), last.lon(), next.lat(), next.lon()) > 2e7 ? last : next);
        }
        return route;
    }

    /** Goes round a few of its vertices again and again, exactly or not, and then away. */
    private static List<Position> withLaps(Places places, double scale) {
        List<Position> route = route(places, scale);
        List<Position> lap = route.subList(Math.max(0, route.size() - 2 - places.random.nextInt(4)), route.size());
        double noise = places.random.nextBoolean() ? 0 : scale * Math.pow(10, places.random.nextDouble(-9, 0));
        List<Position> all = new ArrayList<>(route);
        for (int i = 600 + places.random.nextInt(1500); i >= 0; i--) {
            Position last = all.get(all.size() - 1);
            Position next = places.away(lap.get(i % lap.size()), (i == 0 ? scale : noise) * places.random.nextDouble());
            all.add(Geo.distanceMeters(last.lat(), last.lon(), next.lat(), next.lon()) > 2e7 ? last : next);
        }
        return all;
    }

    private static Position beside(Places places, List<Position> route, double meters) {
        int edge = places.random.nextInt(route.size() - 1);
        S2Point start = Places.point(route.get(edge));
        S2Point end = Places.point(route.get(edge + 1));
        S2Point on = start.angle(end) == 0 ? start : S2EdgeUtil.interpolate(places.random.nextInt(5) / 4.0, start, end);
        return places.away(Cells.position(on), Math.min(meters, Geo.MAX_DISTANCE_METERS));
    }

    private static double metersToEdge(List<Position> route, int edge, Position to) {
        S2Point point = Places.point(to);
        S2Point nearest =
                S2EdgeUtil.getClosestPoint(point, Places.point(route.get(edge)), Places.point(route.get(edge + 1)));
        return point.angle(nearest) * Geo.EARTH_RADIUS_METERS;
    }

    @Test
    void distancesAndPlacesAlongTheRouteAreThoseOfS2() {
        for (int seed = 0; seed < SEEDS + LAPS; seed++) {
            Places places = new Places(seed);
            double scale = Math.max(0.1, places.meters());
            List<Position> route = seed < SEEDS ? route(places, scale) : withLaps(places, scale);
            double radius = Math.min(9e6, scale * places.random.nextDouble(2));
            Corridor corridor = Corridor.decode(ByteBuffer.wrap(new Corridor(route, radius).encoded()));
            Corridor.Gauge used = corridor.gauge();
            for (int i = 0; i < 10; i++) {
                Position at = beside(places, route, radius * places.random.nextDouble(2));
                double meters = IntStream.range(0, route.size() - 1)
                        .mapToDouble(edge -> metersToEdge(route, edge, at))
                        .min()
                        .orElseThrow();
                if (Math.abs(meters - radius) > 1e-4) {
                    assertThat(corridor.contains(at.lat(), at.lon()))
                            .as("seed %d", seed)
                            .isEqualTo(meters < radius);
                }
                if (corridor.contains(at.lat(), at.lon())) {
                    Corridor.Offset offset = corridor.offsetOf(at.lat(), at.lon());
                    assertThat(used.offsetOf(at.lat(), at.lon()))
                            .as("seed %d", seed)
                            .isEqualTo(offset);
                    assertThat(offset.distanceMeters()).as("seed %d", seed).isCloseTo(meters, within(1e-4));
                    // Laps may add up to millions of kilometres, and each sum is rounded.
                    double rounding = seed < SEEDS ? 0 : 1e-13 * offset.alongMeters();
                    assertThat(walk(route, offset.alongMeters()).angle(Places.point(at)) * Geo.EARTH_RADIUS_METERS)
                            .as("seed %d", seed)
                            .isCloseTo(meters, within(1e-4 + rounding));
                }
            }
        }
    }

    private static S2Point walk(List<Position> route, double meters) {
        double left = meters / Geo.EARTH_RADIUS_METERS;
        for (int edge = 0; edge < route.size() - 1; edge++) {
            S2Point start = Places.point(route.get(edge));
            S2Point end = Places.point(route.get(edge + 1));
            if (left < start.angle(end)) {
                return S2EdgeUtil.interpolate(left / start.angle(end), start, end);
            }
            left -= start.angle(end);
        }
        return Places.point(route.get(route.size() - 1));
    }

    @Test
    void everySpanAndBoxAroundAPositionInsideIsMet() {
        for (int seed = 0; seed < SEEDS + LAPS; seed++) {
            Places places = new Places(seed);
            List<Position> route = seed < SEEDS ? route(places, places.meters()) : withLaps(places, places.meters());
            double radius = places.meters();
            Corridor corridor = new Corridor(route, radius);
            for (int i = 0; i < 5; i++) {
                Position at = beside(places, route, radius * places.random.nextInt(4) / 2);
                boolean inside = corridor.contains(at.lat(), at.lon());
                double degrees = Math.pow(10, places.random.nextDouble(-9, 2));
                Corridor.Gauge box = corridor.gauge()
                        .at(
                                Math.max(-90, at.lat() - degrees * places.random.nextInt(3)),
                                Math.max(-180, at.lon() - degrees * places.random.nextInt(3)),
                                Math.min(90, at.lat() + degrees * places.random.nextInt(3)),
                                Math.min(180, at.lon() + degrees * places.random.nextInt(3)));
                assertThat(inside ? box.misses() : box.holds())
                        .as("seed %d", seed)
                        .isFalse();
                assertThat(box.relate(at.lat(), at.lon(), 0))
                        .as("seed %d", seed)
                        .isNotEqualTo(inside ? Polygon.Relation.OUTSIDE : Polygon.Relation.INSIDE);
                if (inside) {
                    Corridor.Offset offset = corridor.offsetOf(at.lat(), at.lon());
                    assertThat(box.least().alongMeters()).as("seed %d", seed).isLessThanOrEqualTo(offset.alongMeters());
                    assertThat(box.least().distanceMeters())
                            .as("seed %d", seed)
                            .isLessThanOrEqualTo(offset.distanceMeters());
                    Key key = places.key(at);
                    assertThat(corridor.covering()).as("seed %d", seed).anyMatch(span -> span.contains(key));
                    assertThat(corridor.meets(places.spanWith(key)))
                            .as("seed %d", seed)
                            .isTrue();
                }
            }
        }
    }

    @Test
    void onARouteThatRetracesItselfTheFirstPassCounts() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Places places = new Places(seed);
            List<Position> there = route(places, 1000);
            List<Position> andBack = new ArrayList<>(there);
            Collections.reverse(andBack);
            andBack.addAll(0, there);
            Position at = beside(places, there, 300);

            assertThat(new Corridor(andBack, 500).offsetOf(at.lat(), at.lon()).alongMeters())
                    .as("seed %d", seed)
                    .isEqualTo(new Corridor(there, 500)
                            .offsetOf(at.lat(), at.lon())
                            .alongMeters());
        }
    }

    @Test
    void ofThousandsOfLapsTheFirstCounts() {
        for (int seed = 0; seed < LAPS; seed++) {
            Places places = new Places(seed);
            List<Position> lap = route(places, 1000);
            List<Position> laps = IntStream.range(0, 60 * lap.size() + 1000)
                    .mapToObj(i -> lap.get(i % lap.size()))
                    .toList();
            Position at = beside(places, lap, 300);

            assertThat(new Corridor(laps, 500).offsetOf(at.lat(), at.lon()).alongMeters())
                    .as("seed %d", seed)
                    .isEqualTo(new Corridor(laps.subList(0, lap.size() + 1), 500)
                            .offsetOf(at.lat(), at.lon())
                            .alongMeters());
        }
    }

    /** In metres: how far apart the two ends of its passes are, and how far each vertex strays along and across. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "1000, 0, 0", "1000, 3, 3", "0, 500, 0"})
    void aPositionBesideThousandsOfPassesIsMeasuredAgainstFewOfThem(double apart, double along, double across) {
        Random random = new Random(1);
        List<Position> route = IntStream.range(0, Corridor.MAX_VERTICES)
                .mapToObj(i -> new Position(
                        i < 5000 ? (i - 5000) * 1e-4 : across * random.nextGaussian() / DEGREE_METERS,
                        ((i % 2 - 0.5) * apart + along * random.nextGaussian()) / DEGREE_METERS))
                .toList();
        Corridor.Gauge gauge = new Corridor(route, 50).gauge();

        for (int i = 0; i < 100; i++) {
            Corridor.Offset offset =
                    gauge.offsetOf(random.nextDouble(30) / DEGREE_METERS, random.nextDouble(-30, 30) / DEGREE_METERS);
            assertThat(offset.distanceMeters()).isLessThan(45);
        }

        assertThat(gauge.edgesMeasured() / 100).isLessThan(route.size() / 16);
    }

    @Test
    void soIsOneNearTheDepotOfThousandsOfSpokes() {
        Random random = new Random(1);
        List<Position> route = IntStream.range(0, Corridor.MAX_VERTICES)
                .mapToObj(i -> i % 2 == 0 ? new Position(0, 0) : onCircle(1000, random.nextDouble(360)))
                .toList();

        showsManyEdgesMeasured(route, 50);
    }

    @Test
    void soIsOneAtTheCentreOfARing() {
        List<Position> route = IntStream.range(0, Corridor.MAX_VERTICES)
                .mapToObj(i -> onCircle(40, 360.0 * i / Corridor.MAX_VERTICES))
                .toList();

        showsManyEdgesMeasured(route, 0.1);
    }

    private static Position onCircle(double meters, double degrees) {
        return new Position(
                meters * Degrees.sin(degrees) / DEGREE_METERS, meters * Degrees.cos(degrees) / DEGREE_METERS);
    }

    /** For positions within so many metres of where the equator meets the prime meridian. */
    private static void showsManyEdgesMeasured(List<Position> route, double meters) {
        Random random = new Random(2);
        Corridor.Gauge gauge = new Corridor(route, 50).gauge();
        for (int i = 0; i < 100; i++) {
            Position at = onCircle(random.nextDouble(meters), random.nextDouble(360));
            assertThat(gauge.offsetOf(at.lat(), at.lon()).distanceMeters()).isLessThan(45);
        }
        KnownIssue.shows(
                "edges measured",
                () -> assertThat(gauge.edgesMeasured() / 100)
                        .as("edges measured for a position")
                        .isLessThan(route.size() / 16));
    }

    @Test
    void anEdgeTakesTheShortWayOverAPoleOrTheAntimeridian() {
        Corridor polar = new Corridor(List.of(new Position(89, 10), new Position(89, -170)), 0);
        assertThat(polar.contains(90, 77)).isTrue();
        assertThat(polar.offsetOf(90, 77).alongMeters()).isCloseTo(DEGREE_METERS, within(1e-6));

        Corridor pacific = new Corridor(List.of(new Position(0, 179), new Position(0, -179)), 2000);
        assertThat(pacific.contains(0, 0)).isFalse();
        assertThat(pacific.offsetOf(0.01, -179.5).alongMeters()).isCloseTo(1.5 * DEGREE_METERS, within(1e-6));
        assertThat(pacific.offsetOf(0.01, -180).distanceMeters()).isCloseTo(0.01 * DEGREE_METERS, within(1e-6));
    }

    @Test
    void groundInsideALoopIsNotMet() {
        List<Position> ring = IntStream.rangeClosed(0, 3600)
                .mapToObj(i -> new Position(48 + Degrees.sin(i / 10.0), 11 + Degrees.cos(i / 10.0)))
                .toList();
        Corridor corridor = new Corridor(ring, 100);

        assertThat(corridor.meets(Span.of(new Key(Geo.cell(48.998, 11), 0)))).isFalse();
        assertThat(corridor.covering()).noneMatch(span -> span.contains(new Key(Geo.cell(48, 11), 0)));
    }

    @Test
    void whatIsNoRouteIsRefused() {
        Position here = new Position(10, 20);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Corridor(List.of(here), 1))
                .withMessageContaining("at least 2");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Corridor(List.of(here, new Position(-10, -160)), 1))
                .withMessageContaining("opposite sides");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Corridor(List.of(here, new Position(91, 0)), 1))
                .withMessageContaining("latitude");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Corridor(List.of(here, here), -1))
                .withMessageContaining("radius");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Corridor.decode(ByteBuffer.allocate(41)))
                .withMessageContaining("malformed");
    }
}
