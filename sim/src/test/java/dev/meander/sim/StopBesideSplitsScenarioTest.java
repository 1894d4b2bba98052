package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StopBesideSplitsScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aServerThatStopsWhileItsGroundKeepsSplittingPausesNoWrite(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("range.max-items", "10"));
        stage.world.runFor(5 * SECONDS);
        Machine machine = stage.cluster.machines.getLast();
        machine.loop().execute(() -> machine.node().handOver(() -> machine.stop(false)));

        for (int i = 0; i < 400; i++) {
            long began = stage.world.now();
            stage.put(Stage.bike(i), new Point(48.85, 2.35));
            assertThat(stage.world.now() - began).isLessThan(500 * MILLIS);
            stage.world.runFor(10 * MILLIS);
        }
        assertThat(machine.up()).isFalse();
    }
}
