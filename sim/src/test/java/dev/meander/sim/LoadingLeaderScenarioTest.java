package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadingLeaderScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    /** The first server leads, and dies. Either of the others may win each election. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aReplicaThatWinsAnElectionWhileItLoadsHandsOver(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        Machine leader = stage.cluster.machines.getFirst();
        Machine slow = stage.cluster.machines.getLast();
        stage.world.runFor(15 * SECONDS);
        slow.stop(false);
        stage.world.runFor(5 * SECONDS);
        stage.put(bike(0), PLACE);
        slow.drive.readNanos = 20 * SECONDS;
        slow.start();
        stage.world.runFor(SECONDS);
        stage.lead(bike(0).stored().homeKey(), leader);
        stage.lead(key(bike(0), PLACE), leader);
        stage.put(bike(0), PLACE);

        leader.stop(true);
        long died = stage.world.now();
        stage.put(bike(0), PLACE);

        assertThat(stage.world.now() - died).isLessThan(3 * SECONDS);
        slow.drive.readNanos = 0;
        leader.start();
        stage.finish();
    }
}
