package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An export reads checkpoints, which lag behind the log. */
class ExportScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of("checkpoint.ms", "60000"));

    @Test
    void itHasWhatWasWrittenSinceTheLastCheckpoint() {
        stage.populate(50);
        stage.world.runFor(2000 * MILLIS);

        assertThat(stage.client.readNow(Question.export(List.of())).hits()).hasSize(50);
    }

    @Test
    void itPassesOverAServerThatCannotCheckpoint() {
        stage.populate(50);
        for (Machine stuck : stage.cluster.machines) {
            stage.put(bike(0), stage.town.place());
            stuck.drive.full++;
            SimClient.Result export = stage.client.readNow(Question.export(List.of()));
            assertThat(export.error()).isNull();
            assertThat(export.hits()).hasSize(50);
            stuck.drive.full--;
            stage.rest();
        }
    }
}
