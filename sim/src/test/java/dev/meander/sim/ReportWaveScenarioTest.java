package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.cluster.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster so large that one report from each server is a long queue. */
class ReportWaveScenarioTest {
    private final Stage stage = new Stage(4, 255, Map.of());
    private final Machine leader = stage.leader(Key.CONTROL);
    private final List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));

    /** Its followers wait 2 s. No server has learnt to rest yet. */
    @Test
    void aControlLeaderThatTurnsSlowIsHeardWithTimeToSpare() {
        long from = leader.host().self().getId();
        long to = control.stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow()
                .host()
                .self()
                .getId();
        long[] sent = {stage.world.now()};
        stage.cluster.network.setCensor(message -> {
            if (message.getPeer().getFrom() == from && message.getPeer().getTo() == to) {
                sent[0] = stage.world.now();
            }
            return message;
        });
        control.forEach(machine -> machine.computer.processor.setPrices(3 * MILLIS, 0));

        for (long waited = 0; waited < 6 * SECONDS; waited += 50 * MILLIS) {
            stage.world.runFor(50 * MILLIS);
            assertThat(stage.world.now() - sent[0]).isLessThan(1500 * MILLIS);
        }
        assertThat(leader.host().leadsControl()).isTrue();
    }

    @Test
    void aServerThatIsCutFromTheLeaderFindsADetourBeforeItCountsAsDown() {
        Machine cut = stage.cluster.machines.stream()
                .filter(machine -> !control.contains(machine))
                .findFirst()
                .orElseThrow();
        stage.cluster.network.separate(List.of(cut.computer), List.of(leader.computer));

        for (int look = 0; look < 40; look++) {
            stage.world.runFor(100 * MILLIS);
            assertThat(stage.problems()).noneMatch(problem -> problem.contains("down"));
        }
    }
}
