package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.SlowedCluster.Shape;
import dev.meander.sim.cluster.Machine;
import dev.meander.testkit.KnownIssue;
import org.junit.jupiter.api.Test;

/** All servers restart into more than their cold code can carry. A slow processor stands for that code. */
class ColdRestartScenarioTest {
    private static final int SLOWNESS = 20;

    /** Without calls they take 2 s. */
    @Test
    void theServersGetReadyWhileTheLoadLasts() {
        SlowedCluster slowed = restarted();
        slowed.runAsSlowed(7);
        assertThat(slowed.cluster.machines)
                .allMatch(
                        machine -> !machine.node().isLoading() && machine.host().hasCaughtUp());
    }

    @Test
    void noCallFailsTenSecondsLater() {
        SlowedCluster slowed = restarted();
        slowed.runAsSlowed(10);
        int failed = slowed.runAsSlowed(3);
        KnownIssue.shows(
                "failed calls", () -> assertThat(failed).as("failed calls").isZero());
    }

    private static SlowedCluster restarted() {
        SlowedCluster slowed = new SlowedCluster(new Shape(6, 20, 6, 40, 160, 100_000, 20));
        assertThat(slowed.run(2, 1)).as("%s", slowed.report).isZero();
        slowed.cluster.machines.forEach(machine -> machine.stop(false));
        for (Machine machine : slowed.cluster.machines) {
            machine.drive.readNanos = SECONDS / 10;
            machine.start();
            var _ = machine.computer.processor.starve(SLOWNESS);
        }
        return slowed;
    }
}
