package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RefusalScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    /** The client still reaches the home's follower, which says that the home has no majority. */
    @Test
    void aRefusalNamesTheGroundThoughAFollowerOfTheHomeIsCutOffWithIt() {
        Stage stage = new Stage(1, 5, Map.of());
        stage.put(bike(0), PLACE);
        List<Machine> servers = stage.cluster.machines;
        stage.place(key(bike(0), PLACE), servers.subList(0, 3));
        stage.place(bike(0).stored().homeKey(), servers.subList(2, 5));
        long ground = stage.cluster.rangeOf(key(bike(0), PLACE)).getId();
        for (Machine cut : servers.subList(1, 3)) {
            stage.cluster.network.separate(
                    List.of(cut.computer),
                    servers.stream()
                            .filter(other -> !other.equals(cut))
                            .map(other -> other.computer)
                            .toList());
        }
        stage.world.runFor(6 * SECONDS);

        assertThat(stage.client.writeNow(Edit.put(bike(0), PLACE)).error()).hasMessageContaining("range " + ground);
    }
}
