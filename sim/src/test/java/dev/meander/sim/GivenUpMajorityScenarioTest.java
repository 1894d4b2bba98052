package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A majority that is cut off cannot know that a recovery has given it up. That is outside the fault model. */
class GivenUpMajorityScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);

    @Test
    void twoServersThatWereOnlyCutOffGoOnAfterARecovery() {
        Stage stage = new Stage(1, 3, Map.of());
        List<Machine> pair = List.copyOf(stage.cluster.machines.subList(0, 2));
        SimClient theirs = stage.cluster.addClient(options -> options);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();
        stage.cluster.startServers(1);
        Machine spare = stage.cluster.machines.getLast();
        Operator operator = new Operator(stage.cluster);
        stage.cluster.network.separate(
                List.of(pair.getFirst().computer, pair.getLast().computer, theirs.computer),
                List.of(
                        stage.cluster.machines.get(2).computer,
                        spare.computer,
                        operator.computer,
                        stage.client.computer));
        stage.world.runFor(5 * SECONDS);
        assertThat(operator.recover().givenUp()).containsExactly("n1", "n2");

        assertThat(theirs.writeNow(Edit.put(bike(1), PARIS)).saved()).isTrue();
        assertThat(stage.client.readNow(Question.get(bike(0))).hits()).hasSize(1);
        SimClient.Result lost = stage.client.readNow(Question.get(bike(1)));
        assertThat(lost.error()).isNull();
        assertThat(lost.hits()).isEmpty();
    }
}
