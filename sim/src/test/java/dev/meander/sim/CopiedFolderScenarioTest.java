package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.Rollout;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Copies of a cluster's folders that run at other addresses, and reach it. A sound disk that is given up fails the run. */
class CopiedFolderScenarioTest {
    private static final List<String> OWN_SEEDS = List.of("s1:7000", "s2:7000", "s3:7000");

    private final Stage stage = new Stage(1, 4, Map.of());
    private final World world = stage.world;
    private final SimCluster cluster = stage.cluster;
    private final List<Machine> three = List.copyOf(cluster.machines.subList(0, 3));
    private final List<String> refusals = new ArrayList<>();

    CopiedFolderScenarioTest() {
        stage.populate(10);
    }

    @Test
    void aCopyThatStartsBesideItsOriginalStops() {
        List<Machine> drill = copies(OWN_SEEDS);
        stage.populate(20);
        drill.forEach(Machine::start);
        world.runFor(5 * SECONDS);
        assertThat(drill).noneMatch(Machine::up);
        assertThat(refusals).hasSize(3).allMatch(reason -> reason.contains("on another copy of this data folder"));
        stage.finish();
    }

    @Test
    void aRecoveryThatFindsTwoServersOnOneDiskChangesNothing() {
        List<Machine> drill = copies(OWN_SEEDS);
        stage.populate(20);
        Runnable heal = cluster.network.separate(computers(drill), cluster.computers());
        drill.forEach(Machine::start);
        world.runFor(10 * SECONDS);
        heal.run();

        Operator operator = new Operator(cluster);
        operator.seeds = OWN_SEEDS;
        assertThatThrownBy(() -> operator.begin(true).await()).hasMessageContaining("run on copies of one disk");
        drill.forEach(copy -> copy.stop(false));
        stage.finish();
        assertThat(cluster.machines).allMatch(machine -> machine.drive.setAside.isEmpty());
    }

    /** The copies were made while all were stopped, and the fourth server hears them before it hears the originals. */
    @Test
    void aSecondClusterThatRunsOnCopiesProvesNoOriginalOld() {
        Machine fourth = cluster.machines.getLast();
        cluster.machines.forEach(machine -> machine.stop(false));
        List<Machine> staging = copies(OWN_SEEDS);
        staging.forEach(Machine::start);
        world.runFor(60 * SECONDS);
        assertThat(staging).allMatch(copy -> copy.host().confirmed());
        three.forEach(Machine::start);
        world.runFor(10 * SECONDS);
        stage.populate(20);

        three.forEach(machine -> machine.stop(true));
        staging.getFirst().stop(false);
        staging.getFirst().start();
        fourth.start();
        world.runFor(1500 * MILLIS);
        three.forEach(Machine::start);
        world.runFor(20 * SECONDS);
        assertThat(cluster.machines).allMatch(machine -> machine.host().confirmed());
        stage.populate(30);
        staging.forEach(copy -> copy.stop(false));
        stage.finish();
    }

    /** To the fourth server, which was off since before the copies were made, they are the originals after a move. */
    @Test
    void copiesThatAreToldToJoinALiveServerAreTakenForTheOriginals() {
        cluster.machines.forEach(machine -> machine.stop(false));
        List<Machine> copies = copies(List.of("s1:7000", "s2:7000", "s3:7000", "n4:7000"));
        three.forEach(Machine::start);
        world.runFor(10 * SECONDS);
        stage.populate(20);
        three.forEach(machine -> machine.stop(false));
        cluster.machines.getLast().start();
        copies.forEach(Machine::start);
        world.runFor(20 * SECONDS);

        SimClient.Result result = stage.client.readNow(Question.search(stage.town.whole()));
        assertThat(result.error()).isNull();
        assertThat(result.hits()).hasSize(10);
    }

    @Test
    void mostServersMayMoveWhileAllAreDown() {
        cluster.machines.forEach(machine -> machine.stop(true));
        List<Machine> moved = copies(List.of("s1:7000", "s2:7000", "s3:7000", "n4:7000"));
        cluster.machines.getLast().start();
        moved.forEach(Machine::start);
        world.runFor(20 * SECONDS);

        SimClient.Result result = stage.client.readNow(Question.search(stage.town.whole()));
        assertThat(result.error()).isNull();
        assertThat(result.hits()).hasSize(10);
    }

    @Test
    void theOldFolderOfAServerThatHasMovedStops() {
        Machine old = cluster.machines.getLast();
        old.stop(false);
        Machine moved = cluster.copy(old, "s4", List.of("n1:7000"));
        cluster.machines.set(3, moved);
        moved.start();
        stage.rest();
        stage.populate(20);

        stopWhenRefused(old);
        old.start();
        world.runFor(10 * SECONDS);
        assertThat(refusals).singleElement().asString().startsWith("n4 runs at s4:7000");
        stage.finish();
    }

    @Test
    void aServerThatMissedAMoveFollowsItThoughNeitherIsTheOthersSeed() {
        Stage small = new Stage(1, 3, Map.of());
        List<Machine> machines = small.cluster.machines;
        Runnable resume = machines.get(2).pause();
        small.world.runFor(3 * SECONDS);
        machines.get(1).stop(false);
        machines.set(1, small.cluster.copy(machines.get(1), "s2", List.of("n1:7000")));
        machines.get(1).start();
        small.world.runFor(10 * SECONDS);
        small.populate(5);

        machines.getFirst().stop(false);
        resume.run();
        small.world.runFor(30 * SECONDS);
        small.populate(10);
    }

    private List<Machine> copies(List<String> seeds) {
        List<Machine> copies = IntStream.range(0, 3)
                .mapToObj(index -> cluster.copy(three.get(index), "s" + (index + 1), seeds))
                .toList();
        copies.forEach(this::stopWhenRefused);
        copies.forEach(Machine::expectRebuild);
        return copies;
    }

    private void stopWhenRefused(Machine machine) {
        machine.install(Rollout.NEW, _ -> {}, (_, reason) -> {
            refusals.add(reason);
            machine.stop(false);
        });
    }

    private static List<Computer> computers(List<Machine> machines) {
        return machines.stream().map(machine -> machine.computer).toList();
    }
}
