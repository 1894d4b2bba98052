package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.testkit.KnownIssue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster of five loses two disks, and later two more. */
class SecondRecoveryScenarioTest {
    private final Stage stage = new Stage(1, 5, Map.of());

    @Test
    void itDoesNotWaitForTheDisksThatTheFirstGaveUp() {
        assertThat(secondsWaitedForTwoLostDisks()).isLessThan(10);
        stage.rest();
        stage.world.runFor(60 * SECONDS);

        long second = secondsWaitedForTwoLostDisks();
        KnownIssue.shows(
                "the second wait",
                () -> assertThat(second).as("the second wait").isLessThan(10));
    }

    private long secondsWaitedForTwoLostDisks() {
        List<Machine> pair = stage.cluster
                .holders(stage.cluster.rangeOf(bike(0).stored().homeKey()))
                .subList(0, 2);
        pair.forEach(machine -> machine.stop(true));
        pair.forEach(Machine::wipe);
        pair.forEach(Machine::start);

        Operator.Run run = new Operator(stage.cluster).begin(true);
        stage.cluster.await("the fence", 60, () -> run.hasSaid("Fencing"));
        long fenced = stage.world.now();
        stage.cluster.await("new ranges", 120, () -> run.hasSaid("Founding"));
        long seconds = (stage.world.now() - fenced) / SECONDS;
        assertThat(run.await().givenUp()).hasSize(2);
        return seconds;
    }
}
