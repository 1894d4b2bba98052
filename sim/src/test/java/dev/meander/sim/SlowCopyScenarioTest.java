package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Change;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.World;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowCopyScenarioTest {
    /** Two copies share the rate, so each may send a piece every 8 s. */
    @Test
    void anEmptyServerIsFilledHoweverLongPiecesMustWaitForTheRate() {
        Stage stage = new Stage(
                1, 3, Map.of("snapshot.mb-per-s", "1", "snapshot.chunk-bytes", "4194304", "range.max-items", "20"));
        for (int i = 0; i < 120; i++) {
            Edit large = new Edit(Stage.bike(i), stage.town.place(), 800_000, Change.Condition.NONE);
            assertThat(stage.client.writeNow(large).error()).isNull();
        }
        stage.rest();
        Machine emptied = stage.cluster.machines.getLast();
        emptied.stop(false);
        emptied.wipe();
        emptied.start();
        stage.world.runFor(5 * World.SECONDS);
        stage.cluster.await("every range to have three copies", 150, stage.cluster::fullyReplicated);
        stage.finish();
    }
}
