package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The servers of one zone are no majority of any range, so the causal clock outlives their restart. */
class ZoneRestartScenarioTest {
    private static final int BIKES = 60;

    @ParameterizedTest
    @CsvSource({"1, 2, 0", "2, 2, 20", "3, 4, 0", "4, 4, 20", "5, 8, 0", "6, 8, 20"})
    void aStreamRunsThroughTheRestartOfEachZone(long seed, int serversInAZone, int splits) {
        Stage stage = Stage.inZones(seed, "abc".repeat(serversInAZone));
        stage.populate(BIKES);
        for (int i = 0; i < splits; i++) {
            stage.split(Stage.key(Stage.bike(i), stage.town.place()));
        }
        stage.world.runFor(40 * SECONDS);

        for (int zone = 0; zone < 3; zone++) {
            List<Machine> machines = IntStream.iterate(zone, i -> i + 3)
                    .limit(serversInAZone)
                    .mapToObj(stage.cluster.machines::get)
                    .toList();
            machines.forEach(machine -> machine.stop(false));
            assertThatAStreamOutlastsTheStartOf(stage, machines);
        }
    }

    /** They have just joined, and watch each other. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void soItDoesIfTheServersHaveNoReplicas(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.populate(BIKES);
        DropScenarios.withoutPlanner(stage);
        stage.cluster.equip(machine -> machine.setZone("new"));
        stage.cluster.startServers(8);
        stage.world.runFor(2 * SECONDS);
        List<Machine> zone = stage.cluster.machines.subList(3, 11);

        zone.forEach(machine -> machine.stop(false));

        assertThatAStreamOutlastsTheStartOf(stage, zone);
    }

    /** The two ends of the move are voters of one range, but not of the same half of its joint configuration. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void soItDoesIfTheyStoppedAmidAMoveBetweenThem(long seed) {
        Stage stage = Stage.inZones(seed, "abcabc");
        stage.populate(BIKES);
        stage.world.runFor(40 * SECONDS);
        List<Machine> machines = stage.cluster.machines;
        RangeDescriptor range = stage.cluster.rangeOf(Key.FIRST);
        Machine from = stage.cluster.holders(range).stream()
                .filter(machine -> machine != stage.leader(Key.FIRST))
                .findFirst()
                .orElseThrow();
        Machine to = machines.get((machines.indexOf(from) + 3) % 6);
        stage.cluster.order(Order.newBuilder()
                .setRange(range.getId())
                .setMove(Order.Move.newBuilder()
                        .setAdd(to.host().self().getId())
                        .setRemove(from.host().self().getId())));
        for (int waited = 0; stage.cluster.rangeOf(Key.FIRST).getMembers().getOldVotersCount() == 0; waited++) {
            assertThat(waited).isLessThan(100_000);
            stage.world.runFor(MILLIS / 10);
        }
        Runnable heal = stage.cluster.network.cut(List.of(from.computer, to.computer), stage.cluster.computers());
        stage.world.runFor(MILLIS);

        from.stop(false);
        to.stop(false);
        heal.run();

        assertThatAStreamOutlastsTheStartOf(stage, List.of(from, to));
    }

    private static void assertThatAStreamOutlastsTheStartOf(Stage stage, List<Machine> machines) {
        stage.world.runFor(4 * SECONDS);
        SimClient reader = stage.cluster.addClient(options -> options.withPageBytes(50));
        List<Result> results = new ArrayList<>();
        reader.read(Question.search(stage.town.whole()).as(Kind.STREAM), new Pace(200 * MILLIS, 0), results::add);
        stage.world.runFor(300 * MILLIS);

        machines.forEach(Machine::start);
        stage.cluster.await("the stream's end", 30, () -> !results.isEmpty());

        assertThat(results.getFirst().error()).isNull();
        assertThat(results.getFirst().hits()).hasSize(BIKES);
        assertThat(stage.cluster.machines)
                .allMatch(machine -> machine.host().calls().causalClock().now() < 3600 * SECONDS);
    }
}
