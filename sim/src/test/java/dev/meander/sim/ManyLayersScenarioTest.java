package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A layer for each item, as where each user has one. */
class ManyLayersScenarioTest {
    private long mostBytes;

    @Test
    void rangesAreNotLoadedWholeThoughTheirBytesAloneWouldFit() {
        long budget = 2 << 20;
        Stage stage = new Stage(1, 3, Map.of("memory.mb", "2", "range.hot-writes", "10000000"));
        put(stage, 10_000);
        stage.world.runFor(2 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(false));
        stage.cluster.machines.forEach(Machine::start);
        for (int i = 0; i < 1000; i++) {
            stage.world.runFor(5 * MILLIS);
            for (Machine machine : stage.cluster.running()) {
                mostBytes = Math.max(
                        mostBytes,
                        machine.node().groundReplicas().stream()
                                .mapToLong(replica -> replica.state().memoryBytes())
                                .sum());
            }
        }
        assertThat(mostBytes).isLessThan(budget);
        assertThat(call(stage, () -> stage.client.client.dropLayer("user7"))).isEqualTo(1);
    }

    @Test
    void theListOfLayersComesInPagesAndCountsEachOnceThoughAHomeSplitsMeanwhile() {
        int layers = 60_000;
        Stage stage = new Stage(1, 3, Map.of("range.hot-writes", "10000000"));
        put(stage, layers);
        stage.world.runFor(5 * SECONDS);
        List<RangeDescriptor> homes = stage.cluster.ranges(Span.HOMES);
        List<Integer> pages = new ArrayList<>();
        List<Runnable> thaws = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> {
            int count = message.getLocateReply().getLayersCount();
            if (count > 0 && pages.add(count) && pages.size() == 1) {
                stage.client.loop.pause();
                thaws.add(stage.client.loop::resume);
            }
        });

        CompletableFuture<SortedMap<String, Long>> list = begin(stage, stage.client.client::layers);
        stage.cluster.await("the first page", 5, () -> !thaws.isEmpty());
        for (RangeDescriptor home : homes) {
            Span span = Wire.span(home);
            long middle =
                    span.start().cell() + (span.end().cell() - span.start().cell()) / 2;
            stage.split(new Key(middle, 0));
        }
        thaws.forEach(Runnable::run);
        stage.cluster.await("the list", 20, list::isDone);

        assertThat(list.join()).hasSize(layers);
        assertThat(list.join().values()).allMatch(count -> count == 1);
        assertThat(pages).allMatch(count -> count <= 16_384).contains(16_384);
    }

    private static void put(Stage stage, int layers) {
        for (int from = 0; from < layers; from += 1000) {
            List<Write> writes = IntStream.range(from, from + 1000)
                    .mapToObj(i -> {
                        Point place = stage.town.place();
                        return Write.put("user" + i, "a", place.lat(), place.lon(), new byte[0]);
                    })
                    .toList();
            assertThat(call(stage, () -> stage.client.client.batch(writes)))
                    .extracting(Outcome::error)
                    .containsOnlyNulls();
        }
    }

    private static <T> T call(Stage stage, Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = begin(stage, call);
        stage.cluster.await("a call", 60, result::isDone);
        return result.join();
    }

    private static <T> CompletableFuture<T> begin(Stage stage, Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, stage.client.loop);
    }
}
