package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a status says around a split. */
class StatusScenarioTest {
    private final Stage stage = new Stage(1, 6, Map.of("merge.after-ms", "600000"));
    private final List<ClusterStatus> statuses = new ArrayList<>();

    @Test
    void aClusterServesWhileItsRangesSplit() {
        stage.populate(40);
        stage.rest();
        poll();
        for (int i = 0; i < 20; i++) {
            stage.split(Stage.key(bike(i), stage.town.place()));
            stage.world.runFor(730 * MILLIS);
        }

        assertThat(statuses).as("some saw half a split").anyMatch(status -> status.getProblemsCount() > 0);
        assertThat(statuses)
                .filteredOn(status -> !status.getServing())
                .extracting(ClusterStatus::getProblemsList)
                .isEmpty();
    }

    @Test
    void aRangeThatLosesItsMajorityAsItSplitsDoesNotServe() {
        Key key = Stage.key(bike(0), new Point(48.85, 2.35));
        stage.populate(40);
        stage.place(Key.CONTROL, stage.cluster.machines.subList(0, 3));
        stage.place(key, stage.cluster.machines.subList(3, 6));
        stage.split(key);
        stage.cluster.machines.subList(4, 6).forEach(machine -> machine.stop(true));
        poll();
        stage.world.runFor(6 * SECONDS);

        assertThat(statuses.getLast().getCurrent()).isTrue();
        assertThat(statuses.getLast().getServing()).isFalse();
    }

    private void poll() {
        var _ = stage.client.client.status().thenAccept(statuses::add);
        stage.world.after(5 * MILLIS, this::poll);
    }
}
