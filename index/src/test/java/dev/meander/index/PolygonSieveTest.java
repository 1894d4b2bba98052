package dev.meander.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PolygonSieveTest {
    private static final int ROWS = 3000;

    /** The polygon's vertices are so many degrees from its middle. Most rows lie on or right beside its edges. */
    @ParameterizedTest
    @CsvSource({
        "52.5, 13.4, 0.00001",
        "52.5, 13.4, 0.01",
        "0, 179.999, 0.01",
        "-70, -60, 0.3",
        "88.5, 0, 1",
        "20, 30, 15"
    })
    void itSelectsExactlyTheRowsThatThePolygonContains(double lat, double lon, double degrees) {
        for (int seed = 0; seed < 12; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Position> ring = star(random, lat, lon, degrees);
            Polygon polygon = new Polygon(List.of(List.of(ring)));
            Ranges ranges = new Ranges();
            for (int i = 0; i < ROWS; i++) {
                int edge = random.nextInt(ring.size());
                Position at = beside(random, ring.get(edge), ring.get((edge + 1) % ring.size()), degrees);
                ranges.put(Item.of("bikes", "bike-" + i, at.lat(), at.lon(), i + 1, 1));
            }
            Layer layer =
                    ranges.at(Span.GROUND.start()).layers(List.of()).iterator().next();
            check(polygon, new PolygonSieve(polygon), layer.root, random);
        }
    }

    private static void check(Polygon polygon, Sieve sieve, Branch branch, SplittableRandom random) {
        for (int slot = 0; slot < branch.size; slot++) {
            if (!(branch.children[slot] instanceof Block block)) {
                check(polygon, sieve, (Branch) branch.children[slot], random);
                continue;
            }
            long inside = 0;
            for (int row = 0; row < block.size; row++) {
                inside |= polygon.contains(block.lat(row), block.lon(row)) ? 1L << row : 0;
            }
            long some = random.nextLong() & RowSets.first(block.size);
            assertThat(sieve.select(branch, slot, RowSets.first(block.size))).isEqualTo(inside);
            assertThat(sieve.select(branch, slot, some)).isEqualTo(inside & some);
            assertThat(sieve.misses(branch.boxes, slot) ? inside : 0).isZero();
        }
    }

    private static List<Position> star(SplittableRandom random, double lat, double lon, double degrees) {
        int vertices = random.nextInt(4, 14);
        List<Position> ring = new ArrayList<>();
        for (int i = 0; i < vertices; i++) {
            double angle = 2 * Math.PI * (i + random.nextDouble(0.3)) / vertices;
            double radius = degrees * random.nextDouble(0.3, 1);
            ring.add(new Position(
                    lat + radius * Math.sin(angle), Math.IEEEremainder(lon + radius * Math.cos(angle), 360)));
        }
        return ring;
    }

    /** On the great circle between the two, and then moved by anything from nothing to a tenth of the polygon. */
    private static Position beside(SplittableRandom random, Position from, Position to, double degrees) {
        double share = random.nextInt(10) == 0 ? 0 : random.nextDouble();
        double[] sum = new double[3];
        add(sum, from, 1 - share);
        add(sum, to, share);
        double away = degrees * Math.pow(10, -random.nextDouble(1, 10));
        return new Position(
                Math.toDegrees(Math.atan2(sum[2], Math.hypot(sum[0], sum[1]))) + away * random.nextDouble(-1, 1),
                Math.IEEEremainder(Math.toDegrees(Math.atan2(sum[1], sum[0])) + away * random.nextDouble(-1, 1), 360));
    }

    private static void add(double[] sum, Position position, double weight) {
        double lat = Math.toRadians(position.lat());
        double lon = Math.toRadians(position.lon());
        sum[0] += weight * Math.cos(lat) * Math.cos(lon);
        sum[1] += weight * Math.cos(lat) * Math.sin(lon);
        sum[2] += weight * Math.sin(lat);
    }
}
