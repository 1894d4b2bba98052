package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Geometries;
import dev.meander.client.Item;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pieces take several times the memory of their shapes' rows. */
class ShapeMemoryScenarioTest {
    private static final long BUDGET_BYTES = 1 << 20;

    private Stage stage;
    private final List<Point> places = new ArrayList<>();
    private long mostBytes;

    @Test
    void shapesBeyondMemoryAreWrittenFoundAndStartedWithinIt() {
        stage = new Stage(1, 3, Map.of("memory.mb", "1", "range.max-bytes", "600000", "merge.after-ms", "1000"));
        fill(2400, 0.00001, 0);
        stage.rest();
        stage.world.runFor(5 * SECONDS);
        assertThat(stage.cluster.machines.getFirst().node().groundReplicas())
                .hasSizeGreaterThan(4)
                .allMatch(replica -> replica.state().bytes() + replica.state().extraBytes() <= 600_000);

        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(Machine::start);
        watchMemory();
        stage.rest();
        for (int i = 0; i < 100; i++) {
            Point old = places.set(i, stage.town.place());
            write(List.of(shape(i, 0.00001, 0)));
            assertThat(lookUp(places.get(i))).contains("z" + i);
            assertThat(lookUp(old)).doesNotContain("z" + i);
            assertThat(lookUp(places.get(1000 + i))).contains("z" + (1000 + i));
        }
        assertThat(mostBytes).isLessThan(BUDGET_BYTES * 11 / 10);
        assertThat(stage.cluster.machines.getFirst().node().counters().get("ranges_loaded"))
                .isLessThan(20);
    }

    @Test
    void shapesThatOverlapMakeNoRangeSplitAndAreCutByFewKeysAtATime() {
        stage = new Stage(1, 3, Map.of("range.max-bytes", "2500000"));
        fill(400, 0.05, 4000);
        stage.rest();
        assertThat(stage.cluster.ranges(Span.GROUND)).hasSize(1);

        Order.Split.Builder split = Order.Split.newBuilder();
        places.subList(0, 31).forEach(place -> split.addKeys(Wire.of(new Key(place.cell(), 0))));
        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(Key.FIRST).getId())
                .setSplit(split));
        stage.world.runFor(3 * SECONDS);

        assertThat(stage.cluster.ranges(Span.GROUND)).hasSizeBetween(2, 16);
        places.subList(0, 5).forEach(place -> assertThat(lookUp(place)).hasSizeGreaterThan(200));
    }

    /** Their old rows are five times the room for those. */
    @Test
    void patchesOfLargeShapesTakeTurnsAndAllEnd() {
        stage = new Stage(1, 3, new Settings(Map.of(), new Heap(32 << 20)));
        fill(75, 0.00001, 100_000);

        write(IntStream.range(0, 75)
                .mapToObj(i -> Write.patch("zones", "z" + i).fields(Map.of("fine", 35)))
                .toList());

        for (Point place : places) {
            assertThat(stage.await(stage.client.client.containing(Search.point(place.lat(), place.lon())))
                            .items())
                    .isNotEmpty()
                    .allMatch(item -> item.fields().containsKey("fine"));
        }
    }

    @Test
    void aDropOfShapesThatOverlapStaysWithinTheMemory() {
        stage = new Stage(1, 3, Map.of("memory.mb", "1"));
        fill(400, 0.05, 4000);
        stage.rest();
        stage.world.runFor(5 * SECONDS);
        watchMemory();
        assertThat(mostBytes).isLessThan(BUDGET_BYTES * 11 / 10);

        assertThat(stage.await(stage.client.client.dropLayer("zones"))).isEqualTo(400);

        KnownIssue.shows(
                "bytes held", () -> assertThat(mostBytes).as("bytes held").isLessThan(BUDGET_BYTES * 11 / 10));
    }

    private void fill(int shapes, double degrees, int valueBytes) {
        IntStream.range(0, shapes).forEach(_ -> places.add(stage.town.place()));
        for (int from = 0; from < shapes; from += 25) {
            write(IntStream.range(from, from + 25)
                    .mapToObj(i -> shape(i, degrees, valueBytes))
                    .toList());
        }
    }

    private Write shape(int number, double degrees, int valueBytes) {
        Point at = places.get(number);
        List<Position> ring = List.of(
                new Position(at.lat() - degrees, at.lon() - degrees),
                new Position(at.lat() - degrees, at.lon() + degrees),
                new Position(at.lat() + degrees, at.lon()));
        return Write.put("zones", "z" + number, Geometries.polygon(List.of(ring)), new byte[valueBytes]);
    }

    private void write(List<Write> writes) {
        assertThat(stage.await(stage.client.client.batch(writes))).allMatch(Outcome::saved);
    }

    private List<String> lookUp(Point place) {
        return stage.await(stage.client.client.containing(Search.point(place.lat(), place.lon()))).items().stream()
                .map(Item::id)
                .toList();
    }

    private void watchMemory() {
        for (Machine machine : stage.cluster.running()) {
            long bytes = machine.node().groundReplicas().stream()
                    .mapToLong(replica -> replica.state().memoryBytes())
                    .sum();
            mostBytes = Math.max(mostBytes, bytes);
        }
        stage.world.after(MILLIS, this::watchMemory);
    }
}
