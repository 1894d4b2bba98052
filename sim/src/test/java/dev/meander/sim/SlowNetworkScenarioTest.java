package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.SlowedCluster.Shape;
import dev.meander.sim.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Packets come late and yet steadily, so that no server looks silent. */
class SlowNetworkScenarioTest {
    private static final int STEPS = 20;

    @ParameterizedTest
    @CsvSource({"3, 300", "3, 700", "6, 700"})
    void aServerWhosePacketsAreLateStepsAsideUntilTheyAreNot(int servers, int lateMs) {
        SlowedCluster slowed = cluster(servers);
        Machine late = delayOne(slowed, lateMs);

        assertThat(slowed.run(40, 1)).as("%s", slowed.report).isZero();
        assertThat(slowed.aside).containsExactly(late.host().self().getId());

        slowed.cluster.network.lag(late.computer, -lateMs * MILLIS);
        assertThat(slowed.run(15, 1)).as("%s", slowed.report).isZero();
        assertThat(slowed.aside).isEmpty();
    }

    @Test
    void itStepsDownWhereAHandOverWouldTakeTooLong() {
        SlowedCluster slowed = cluster(6);
        Machine late = delayOne(slowed, 7000);

        assertThat(late.ranges()).isNotEmpty().noneMatch(range -> range.leading());
        slowed.run(10, 1);
        assertThat(slowed.run(20, 1)).as("%s", slowed.report).isZero();
    }

    /** Its ranges have no leader that others can use for longer than a write waits for an election. */
    @Test
    void noCallFailsAsItsPacketsBeginToComeSecondsLate() {
        SlowedCluster slowed = new SlowedCluster(new Shape(6, 4, 1, 30, 10, 0, 0));
        assertThat(slowed.run(3, 1)).as("%s", slowed.report).isZero();
        var _ = delayOne(slowed, 7000);

        assertThat(slowed.run(10, 1)).as("%s", slowed.report).isZero();
    }

    @Test
    void noneDoesIfAllPacketsAreLate() {
        SlowedCluster slowed = cluster(6);
        slowed.cluster.machines.forEach(machine -> slowed.cluster.network.lag(machine.computer, 100 * MILLIS));
        slowed.run(10, 1);

        slowed.mostAside = 0;
        slowed.run(20, 1);
        assertThat(slowed.mostAside).as("%s", slowed.report).isZero();
    }

    @Test
    void callsSucceedBesideAZoneWhosePacketsAreLate() {
        SlowedCluster slowed = cluster(9);
        String zone = slowed.cluster.machines.getLast().zone();
        delay(
                slowed,
                slowed.cluster.machines.stream()
                        .filter(machine -> machine.zone().equals(zone))
                        .toList(),
                700);

        assertThat(slowed.run(30, 1)).as("%s", slowed.report).isZero();
        assertThat(slowed.aside).hasSize(3);
    }

    private static Machine delayOne(SlowedCluster slowed, int lateMs) {
        Machine late = slowed.cluster.machines.getLast();
        delay(slowed, List.of(late), lateMs);
        return late;
    }

    /** Over 4 s, since a sudden delay begins with a silence. */
    private static void delay(SlowedCluster slowed, List<Machine> late, int lateMs) {
        for (int step = 0; step < STEPS; step++) {
            late.forEach(machine -> slowed.cluster.network.lag(machine.computer, lateMs * MILLIS / STEPS));
            slowed.cluster.world.runFor(200 * MILLIS);
        }
    }

    private static SlowedCluster cluster(int servers) {
        return new SlowedCluster(new Shape(servers, 4, 1, 10, 10, 0, 0));
    }
}
