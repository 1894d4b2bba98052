package dev.meander.sim;

import static dev.meander.sim.world.World.MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.SlowedCluster.Shape;
import dev.meander.sim.world.Computer;
import dev.meander.testkit.KnownIssue;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Many servers are short of processor time at once, and how they react must not keep them so. */
class SharedOverloadScenarioTest {
    private static final int SERVERS = 18;
    private static final Shape SMALL = new Shape(SERVERS, 20, 6, 20, 75, 300 * MICROS, 200);

    /** Few calls at a high price, so that a thread can run it. A link has about as many as in a cluster of 400. */
    private static final Shape LARGE = new Shape(120, 5, 1, 3, 11, 1300 * MICROS, 1000);

    @Test
    void fewStepAsideNoCallFailsAndAllComeBack() {
        SlowedCluster slowed = new SlowedCluster(SMALL);
        int failed = slowed.run(30, 6) + slowed.run(10, 1);

        assertThat(failed).as("%s", slowed.report).isZero();
        assertThat(slowed.mostAside).as("%s", slowed.report).isBetween(1, SERVERS / 3);
        slowed.loads.forEach(load -> load.run(0, 0));
        slowed.cluster.await("the last straggler's return", 32, slowed.aside::isEmpty);
    }

    @Test
    void noCallFailsAsAZoneOfSlowedServersIsCutOffAndReturns() {
        SlowedCluster slowed = new SlowedCluster(SMALL);
        int failed = slowed.run(3, 1);
        Runnable heal = slowed.cutOffAZone();
        failed += slowed.run(20, 3);
        heal.run();
        failed += slowed.run(20, 3);

        assertThat(failed).as("%s", slowed.report).isZero();
        assertThat(slowed.mostAside).as("%s", slowed.report).isLessThanOrEqualTo(SERVERS / 3);
    }

    @Test
    void norDoesOneIfTheOtherZonesAreShortOfProcessorTime() {
        SlowedCluster slowed = new SlowedCluster(new Shape(9, 20, 6, 20, 75, 500 * MICROS, 200));
        String lost = slowed.cluster.machines.getLast().zone();
        slowed.cluster.machines.stream()
                .filter(machine -> !machine.zone().equals(lost))
                .forEach(machine -> machine.computer.processor.starve(3));
        assertThat(slowed.runAsSlowed(6)).as("%s", slowed.report).isZero();

        var _ = slowed.cutOffAZone();
        int failed = slowed.runAsSlowed(10);
        KnownIssue.shows(
                "failed calls", () -> assertThat(failed).as("failed calls").isZero());
    }

    @Test
    void aLargeClusterSettlesAfterAnOverloadAndAfterAZonesReturn() {
        SlowedCluster slowed = new SlowedCluster(LARGE);
        assertThat(slowed.run(15, 5)).as("calls that the overload fails").isPositive();
        slowed.run(3, 1);
        int later = slowed.run(15 - 3, 1);
        KnownIssue.shows(
                "over 3 s after",
                () -> assertThat(later).as("calls that fail over 3 s after it").isZero());
        assertThat(slowed.run(5, 1)).as("%s", slowed.report).isZero();

        Runnable heal = slowed.cutOffAZone();
        slowed.run(10, 2);
        heal.run();
        slowed.run(10, 2);
        assertSettles(slowed);

        Set<Computer> recorders = new HashSet<>();
        var _ = slowed.cluster.network.tap((_, to, message) -> {
            if (message.getPeer().hasPairReport()) {
                recorders.add(to);
            }
        });
        slowed.cluster.machines.getLast().stop(true);
        slowed.run(4, 1);
        assertThat(recorders).as("told of the pairs that a later failure makes").hasSizeBetween(1, 15);
    }

    private static void assertSettles(SlowedCluster slowed) {
        slowed.run(15, 1);
        assertThat(slowed.run(5, 1)).as("%s", slowed.report).isZero();
    }
}
