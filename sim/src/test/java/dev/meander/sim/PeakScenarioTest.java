package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.Peak.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A small form of {@code sim/simulate peak}. */
class PeakScenarioTest {
    /** Ranges that stay out fail some hundreds of the 55,000 calls. */
    @Test
    void rangesServeWithoutAZoneThoughAServerOfTheirsLosesHalfOfItsTime() {
        Peak peak = new Peak(1, 24, 24, 10);
        for (int server : List.of(6, 12, 18)) {
            peak.starve(peak.cluster.machines.get(server), 0.55);
        }

        assertThat(peak.play("cut").stream().mapToLong(Phase::failed).sum()).isLessThan(20);
    }

    /** Their servers see no queue, and go on inviting more. */
    @Test
    void clientsThatFillTheirOwnNetworkAreSoonServedAgain() {
        List<Phase> phases = new Peak(1, 24, 3, 25).play("past");

        long millis = OpenLoad.Second.sum(phases.getLast().seconds())
                .searches()
                .goodMillis
                .getValueAtPercentile(99);
        assertThat(millis).as("p99 after the overload").isLessThan(2000);
    }
}
