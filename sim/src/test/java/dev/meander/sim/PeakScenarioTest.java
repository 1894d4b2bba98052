package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.Peak.Phase;
import dev.meander.testkit.KnownIssue;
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

    /** Real hosts took 49 to 68% of such a machine. */
    @Test
    void soIsOneWhoseMachineLosesOverHalfOfItsTime() {
        Peak peak = new Peak(1, 24, 3, 25);
        peak.starve(peak.cluster.clients.getFirst().computer, 0.6);
        assertThat(peak.play("calm").getFirst().failed()).isZero();

        showsFailuresFiveSecondsOn(peak.play("past").getLast().seconds().subList(5, 10));
    }

    /** Hosts that take two thirds of the servers' time stand for small machines and cold code. */
    @Test
    void serversThatCarryAboutAllThatTheyCanRecoverFromAPause() {
        Peak peak = new Peak(1, 24, 24, 25);
        peak.cluster.machines.forEach(machine -> peak.starve(machine, 0.65));
        assertThat(peak.play("calm").getFirst().failed()).isZero();
        assertThat(peak.play("calm").getFirst().failed()).isZero();

        showsFailuresFiveSecondsOn(peak.play("pause").getLast().seconds());
    }

    private static void showsFailuresFiveSecondsOn(List<OpenLoad.Second> seconds) {
        long failed = OpenLoad.Second.sum(seconds).failed();
        KnownIssue.shows(
                "failed calls",
                () -> assertThat(failed).as("failed calls, from 5 s afterwards").isZero());
    }
}
