package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.SlowedCluster.Shape;
import dev.meander.sim.cluster.Machine;
import dev.meander.testkit.KnownIssue;
import org.junit.jupiter.api.Test;

/** All servers restart under load. The time of a read from the disk stands for the size of a range. */
class FullRestartScenarioTest {
    @Test
    void noCallFailsTenSecondsLaterIfRangesAreQuickToLoad() {
        assertThat(failedAfterTenSeconds(500 * MILLIS)).isZero();
    }

    @Test
    void norIfTheServersAreFull() {
        int failed = failedAfterTenSeconds(4 * SECONDS);
        KnownIssue.shows(
                "failed calls", () -> assertThat(failed).as("failed calls").isZero());
    }

    private static int failedAfterTenSeconds(long readNanos) {
        SlowedCluster slowed = new SlowedCluster(new Shape(3, 20, 1, 10, 30, 0, 0));
        assertThat(slowed.run(3, 1)).as("%s", slowed.report).isZero();
        for (Machine machine : slowed.cluster.machines) {
            machine.stop(false);
            machine.drive.readNanos = readNanos;
        }
        slowed.cluster.machines.forEach(Machine::start);
        slowed.run(10, 1);
        return slowed.run(10, 1);
    }
}
