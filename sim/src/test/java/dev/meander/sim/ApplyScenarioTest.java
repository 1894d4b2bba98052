package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Every write is applied by a helper, while splits take checkpoints at all moments. */
class ApplyScenarioTest {
    private static final int WRITES = 600;

    @Test
    void writesThatOtherThreadsApplyOutlastCheckpointsAndPowerLosses() {
        Stage stage = new Stage(1, 3, Map.of("apply.share-bytes", "1", "range.max-items", "40"));
        for (int round = 0; round < 4; round++) {
            AtomicInteger saved = new AtomicInteger();
            for (int number = 0; number < WRITES; number++) {
                Edit edit = Edit.put(bike(round * WRITES / 2 + number), stage.town.place());
                stage.client.write(List.of(edit), outcomes -> {
                    assertThat(outcomes.getFirst().error()).isNull();
                    saved.incrementAndGet();
                });
                stage.world.runFor(2 * MILLIS);
            }
            stage.cluster.await("the writes", 60, () -> saved.get() == WRITES);
            stage.cluster.machines.forEach(machine -> machine.stop(true));
            stage.cluster.machines.forEach(Machine::start);
            stage.rest();
        }
        stage.finish();
    }
}
