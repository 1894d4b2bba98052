package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.sim.cluster.Machine;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayoutScenarioTest {
    private static final int FULL_RANGES = 20;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLayoutOutlivesTheLeaderThatTookItAndEndsWhenNoItemsCome(boolean allLosePower) {
        Stage stage = new Stage(1, 6, Map.of("range.max-items", "1000", "merge.after-ms", "1000"));
        List<Write> sample = Stream.generate(stage.town::place)
                .limit(2000)
                .map(place -> Write.put("bikes", "b", place.lat(), place.lon(), new byte[0]))
                .toList();
        CompletableFuture<Boolean> taken = stage.client.client.layOut(sample, FULL_RANGES * 1000, 0);
        stage.cluster.await("the layout to be taken", 10, taken::isDone);
        assertThat(taken.join()).isFalse();

        List<Machine> stopped = allLosePower ? stage.cluster.machines : List.of(stage.leader(Key.CONTROL));
        stopped.forEach(machine -> machine.stop(true));
        stage.world.runFor(3 * SECONDS);
        stopped.forEach(Machine::start);
        stage.world.runFor(40 * SECONDS);
        assertThat(stage.cluster.ranges(Span.GROUND)).hasSizeGreaterThan(FULL_RANGES);

        stage.cluster.await(
                "the empty ranges to merge",
                200,
                () -> stage.cluster.ranges(Span.GROUND).size() == 1);
        assertThat(stage.leader(Key.CONTROL).host().expectedImport().getCellsList())
                .isEmpty();
    }

    @Test
    void aLayoutFarTooLargeForTheClusterIsCutDown() {
        Stage stage = new Stage(1, 3, Map.of());
        List<Write> sample = Stream.generate(stage.town::place)
                .limit(3000)
                .map(place -> Write.put("bikes", "b", place.lat(), place.lon(), new byte[0]))
                .toList();
        CompletableFuture<Boolean> taken = stage.client.client.layOut(sample, 2_000_000_000L, 0);
        stage.cluster.await("the layout to be taken", 10, taken::isDone);
        for (int second = 0; second < 20; second++) {
            stage.world.runFor(SECONDS);
            assertThat(stage.cluster.ranges(Span.ALL).size()).isLessThan(700);
        }
        assertThat(stage.cluster.ranges(Span.GROUND).size()).isGreaterThan(200);
        stage.put(Stage.bike(0), stage.town.place());
    }
}
