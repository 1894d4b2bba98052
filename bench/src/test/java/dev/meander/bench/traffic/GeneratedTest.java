package dev.meander.bench.traffic;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Streams;
import dev.meander.bench.traffic.Operation.Change;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.world.Shard;
import dev.meander.bench.world.World;
import dev.meander.geo.Position;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GeneratedTest {
    private final World world = new World(1, 1_000_000);
    private final Stadium stadium = new Stadium();

    @Test
    void theDefaultsAreThePeakMix() {
        Generated plan = plan(Shard.WHOLE);
        List<Query> queries = only(Query.class, plan, 0, 1);
        List<Change> changes = only(Change.class, plan, 0, 1);
        assertThat(queries.size()).isCloseTo(158_000, withinPercentage(2));
        assertThat(changes.size()).isCloseTo(42_000, withinPercentage(2));
        assertThat(queries.stream().filter(query -> query.limit() > 0).count()).isCloseTo(118_500, withinPercentage(2));
        assertThat(changes.stream().filter(change -> change.result() == null).count())
                .isCloseTo(2100, withinPercentage(10));

        Map<Long, Long> moves = changes.stream()
                .filter(change -> change.item() < world.items())
                .collect(groupingBy(Change::item, counting()));
        long total = moves.values().stream().mapToLong(Long::longValue).sum();
        assertThat(total).isCloseTo(31_500, withinPercentage(3));
        assertThat(moves.values().stream()
                        .sorted(Comparator.reverseOrder())
                        .limit(1000)
                        .mapToLong(Long::longValue)
                        .sum())
                .isGreaterThan(total / 5);
    }

    @Test
    void theMeanAnswerHoldsAtLeastAHundredItems() {
        Generated plan = plan(Shard.WHOLE);
        double mean = only(Query.class, plan, 0, 1).stream()
                .limit(8000)
                .mapToLong(query -> query.limit() > 0 ? query.limit() : matches(plan, query))
                .average()
                .orElseThrow();
        assertThat(mean).isBetween(100.0, 150.0);
    }

    @Test
    void eachItemHasOneWriterAndOnlyItsShardVouchesForIt() {
        stadium.shape = Stadium.Shape.cell;
        List<Generated> shards = List.of(plan(new Shard(0, 2)), plan(new Shard(1, 2)));
        Map<String, Integer> writers = new HashMap<>();
        for (int writer = 0; writer < 6; writer++) {
            Generated own = shards.get(writer % 2);
            for (Change change : only(Change.class, own, writer / 2, 3)) {
                String layer = change.write().layer();
                String id = change.write().id();
                assertThat(writers.putIfAbsent(id, writer)).isIn(null, writer);
                assertThat(own.number(layer, id)).isEqualTo(change.item());
                assertThat(shards.get(1 - writer % 2).number(layer, id)).isEqualTo(Workload.STRANGER);
            }
        }
        assertThat(writers.size()).isGreaterThan(20_000);
    }

    @Test
    void theCrowdComesToOnePointAndLeavesAgain() {
        stadium.shape = Stadium.Shape.point;
        stadium.atSeconds = 1;
        stadium.rampSeconds = 0;
        stadium.untilSeconds = 5;
        stadium.crowd = 1000;
        List<Change> crowd = only(Change.class, plan(Shard.WHOLE), 0, 1).stream()
                .filter(change -> change.item() >= Generated.FIRST_FAN)
                .toList();
        Position centre = Stadium.centre(world);
        assertThat(crowd.stream()
                        .filter(change ->
                                change.result() != null && change.result().metersFrom(centre) == 0)
                        .count())
                .isCloseTo((long) (4 * 4200 * 0.4), withinPercentage(5));
        assertThat(crowd.stream()
                        .filter(change -> change.result() == null)
                        .map(Change::item)
                        .distinct())
                .hasSize(1000);
    }

    @Test
    void theRatePassesThroughTheGivenOnesAndStaysAtTheLast() {
        Pace pace = Pace.steady(1000, 0, 4).through(Map.of(1.0, 1000.0, 2.0, 9000.0, 3.0, 3000.0));
        Map<Long, Long> bySecond =
                only(Operation.class, new Generated(world, new Mix(), stadium, pace, Shard.WHOLE, true), 0, 1).stream()
                        .collect(groupingBy(operation -> operation.atNanos() / 1_000_000_000, counting()));
        Map.of(0L, 1000L, 1L, 5000L, 2L, 6000L, 3L, 3000L)
                .forEach((second, count) -> assertThat(bySecond.get(second)).isCloseTo(count, withinPercentage(10)));
    }

    private Generated plan(Shard shard) {
        return new Generated(world, new Mix(), stadium, Pace.steady(20_000, 0, 10), shard, true);
    }

    private long matches(Generated plan, Query query) {
        LongStream.Builder around = LongStream.builder();
        plan.forEachInitial(query, query.radiusMeters(), around);
        return around.build()
                .filter(item -> plan.initial(item).metersFrom(query.centre()) <= query.radiusMeters())
                .count();
    }

    private static <T> List<T> only(Class<T> kind, Generated plan, int client, int clients) {
        return Streams.stream(plan.operations(client, clients))
                .filter(kind::isInstance)
                .map(kind::cast)
                .toList();
    }
}
