package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StaleMapScenarioTest {
    /** Polls that bring no news stand for the gap between two, in which a small cluster can do all this. */
    @Test
    void aClientFindsServersThatJoinedAfterItsLastPollThoughAllOthersAreDead() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(20);
        List<Machine> old = List.copyOf(stage.cluster.machines);
        stage.cluster.network.setCensor(message -> message.hasMap() && message.getVersion() == 0
                ? message.toBuilder()
                        .setMap(message.getMap().toBuilder().setPosition(Long.MAX_VALUE))
                        .build()
                : message);
        stage.cluster.startServers(3);
        stage.rest();
        for (Machine machine : old) {
            var _ = stage.client.client.drain(machine.toString());
        }
        stage.cluster.await(
                "the drains",
                90,
                () -> old.stream().allMatch(machine -> machine.ranges().isEmpty()));
        old.forEach(machine -> machine.stop(true));
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(SECONDS);

        SimClient.Result found = stage.client.readNow(Question.search(stage.town.whole()));

        assertThat(found.error()).isNull();
        assertThat(found.hits()).hasSize(20);
    }
}
