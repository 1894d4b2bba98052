package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.cluster.Machine;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair takes replicas off disks that stay full, and gives none to a disk that has no room to spare. */
class EvacuationScenarioTest {
    private static final int BIKES = 200;

    private final Stage stage = new Stage(1, 9, Map.of("range.max-items", "20"));

    EvacuationScenarioTest() {
        stage.populate(BIKES);
        stage.rest();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSecondFullDiskStopsNoWrite(boolean completely) {
        List<Machine> holders = holdersOfSomeGround();
        fill(holders.get(0), completely);
        stage.world.runFor(50 * SECONDS);
        assertThat(heldBy(holders.get(0))).isEmpty();

        fill(holders.get(1), completely);
        stage.world.runFor(5 * SECONDS);
        stage.populate(BIKES);
    }

    @Test
    void writesResumeAfterTwoDisksOfARangeFillTogether() {
        List<Machine> holders = holdersOfSomeGround();
        fill(holders.get(0), false);
        fill(holders.get(1), false);
        stage.world.runFor(60 * SECONDS);
        stage.populate(BIKES);
    }

    @Test
    void aServerThatGetsRoomAgainTakesItsShareBack() {
        Machine full = holdersOfSomeGround().getFirst();
        fill(full, true);
        stage.world.runFor(50 * SECONDS);
        full.drive.nearlyFull--;
        full.drive.full--;
        stage.cluster.await("replicas to return", 60, () -> !heldBy(full).isEmpty());
        stage.put(bike(0), stage.town.place());
        stage.finish();
    }

    @Test
    void repairGivesNothingToATightDisk() {
        Machine tight = stage.cluster.machines.get(0);
        tight.drive.tight = true;
        stage.world.runFor(5 * SECONDS);
        List<Span> before = heldBy(tight);
        stage.cluster.machines.get(3).stop(true);
        stage.cluster.await(
                "the repair",
                90,
                () -> stage.cluster.ranges(Span.ALL).stream()
                        .allMatch(range -> stage.cluster.holders(range).size() == 3));
        // Its ranges may have split.
        assertThat(heldBy(tight)).allMatch(span -> before.stream().anyMatch(held -> held.contains(span.start())));
    }

    /** It has room to spare, but not for all the copies that are ordered at once. */
    @Test
    void aSmallDiskIsGivenNoMoreThanItHasRoomFor() {
        stage.cluster.network.setCensor(message -> message.hasSnapshot() ? Message.getDefaultInstance() : message);
        stage.cluster.startServers(1);
        Machine small = stage.cluster.machines.getLast();
        small.drive.bytesForNewReplicas = 3000;
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(30 * SECONDS);

        assertThat(heldBy(small)).isNotEmpty();
        assertThat(small.drive.stagedBytes).isLessThanOrEqualTo(small.drive.bytesForNewReplicas);
        assertThat(stage.cluster.ranges(Span.ALL))
                .as("no move waits for it")
                .allMatch(range -> range.getJoining() == 0);
    }

    private List<Machine> holdersOfSomeGround() {
        return stage.cluster.holders(stage.cluster.rangeOf(Stage.key(bike(0), stage.town.place())));
    }

    private static void fill(Machine machine, boolean completely) {
        machine.drive.nearlyFull++;
        machine.drive.full += completely ? 1 : 0;
    }

    private List<Span> heldBy(Machine machine) {
        return stage.cluster.ranges(Span.ALL).stream()
                .filter(range -> stage.cluster.holders(range).contains(machine))
                .map(Wire::span)
                .toList();
    }
}
