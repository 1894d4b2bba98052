package dev.meander.bench.world;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorldTest {
    private final World world = new World(3, 50_000, 40, Layers.PEAK);

    @Test
    void anItemFollowsFromTheSeedAndItsNumber() {
        assertThat(new World(3, 50_000, 40, Layers.PEAK).item(777)).isEqualTo(world.item(777));
        World other = new World(4, 50_000, 40, Layers.PEAK);
        assertThat(other.position(777)).isNotEqualTo(world.position(777));
        assertThat(other.id(777)).isNotEqualTo(world.id(777));
    }

    @Test
    void layersAndValuesAreThoseOfThePeakMix() {
        assertThat(all().boxed().collect(groupingBy(world.layers()::of, counting())))
                .isEqualTo(Map.of("checkins", 35_000L, "shops", 7500L, "bikes", 5000L, "lockers", 2500L));
        LongSummaryStatistics sizes =
                all().map(item -> world.value(item).length).summaryStatistics();
        assertThat(sizes.getMin()).isEqualTo(60);
        assertThat(sizes.getMax()).isBetween(1000L, 1024L);
        assertThat(sizes.getAverage()).isBetween(128.0, 135.0);
    }

    @Test
    void checkInsPileUpOnVenues() {
        World large = new World(1, 5_000_000);
        long venues = LongStream.range(1_000_000, 1_010_000)
                .filter(item -> large.layers().of(item).equals(Layers.CHECK_INS))
                .mapToObj(large::position)
                .distinct()
                .count();
        assertThat(venues).isBetween(200L, 2000L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000_000, 20_000_000, 2_000_000_000})
    void evenTheSmallestDowntownIsDense(long items) {
        World sized = new World(1, items);
        Position centre = sized.centres().getLast();
        LongStream.Builder around = LongStream.builder();
        sized.forEachAround(centre, 1000, around);
        assertThat(around.build()
                        .filter(item -> meters(centre, sized.position(item)) <= 1000)
                        .count())
                .isGreaterThan((long) (Math.PI * 20_000));
    }

    @Test
    void aCircleLeadsToEveryItemInIt() {
        List<Position> positions = all().mapToObj(world::position).toList();
        Random random = new Random(1);
        for (int i = 0; i < 300; i++) {
            double radius = i % 10 == 0 ? 0 : Math.pow(2e7, random.nextDouble());
            Position centre = i % 7 == 1
                    ? new Position(random.nextDouble(-90, 90), random.nextDouble(-180, 180))
                    : positions.get(random.nextInt(positions.size()));
            BitSet visited = new BitSet();
            world.forEachAround(centre, radius, item -> visited.set((int) item));
            assertThat(all().filter(item ->
                            !visited.get((int) item) && meters(centre, positions.get((int) item)) <= radius))
                    .isEmpty();
        }
    }

    @Test
    void districtsHaveEveryItemOnce() {
        List<City.District> districts = world.districts(500);
        assertThat(districts).allMatch(district -> district.size() <= 500);
        assertThat(districts.stream()
                        .flatMapToLong(City.District::items)
                        .sorted()
                        .toArray())
                .isEqualTo(all().toArray());
    }

    private LongStream all() {
        return LongStream.range(0, world.items());
    }

    private static double meters(Position a, Position b) {
        return Geo.distanceMeters(a.lat(), a.lon(), b.lat(), b.lon());
    }

    @Test
    void anIdGivesBackItsItemAlsoWhenItIsRandom() {
        World random = new World(3, 50_000, 40, Layers.PEAK, true, 1024);
        assertThat(random.number(random.id(777))).isEqualTo(777);
        assertThat(world.number(world.id(777))).isEqualTo(777);
        assertThat(random.number(world.id(777))).isEqualTo(-1);
        assertThat(random.number("00000000-0000-0000-0000-000000000000")).isEqualTo(-1);
        assertThat(random.value(777)).hasSize(1024);
    }
}
