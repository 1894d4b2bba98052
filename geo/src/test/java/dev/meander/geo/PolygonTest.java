package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PolygonTest {
    private static final List<Position> SQUARE = ring(0, 0, 0, 10, 10, 10, 10, 0);

    /** Great circles are straight on a plane that touches the globe, so counting crossings there is a second opinion. */
    @Test
    void agreesWithAFlatCountOfCrossingsAnywhereOnTheGlobe() {
        SplittableRandom random = new SplittableRandom(1);
        double[][] centres = {{90, 0}, {-90, 0}, {0, 180}, {-17, 179.99}, {35.264389682754654, 45}, {51.5, 0}};
        for (int round = 0; round < 300; round++) {
            double[] centre = centres[round % centres.length];
            double size = Math.pow(10, random.nextDouble(-6, 0.3));
            List<double[]> shell = star(random, size / 2, size, random.nextInt(8, 200));
            List<double[]> hole = star(random, size / 20, size / 5, 8);
            List<Position> outer = new ArrayList<>(lift(centre, shell));
            if (random.nextBoolean()) {
                Collections.reverse(outer);
            }
            Polygon polygon = Polygon.decode(of(outer, lift(centre, hole)).encoded());
            SpanSet covering = new SpanSet(polygon.covering());
            for (int i = 0; i < 100; i++) {
                double[] flat = {random.nextDouble(-size, size), random.nextDouble(-size, size)};
                Position at = lift(centre, List.of(flat)).get(0);
                boolean inside = isOdd(shell, flat) && !isOdd(hole, flat);
                assertThat(polygon.contains(at.lat(), at.lon())).isEqualTo(inside);
                Key key = new Key(Geo.cell(at.lat(), at.lon()), 0);
                if (inside) {
                    assertThat(covering.contains(key)).isTrue();
                    assertThat(polygon.meets(new Span(key, new Key(key.cell(), 1))))
                            .isTrue();
                }
                double reach = Math.toDegrees(size) * random.nextDouble(0.1);
                assertThat(polygon.relate(
                                at.lat(), at.lon(), Math.min(90, at.lat() + reach), Math.min(180, at.lon() + reach)))
                        .isNotEqualTo(inside ? Polygon.Relation.OUTSIDE : Polygon.Relation.INSIDE);
            }
        }
    }

    /** On a lattice, many positions lie on edges, and many ways pass through vertices. */
    @Test
    void aWalkAgreesWithTheTestOfEachPosition() {
        SplittableRandom random = new SplittableRandom(2);
        for (int round = 0; round < 3000; round++) {
            double u = round % 2 == 0 ? 10 : Math.pow(10, random.nextDouble(-9, 1));
            List<Position> notched = ring(0, 0, 0, 6 * u, 6 * u, 6 * u, 2 * u, 3 * u, 6 * u, 0);
            Polygon polygon = switch (round % 5) {
                case 0 -> of(notched, ring(u, u, u, 2 * u, 2 * u, u));
                case 1 -> new Polygon(List.of(List.of(notched), List.of(ring(-u, u, -u, 7 * u, 4 * u, 2 * u))));
                case 2 -> of(ring(0, -8.9 * u, 0, 8.9 * u, 3 * u, 0));
                default -> of(lift(new double[] {u, u}, star(random, u / 50, u / 10, random.nextInt(3, 99))));
            };
            int south = random.nextInt(-9, 5);
            int west = random.nextInt(-18, 5);
            int north = random.nextInt(south, 10);
            int east = random.nextInt(west, 19);
            PositionTest walk =
                    polygon.patchIn(south * u, west * u, north * u, east * u).walk();
            for (int i = 0; i < 200; i++) {
                int parts = random.nextBoolean() ? 1 : 1024;
                double lat = u * random.nextInt(south * parts, north * parts + 1) / parts;
                double lon = u * random.nextInt(west * parts, east * parts + 1) / parts;
                assertThat(walk.contains(lat, lon)).as("round %d", round).isEqualTo(polygon.contains(lat, lon));
            }
        }
    }

    @Test
    void edgesAndVerticesAreInsideAndCovered() {
        Polygon polygon = of(ring(0, 35, 0, 45, 10, 45, 10, 35), ring(2, 37, 2, 39, 4, 39, 4, 37));
        SpanSet covering = new SpanSet(polygon.covering());
        for (Position at : ring(0, 35, 10, 45, 0, 41.3, 3.3, 45, 7.7, 35, 3, 37, 2, 39)) {
            assertThat(polygon.contains(at.lat(), at.lon())).as("%s", at).isTrue();
            assertThat(covering.contains(new Key(Geo.cell(at.lat(), at.lon()), 0)))
                    .isTrue();
        }
        for (Position at : ring(-1e-9, 41.3, 3.3, 45 + 1e-9, 3, 37 + 1e-9, 0, 45.001, 0, -140)) {
            assertThat(polygon.contains(at.lat(), at.lon())).as("%s", at).isFalse();
        }
    }

    @Test
    void takesShapesThatWereCutForAFlatMap() {
        Polygon cap = of(ring(-80, -180, -80, -90, -80, 0, -80, 90, -80, 180, -90, 180, -90, -180, -80, -180));
        assertThat(cap.contains(-90, 0)).isTrue();
        assertThat(cap.contains(-85, 180)).isTrue();
        assertThat(cap.contains(-79, 0)).isFalse();
        Polygon halves = new Polygon(List.of(
                List.of(ring(0, 170, 0, 180, 10, 180, 10, 170)), List.of(ring(0, -180, 0, -170, 10, -170, 10, -180))));
        for (double lon : new double[] {175, 180, -180, -175}) {
            assertThat(halves.contains(5, lon)).isTrue();
        }
        assertThat(halves.contains(5, 0)).isFalse();
    }

    @Test
    void takesABandRoundTheGlobe() {
        for (double[] lats : new double[][] {{-23, 23}, {-70, 70}, {50, 60}}) {
            List<Position> band = new ArrayList<>(parallel(lats[0], -180, 180));
            band.add(new Position(lats[0] + 1, 180));
            band.addAll(parallel(lats[1], 180, -180));
            double middle = (lats[0] + lats[1]) / 2;
            for (int start = 0; start < band.size(); start += 5) {
                Collections.rotate(band, 5);
                Collections.reverse(band);
                Polygon polygon = of(band, ring(middle - 1, 10, middle - 1, 12, middle + 1, 11));
                SpanSet covering = new SpanSet(polygon.covering());
                for (double lon : new double[] {-180, -90, 0, 133, 180}) {
                    assertThat(polygon.contains(middle, lon)).isTrue();
                    assertThat(covering.contains(new Key(Geo.cell(middle, lon), 0)))
                            .isTrue();
                    assertThat(polygon.contains(lats[0] - 2, lon)).isFalse();
                    assertThat(polygon.contains(lats[1] + 2, lon)).isFalse();
                }
                assertThat(polygon.contains(middle, 11)).isFalse();
            }
            refused("hole 1 of the polygon is not inside", band, ring(80, 10, 80, 12, 82, 11));
        }
    }

    @Test
    void aRingThatIsCutUpToAPoleHasThatPole() {
        for (int pole : new int[] {1, -1}) {
            for (int edge : new int[] {-60, 0, 60}) {
                List<Position> cap = new ArrayList<>(parallel(edge * pole, -180, 180));
                cap.addAll(parallel(90 * pole, 180, -180));
                for (int start = 0; start < 2 * cap.size(); start++) {
                    Collections.rotate(cap, start % 2);
                    Collections.reverse(cap);
                    Polygon polygon = of(cap);
                    assertThat(polygon.contains((edge + 2) * pole, 13)).isTrue();
                    assertThat(polygon.contains(90 * pole, 0)).isTrue();
                    assertThat(polygon.contains((edge - 2) * pole, 13)).isFalse();
                }
            }
        }
    }

    @Test
    void ofTwoEqualHalvesARingHasTheOneThatAFlatMapShows() {
        for (int west : new int[] {-180, -90, 0}) {
            int east = west + 180;
            List<Position> half = new ArrayList<>(ring(-90, west, -90, east, 0, east, 90, east, 90, west, 0, west));
            for (int turn = 0; turn < 2; turn++) {
                Collections.reverse(half);
                assertThat(of(half).contains(10, west + 90)).isTrue();
                assertThat(of(half).contains(10, Math.IEEEremainder(east + 90, 360)))
                        .isFalse();
            }
        }
        refused("halves the globe", parallel(0, -180, 180));
    }

    @Test
    void takesABandWithAnIslandOnTheCut() {
        List<Position> band = new ArrayList<>(parallel(-20, -180, 180));
        band.addAll(ring(-5, 180, 0, 175, 5, 180));
        band.addAll(parallel(20, 180, -180));
        band.addAll(ring(5, -180, 0, -175, -5, -180));
        Polygon polygon = of(band);
        assertThat(polygon.contains(0, 179)).isFalse();
        assertThat(polygon.contains(0, -179)).isFalse();
        assertThat(polygon.contains(10, 180)).isTrue();
        assertThat(polygon.contains(0, 0)).isTrue();
        assertThat(polygon.contains(30, 0)).isFalse();
    }

    @Test
    void theTwoSidesOfACutNeedNotHaveTheSameVertices() {
        for (List<Position> cut : List.of(
                ring(-70, 180, -80, 180, -90, 180, -90, -180, -70, -180),
                ring(-70.5, 180, -90, 180, -90, -180, -70, -180))) {
            List<Position> coast = new ArrayList<>(parallel(-70, -170, 170));
            coast.addAll(cut);
            Polygon cap = of(coast);
            assertThat(cap.contains(-85, 180)).isTrue();
            assertThat(cap.contains(-75, 0)).isTrue();
            assertThat(cap.contains(-69, 180)).isFalse();
        }
    }

    @Test
    void aHoleMayTouchAnEdgeAtOnePoint() {
        for (double west = -170; west < 170; west += 10) {
            for (double side : new double[] {west, west + 1}) {
                double within = side == west ? west + 0.4 : west + 0.6;
                Polygon polygon = of(
                        ring(10, west, 10, west + 1, 11, west + 1, 11, west),
                        ring(10.5, side, 10.3, within, 10.7, within));
                assertThat(polygon.contains(10.9, west + 0.5)).isTrue();
                assertThat(polygon.contains(10.5, (side + within) / 2)).isFalse();
            }
        }
        refused("share an edge", SQUARE, ring(2, 0, 4, 0, 3, 1));
    }

    @Test
    void anEdgeOfNearlyHalfTheGlobeEndsAtItsVertices() {
        Polygon polygon = of(ring(-89.99999, 0, 89.99999, 0, 0, 10));
        assertThat(polygon.contains(89.99999, 0)).isTrue();
        assertThat(polygon.contains(45, 0)).isTrue();
        assertThat(polygon.contains(90, 0)).isFalse();
        assertThat(polygon.contains(-90, 0)).isFalse();
    }

    @Test
    void groundInsideAHoleIsNotMet() {
        Polygon polygon = of(SQUARE, ring(1, 1, 1, 9, 9, 9, 9, 1));
        assertThat(new Circle(5, 5, 100_000).covering()).noneMatch(polygon::meets);
    }

    @Test
    void aRefusalNamesItsCause() {
        refused("intersects itself", ring(0, 0, 10, 10, 0, 10, 10, 0));
        refused("fewer than 3", ring(0, 0, 1, 1, 0, 0));
        refused("antipodes", ring(0, 0, 0, 180, 10, 90));
        refused("latitude", ring(0, 0, 91, 1, 0, 2));
        refused("hole 1 of the polygon is not inside", SQUARE, ring(20, 20, 20, 21, 21, 21));
        refused("hole 1 of the polygon is not inside", SQUARE, ring(5, 5, 5, 21, 6, 21));
        refused("cross", SQUARE, ring(1, 1, 1, 5, 5, 5, 5, 1), ring(2, 2, 2, 7, 7, 7, 7, 2));
        refused("inside another", SQUARE, ring(1, 1, 1, 5, 5, 5, 5, 1), ring(2, 2, 2, 3, 3, 3));
        refused("at most 32000", lift(new double[2], star(new SplittableRandom(1), 0.1, 0.1001, 32_001)));
        byte[] whole = of(SQUARE).encoded();
        for (int length = 0; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatIllegalArgumentException().isThrownBy(() -> Polygon.decode(cut));
        }
    }

    @Test
    void anOutlineMayHaveManyVerticesButNotManyHolesOrCrowdedEdges() {
        SplittableRandom random = new SplittableRandom(2);
        List<double[]> outline = star(random, 0.1, 0.1001, Polygon.MAX_VERTICES - 3);
        Polygon polygon = of(lift(new double[2], outline), ring(1, 1, 1, 2, 2, 2));
        for (double[] point : star(random, 0.09995, 0.10015, 997)) {
            Position at = lift(new double[2], List.of(point)).get(0);
            assertThat(polygon.contains(at.lat(), at.lon())).isEqualTo(isOdd(outline, point));
        }

        refused("run close together", lift(new double[2], star(random, 1e-6, 0.1, 30_000)));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Polygon(List.of(Collections.nCopies(702, SQUARE))))
                .withMessageContaining("700 holes");
    }

    @SafeVarargs
    private static void refused(String cause, List<Position>... rings) {
        assertThatIllegalArgumentException().isThrownBy(() -> of(rings)).withMessageContaining(cause);
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private static Polygon of(List<Position>... rings) {
        return new Polygon(List.of(List.of(rings)));
    }

    private static List<Position> ring(double... latLons) {
        return IntStream.range(0, latLons.length / 2)
                .mapToObj(i -> new Position(latLons[2 * i], latLons[2 * i + 1]))
                .toList();
    }

    private static List<Position> parallel(double lat, int from, int to) {
        return IntStream.rangeClosed(0, Math.abs(to - from) / 10)
                .mapToObj(i -> new Position(lat, from + Math.signum(to - from) * 10 * i))
                .toList();
    }

    private static List<double[]> star(SplittableRandom random, double least, double most, int vertices) {
        return IntStream.range(0, vertices)
                .mapToObj(i -> {
                    double radius = random.nextDouble(least, most);
                    double angle = 2 * Math.PI * i / vertices;
                    return new double[] {radius * Math.cos(angle), radius * Math.sin(angle)};
                })
                .toList();
    }

    /** From east and north on the plane that touches the globe at the centre. */
    private static List<Position> lift(double[] centre, List<double[]> flat) {
        double lat = Math.toRadians(centre[0]);
        return flat.stream()
                .map(point -> {
                    double out = Math.cos(lat) - point[1] * Math.sin(lat);
                    double up = Math.sin(lat) + point[1] * Math.cos(lat);
                    return new Position(
                            Math.toDegrees(Math.atan2(up, Math.hypot(out, point[0]))),
                            Math.IEEEremainder(centre[1] + Math.toDegrees(Math.atan2(point[0], out)), 360));
                })
                .toList();
    }

    private static boolean isOdd(List<double[]> ring, double[] point) {
        boolean odd = false;
        for (int i = 0; i < ring.size(); i++) {
            double[] a = ring.get(i);
            double[] b = ring.get((i + 1) % ring.size());
            odd ^= (a[1] > point[1]) != (b[1] > point[1])
                    && point[0] < a[0] + (b[0] - a[0]) * (point[1] - a[1]) / (b[1] - a[1]);
        }
        return odd;
    }
}
