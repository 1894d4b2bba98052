package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One failure delays writes and refuses none, however long the settings make leases and elections. */
class LongLeaseScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    @ParameterizedTest
    @CsvSource({"6000,10,false", "6000,10,true", "20000,10,false", "20000,10,true", "2000,60,true", "2000,60,false"})
    void aServersDeathRefusesNoWrite(String leaseMs, String electionTicks, boolean killLeader) {
        Stage stage = new Stage(1, 3, Map.of("lease.ms", leaseMs, "raft.election-ticks", electionTicks));
        SimClient writer = stage.cluster.addClient(options -> options.withTimeout(Duration.ofSeconds(40)));
        assertThat(writer.writeNow(Edit.put(bike(0), PLACE)).error()).isNull();
        Machine leader = stage.leader(key(bike(0), PLACE));
        Machine victim = stage.cluster.running().stream()
                .filter(machine -> machine.equals(leader) == killLeader)
                .findFirst()
                .orElseThrow();
        victim.stop(true);

        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < 250; i++) {
            writer.write(List.of(Edit.put(bike(i), PLACE)), outcomes::addAll);
            stage.world.runFor(100 * MILLIS);
        }
        stage.world.runFor(20 * SECONDS);
        assertThat(outcomes).hasSize(250).extracting(Outcome::error).containsOnlyNulls();
        victim.start();
        stage.finish();
    }

    @Test
    void norDoesItWithTheLongestLeaseAndManyRanges() {
        Stage stage = new Stage(2, 3, Map.of("lease.ms", "60000", "range.max-items", "50"));
        stage.populate(300);
        stage.rest();
        SimClient writer = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMinutes(5)));
        List<Outcome> outcomes = new ArrayList<>();
        int writes = 3000;
        for (int i = 0; i < writes; i++) {
            if (i == 100) {
                stage.cluster.running().getFirst().stop(true);
            }
            Edit put = Edit.put(bike(stage.world.random().nextInt(3000)), stage.town.place());
            writer.write(List.of(put), outcomes::addAll);
            stage.world.runFor(25 * MILLIS);
        }
        stage.cluster.await("all writes", 300, () -> outcomes.size() == writes);

        long failed = outcomes.stream().filter(outcome -> !outcome.saved()).count();
        assertThat(failed).as("writes that failed").isZero();
    }

    /** A retry waits behind its own first attempt, and must still find its receipt. */
    @Test
    void aLeaseThatOutlastsTheRetentionLeavesNoWriteInDoubt() {
        Stage stage = new Stage(1, 3, Map.of("lease.ms", "60000", "notes.retention-ms", "10000"));
        SimClient writer = stage.cluster.addClient(options -> options.withTimeout(Duration.ofSeconds(150)));
        assertThat(writer.writeNow(Edit.put(bike(0), PLACE)).error()).isNull();
        stage.world.runFor(2 * SECONDS);
        stage.cluster.running().getFirst().stop(true);
        stage.world.runFor(4 * SECONDS);
        List<Outcome> outcomes = new ArrayList<>();
        writer.write(List.of(Edit.put(bike(1), PLACE)), outcomes::addAll);
        stage.world.runFor(SECONDS);
        assertThat(outcomes).isEmpty();
        stage.cluster.network.resetLinks(1);

        // These need no ground, and move the home's versions on.
        for (int i = 2; i < 300; i++) {
            writer.write(List.of(new Edit(bike(i), null, 0, Condition.NONE)), outcomes::addAll);
            stage.world.runFor(250 * MILLIS);
        }
        stage.world.runFor(20 * SECONDS);

        assertThat(outcomes).hasSize(299).extracting(Outcome::error).containsOnlyNulls();
    }
}
