package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Computer;
import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which groups of servers are a quorum, also in a cluster that servers have just joined. */
class QuorumScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Key GROUND = Stage.key(bike(0), PARIS);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aClusterThatGrowsRefusesNoWrite(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("merge.after-ms", "600000"));
        splitGround(stage);
        stage.cluster.startServers(17);
        for (long end = stage.world.now() + 15 * SECONDS; stage.world.now() < end; ) {
            stage.put(bike(stage.world.random().nextInt(100)), PARIS);
            stage.world.runFor(10 * MILLIS);
        }
    }

    @Test
    void aServerThatHasJustStartedAndIsToldToLeadRefusesNoWrite() {
        Stage stage = new Stage(1, 24, Map.of("merge.after-ms", "600000"));
        splitGround(stage);
        Machine leader = stage.leader(GROUND);
        Machine restarted = stage.cluster.holders(stage.cluster.rangeOf(GROUND)).stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow();
        restarted.stop(false);
        restarted.start();
        for (int round = 0; round < 100; round++) {
            stage.cluster.order(Order.newBuilder()
                    .setRange(stage.cluster.rangeOf(GROUND).getId())
                    .setLead(restarted.host().self().getId()));
            stage.put(bike(0), PARIS);
            stage.world.runFor(50 * MILLIS);
        }
        assertThat(stage.leader(GROUND)).isSameAs(restarted);
    }

    /** Two of seven servers with replicas are cut off, together with two that have just joined. */
    @Test
    void serversWithoutReplicasMakeUpNoQuorum() {
        Stage stage = new Stage(1, 7, Map.of("merge.after-ms", "600000"));
        splitGround(stage);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(GROUND));
        stage.place(bike(0).stored().homeKey(), holders);
        SimClient theirs = stage.cluster.addClient(options -> options);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();
        stage.cluster.network.setCensor(
                message -> message.hasSnapshot() ? message.getDefaultInstanceForType() : message);
        stage.cluster.startServers(2);
        stage.world.runFor(3 * SECONDS);

        List<Machine> island = new ArrayList<>(holders.subList(0, 2));
        island.addAll(stage.cluster.machines.subList(7, 9));
        Operator operator = cutOff(stage, island, theirs);
        stage.world.runFor(10 * SECONDS);
        stage.cluster.network.setCensor(message -> message);
        operator.recover();

        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).saved()).isFalse();
    }

    /** The first half of the servers is cut off. It has two replicas of an item's ground and of its home. */
    @ParameterizedTest
    @ValueSource(strings = {"abcabc", "abcdabcd", "aaabbb", "aabbb"})
    void halfOfTheServersOrOneOfTwoZonesServesNothingAfterARecovery(String zones) {
        Iterator<String> zone = List.of(zones.split("")).iterator();
        Stage stage = new Stage(
                1,
                zones.length(),
                new Settings(Map.of("merge.after-ms", "600000")),
                machine -> machine.setZone(zone.next()));
        splitGround(stage);
        List<Machine> machines = stage.cluster.machines;
        List<Machine> island = List.copyOf(machines.subList(0, machines.size() / 2));
        List<Machine> holders = List.of(
                machines.get(0),
                machines.get(1),
                machines.get(zones.contains("c") ? zones.lastIndexOf('c') : island.size()));
        stage.place(GROUND, holders);
        stage.place(bike(0).stored().homeKey(), holders);
        SimClient theirs = stage.cluster.addClient(options -> options);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();

        Operator operator = cutOff(stage, island, theirs);
        stage.world.runFor(10 * SECONDS);
        Operator.Run run = operator.carryOut(operator.look());
        stage.cluster.await("new ranges", 90, () -> run.hasSaid("Founding"));

        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).saved()).isFalse();
        assertThat(theirs.readNow(Question.search(new Area.Circle(PARIS, 1))).error())
                .hasMessageContaining("is unavailable");
        run.await();
        stage.put(bike(0), PARIS);
    }

    /** Gives an operator on the other side. */
    private static Operator cutOff(Stage stage, List<Machine> island, SimClient theirs) {
        Operator operator = new Operator(stage.cluster);
        List<Computer> far = new ArrayList<>(List.of(theirs.computer));
        List<Computer> near = new ArrayList<>(List.of(operator.computer, stage.client.computer));
        stage.cluster.machines.forEach(machine -> (island.contains(machine) ? far : near).add(machine.computer));
        stage.cluster.network.separate(far, near);
        return operator;
    }

    /** There are ranges enough for every server to hold some. */
    private static void splitGround(Stage stage) {
        for (int lon = -170; lon < 180; lon += 40) {
            stage.split(new Key(new Point(-20, lon).cell(), 0));
        }
        stage.rest();
    }
}
