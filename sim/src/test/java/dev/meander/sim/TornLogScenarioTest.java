package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Vouches;
import dev.meander.testkit.KnownIssue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TornLogScenarioTest {
    /** The replicas catch up by snapshots, so the heartbeat that ends their doubt changes nothing else. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDoubtThatHasEndedDoesNotReturnWithTheNextLossOfPower(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        List<Machine> all = stage.cluster.machines;
        stage.populate(10);
        all.getFirst().stop(true);
        all.getFirst().drive.image.tearLogTail(false);
        stage.world.runFor(5 * SECONDS);
        stage.populate(10);
        stage.world.runFor(SECONDS);
        stage.cluster.running().forEach(machine -> machine.stop(true));
        all.forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);

        all.forEach(machine -> machine.stop(true));
        all.subList(0, 2).forEach(Machine::start);
        stage.world.runFor(12 * SECONDS);
        Vouches.giveToAll(stage.cluster);

        assertThat(stage.cluster.running()).allMatch(machine -> machine.host().confirmed());
        stage.world.runFor(5 * SECONDS);
        stage.put(Stage.bike(0), stage.town.place());
    }

    @Test
    void twoReplicasServeThoughALossOfPowerToreOnesLog() {
        Stage stage = new Stage(1, 3, Map.of());
        List<Machine> all = stage.cluster.machines;
        stage.populate(10);
        all.forEach(machine -> machine.stop(true));
        all.getFirst().drive.image.tearLogTail(false);
        all.subList(0, 2).forEach(Machine::start);
        stage.world.runFor(12 * SECONDS);
        Vouches.giveIfAsked(stage.cluster, all.get(1));
        stage.world.runFor(20 * SECONDS);

        var search = stage.client.readNow(Question.search(stage.town.whole()));
        KnownIssue.shows("meander recover", () -> assertThat(search.error()).isNull());
    }
}
