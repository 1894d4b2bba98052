package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.Computer;
import dev.meander.wire.Failure;
import dev.meander.wire.MapRequest;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StaleMapScenarioTest {
    /** The server starts with the ranges that it had, which tile the keys, and has yet to hear that they have moved. */
    @Test
    void aRestartedServersOldMapSendsNoSearchToAFormerOwner() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(20);
        Machine former = stage.cluster.machines.getFirst();
        former.stop(true);
        stage.cluster.startServers(1);
        stage.cluster.await(
                "the repair",
                120,
                () -> stage.cluster.machines.getLast().ranges().size()
                        == stage.cluster.ranges(Span.ALL).size());
        stage.world.runFor(20 * SECONDS);
        List<Computer> others = stage.cluster.running().stream()
                .map(machine -> machine.computer)
                .toList();
        stage.cluster.network.separate(List.of(former.computer), others);
        former.start();

        // The client changes its source whenever a poll fails.
        long feed = former.host()
                .map()
                .changesSince(MapRequest.getDefaultInstance())
                .getFeed();
        boolean[] told = {false};
        stage.cluster.network.setCensor(
                message -> message.hasMapReply() && message.getMapReply().getFeed() != feed && !told[0]
                        ? message.toBuilder()
                                .setFailure(Wire.failure(Failure.Code.OVERLOADED, "refused by the scenario"))
                                .build()
                        : message);
        List<Message> reads = new ArrayList<>();
        stage.cluster.network.tap((from, to, message) -> {
            told[0] |= from == former.computer && to == stage.client.computer && message.hasMapReply();
            if (to == former.computer && (message.hasQuery() || message.hasPing()) && from == stage.client.computer) {
                reads.add(message);
            }
        });
        stage.cluster.await("a poll of the former owner", 20, () -> told[0]);
        for (int i = 0; i < 100; i++) {
            stage.world.runFor(100 * MILLIS);
            assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                    .hasSize(20);
        }

        assertThat(reads).isEmpty();
    }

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
