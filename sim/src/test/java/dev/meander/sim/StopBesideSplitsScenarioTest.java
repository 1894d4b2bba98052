package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StopBesideSplitsScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aServerThatStopsWhileItsGroundKeepsSplittingPausesNoWrite(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("range.max-items", "6"));
        stage.world.runFor(5 * SECONDS);
        Machine machine = stage.cluster.machines.getLast();
        machine.loop().execute(() -> machine.node().handOver(() -> machine.stop(false)));

        // In the order of their keys, so that each range that splits has just come from a split.
        for (int i : IntStream.range(0, 200)
                .boxed()
                .sorted(Comparator.comparing(n -> Stage.key(Stage.bike(n), PLACE)))
                .toList()) {
            long began = stage.world.now();
            stage.put(Stage.bike(i), PLACE);
            assertThat(stage.world.now() - began).isLessThan(500 * MILLIS);
            stage.world.runFor(40 * MILLIS);
        }
        assertThat(machine.up()).isFalse();
    }
}
