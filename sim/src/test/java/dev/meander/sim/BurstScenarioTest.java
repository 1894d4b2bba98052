package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.sim.check.Point;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Order;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rises of load split ranges, and what the merges afterwards cost writes. */
class BurstScenarioTest {
    private static final int RANGES = 24;
    private static final int BIKES_PER_RANGE = 130;
    private static final int BIKES = RANGES * BIKES_PER_RANGE;

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void loadThatRisesEverywhereSplitsRangesOnlyIfItLasts(int servers) {
        Fleet fleet = new Fleet(servers);
        fleet.write(BIKES, 12, 20);
        fleet.stage.world.runFor(8 * SECONDS);
        assertThat(fleet.ranges()).isEqualTo(RANGES);

        fleet.write(BIKES, 12, 80);
        assertThat(fleet.ranges()).isGreaterThan(RANGES);
        fleet.stage.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aCrowdSplitsItsRangeAtOnceButOneGustDoesNot(int servers) {
        Fleet fleet = new Fleet(servers);
        fleet.write(BIKES_PER_RANGE, 1, 1);
        fleet.stage.world.runFor(8 * SECONDS);
        assertThat(fleet.ranges()).isEqualTo(RANGES);

        fleet.write(BIKES_PER_RANGE, 12, 20);
        assertThat(fleet.ranges()).isGreaterThan(RANGES);
        fleet.stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWriteWaitsNoLongerThanTheMergeOfItsRangeTakes(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("merge.after-ms", "600000"));
        Point place = stage.town.whole().centre();
        Key border = new Key(place.cell(), 0);
        stage.split(border);
        stage.world.runFor(2 * SECONDS);
        stage.put(bike(0), place);

        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(Key.FIRST).getId())
                .setMerge(stage.cluster.rangeOf(border).getId()));
        LongSummaryStatistics nanos = new LongSummaryStatistics();
        for (int i = 0; i < 200; i++) {
            long began = stage.world.now();
            stage.client.write(List.of(Edit.put(bike(i), place)), outcomes -> {
                assertThat(outcomes.getFirst().error()).isNull();
                nanos.accept(stage.world.now() - began);
            });
            stage.world.runFor(2 * MILLIS);
        }
        stage.world.runFor(SECONDS);

        assertThat(stage.cluster.ranges(Span.GROUND)).hasSize(1);
        assertThat(nanos.getCount()).isEqualTo(200);
        assertThat(nanos.getMax()).isLessThan(25 * MILLIS);
        stage.finish();
    }

    /** Bikes in key order, in ranges of equal size. */
    private static final class Fleet {
        final Stage stage;
        final List<Point> places;

        Fleet(int servers) {
            stage = new Stage(
                    1, servers, Map.of("range.hot-writes", "40", "range.max-items", "400", "merge.after-ms", "600000"));
            places = Stream.generate(() -> new Point(48 + stage.world.random().nextDouble(), 2))
                    .limit(BIKES)
                    .sorted(Comparator.comparingLong(Point::cell))
                    .toList();
            for (int i = BIKES_PER_RANGE; i < BIKES; i += BIKES_PER_RANGE) {
                stage.split(new Key(places.get(i).cell(), 0));
            }
            stage.rest();
            write(BIKES, BIKES_PER_RANGE, BIKES_PER_RANGE);
            stage.world.runFor(10 * SECONDS);
        }

        /** Each step takes 100 ms, and writes every {@code stride}th of the first bikes. */
        void write(int to, int stride, int steps) {
            for (int step = 0; step < steps; step++) {
                stage.client.write(
                        IntStream.iterate(step % stride, i -> i < to, i -> i + stride)
                                .mapToObj(i -> Edit.put(bike(i), places.get(i)))
                                .toList(),
                        outcomes -> assertThat(outcomes).allMatch(outcome -> outcome.error() == null));
                stage.world.runFor(100 * MILLIS);
            }
        }

        int ranges() {
            return stage.cluster.ranges(Span.GROUND).size();
        }
    }
}
