package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How long a recovery waits for servers that may be cut off, in a cluster of five. */
class SecondRecoveryScenarioTest {
    private final Stage stage = new Stage(1, 5, Map.of());

    @Test
    void itDoesNotWaitForTheDisksThatTheFirstGaveUp() {
        assertThat(secondsWaitedForTwoLostDisks()).isLessThan(10);
        stage.rest();
        stage.world.runFor(60 * SECONDS);

        assertThat(secondsWaitedForTwoLostDisks()).isLessThan(10);
    }

    @Test
    void itDoesNotWaitForDisksThatTheirServersHaveSetAside() {
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(machine -> machine.drive.setAside());
        stage.cluster.machines.forEach(Machine::start);

        assertThat(secondsWaited(new Operator(stage.cluster).begin(true))).isLessThan(3);
    }

    /** A server that restarts has forgotten the run, which must fence it again. */
    @Test
    void itWaitsOnceThoughItFencesTwice() {
        loseThreeDisks();
        Operator operator = new Operator(stage.cluster);
        Operator.Run run = operator.carryOut(operator.look());
        stage.cluster.await("the fence", 60, () -> run.hasSaid("Fencing"));
        stage.world.runFor(20 * SECONDS);
        Machine restarted = stage.cluster.machines.getLast();
        restarted.stop(false);
        restarted.start();

        assertThat(20 + secondsWaited(run)).isBetween(42L, 55L);
    }

    @Test
    void itWaitsForTheDisksThatAnInterruptedRunGaveUp() {
        loseThreeDisks();
        Operator operator = new Operator(stage.cluster);
        Operator.Run first = operator.carryOut(operator.look());
        stage.cluster.await("the wait", 60, () -> first.hasSaid("Waiting"));
        first.interrupt();

        assertThat(secondsWaited(operator.carryOut(operator.look()))).isGreaterThanOrEqualTo(42);
    }

    private long secondsWaitedForTwoLostDisks() {
        loseDisks(stage.cluster
                .holders(stage.cluster.rangeOf(bike(0).stored().homeKey()))
                .subList(0, 2));
        Operator.Run run = new Operator(stage.cluster).begin(true);
        long seconds = secondsWaited(run);
        assertThat(run.await().givenUp()).hasSize(2);
        return seconds;
    }

    /** The ranges of the other servers go on for a while, and the plan changes when they stop. */
    private void loseThreeDisks() {
        loseDisks(stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL)));
        stage.world.runFor(60 * SECONDS);
    }

    private static void loseDisks(List<Machine> machines) {
        machines.forEach(machine -> machine.stop(true));
        machines.forEach(Machine::wipe);
        machines.forEach(Machine::start);
    }

    private long secondsWaited(Operator.Run run) {
        stage.cluster.await("the fence", 60, () -> run.hasSaid("Fencing"));
        long fenced = stage.world.now();
        stage.cluster.await("new ranges", 120, () -> run.hasSaid("Founding"));
        return (stage.world.now() - fenced) / SECONDS;
    }
}
