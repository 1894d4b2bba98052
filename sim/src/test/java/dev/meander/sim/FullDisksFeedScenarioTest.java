package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Feed;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.testkit.KnownIssue;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** All disks fall below their reserve just after the last write was saved. */
class FullDisksFeedScenarioTest {
    @Test
    void aFeedBeginsWithASnapshot() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.await(stage.client.client.changes(Feed.of("bikes")));
        stage.populate(20);
        stage.cluster.machines.forEach(machine -> machine.drive.nearlyFull++);
        int saved = 20;
        while (stage.client.writeNow(Edit.put(bike(saved), stage.town.place())).saved()) {
            saved++;
        }
        stage.world.runFor(5 * SECONDS);

        KnownIssue.shows(
                "a snapshot cannot begin",
                () -> assertThat(stage.await(stage.client.client.changes(
                                        Feed.of("bikes").fromSnapshot()))
                                .changes())
                        .isNotEmpty());
    }
}
