package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderException;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A range splits while every server's checkpoints take seconds, and its log is as fast as ever. */
class SlowSplitScenarioTest {
    @Test
    void noSearchFails() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(40);
        stage.cluster.machines.forEach(machine -> machine.drive.checkpointNanos = 5 * SECONDS);
        stage.put(bike(0), stage.town.place());
        stage.world.runFor(SECONDS);
        List<MeanderException> failures = new ArrayList<>();
        stage.client.onFailure(failures::add);

        stage.split(Stage.key(bike(0), stage.town.place()));
        for (int i = 0; i < 100; i++) {
            stage.client.read(Question.search(stage.town.whole()), Pace.EAGER, _ -> {});
            stage.world.runFor(200 * MILLIS);
        }

        KnownIssue.shows(
                "failed searches",
                () -> assertThat(failures).as("failed searches").isEmpty());
    }
}
