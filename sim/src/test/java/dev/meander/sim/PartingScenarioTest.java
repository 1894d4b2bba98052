package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Vouches;
import dev.meander.sim.load.SimClient;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two servers of a range stop, and the first of them returns. */
class PartingScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    /** Only the dead one could end the doubt about the log, as no peer has run throughout. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aServerDoesNotWaitForOneThatStoppedLongAfterIt(boolean torn) {
        Stage stage = stage(5);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(Stage.key(bike(0), PLACE)));
        Machine first = holders.get(0);
        Machine second = holders.get(1);
        first.stop(true);
        stage.world.runFor(10 * SECONDS);
        List<Machine> rest = stage.cluster.running();
        rest.forEach(machine -> machine.stop(true));
        if (torn) {
            second.drive.image.tearLogTail(false);
        }
        rest.forEach(Machine::start);
        stage.world.runFor(15 * SECONDS);
        assertThat(second.host().confirmed()).isTrue();
        second.stop(true);

        assertThat(errorOnceBack(stage, first)).isNull();
        assertThat(first.host().confirmed()).isTrue();
    }

    @Test
    void aRangeServesWithOneBackOfTwoThatStoppedTogether() {
        Stage stage = stage(3);
        stage.cluster.machines.subList(0, 2).forEach(machine -> machine.stop(true));

        MeanderException error = errorOnceBack(stage, stage.cluster.machines.getFirst());
        KnownIssue.shows("meander vouch", () -> assertThat(error).isNull());
    }

    /** Each of the three has two peers to speak for it, and two silent ones. */
    @Test
    void aServerThatDiedLongAgoAndHoldsNothingIsNotMissedAfterALossOfPower() {
        Stage stage = new Stage(1, 5, Map.of("repair.after-ms", "5000"));
        stage.put(bike(0), PLACE);
        Machine dead = stage.cluster.machines.getLast();
        dead.stop(true);
        stage.cluster.await(
                "the repairs",
                300,
                () -> stage.cluster.ranges(Span.ALL).stream()
                        .noneMatch(range -> stage.cluster.holders(range).contains(dead)));
        stage.world.runFor(60 * SECONDS);
        List<Machine> four = List.copyOf(stage.cluster.running());
        four.forEach(machine -> machine.stop(true));
        four.subList(0, 2).forEach(Machine::start);

        assertThat(errorOnceBack(stage, four.get(2))).isNull();
    }

    /** The control range waits too, so each server tells only what it knows itself. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aStatusFromEitherServerLeadsToTheWait(int asked) {
        Stage stage = stage(3);
        List<Machine> machines = stage.cluster.machines;
        machines.subList(0, 2).forEach(machine -> machine.stop(true));
        assertThat(errorOnceBack(stage, machines.getFirst())).isNotNull();
        SimClient operator = stage.cluster.addClient(options -> options);
        stage.cluster.network.separate(List.of(operator.computer), List.of(machines.get(2 - asked).computer));

        CompletableFuture<ClusterStatus> status = operator.client.status();
        stage.cluster.await("a status", 11, status::isDone);

        assertThat(status.join().getProblemsList())
                .anyMatch(problem -> problem.getRemedy().contains("vouch"));
        assertThat(status.join().getNodesList())
                .filteredOn(node -> node.getName().equals("n1"))
                .extracting(ClusterStatus.Node::getState)
                .containsExactly(asked == 0 ? "waiting" : "unknown");
    }

    @Test
    void aServerThatGaveUpItsLastReplicaLongBeforeALossOfPowerIsNotCounted() {
        assertThat(errorWithThreeOfFiveHolders(60 * SECONDS)).isNull();
    }

    @Test
    void norIsOneThatHadJustGivenItUp() {
        MeanderException error = errorWithThreeOfFiveHolders(0);
        KnownIssue.shows("no more than half", () -> assertThat(error).isNull());
    }

    private static @Nullable MeanderException errorWithThreeOfFiveHolders(long nanosSinceTheSixthLeft) {
        Stage stage = stage(6);
        List<Machine> all = stage.cluster.machines;
        Key ground = Stage.key(bike(0), PLACE);
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.place(ground, List.of(all.get(0), all.get(4), all.get(5)));
        stage.place(Key.CONTROL, all.subList(0, 3));
        stage.placeHomes(all.subList(1, 4));
        stage.world.runFor(60 * SECONDS);
        stage.place(ground, List.of(all.get(0), all.get(4), all.get(2)));
        stage.world.runFor(nanosSinceTheSixthLeft);
        all.forEach(machine -> machine.stop(true));
        all.subList(0, 3).forEach(Machine::start);
        stage.world.runFor(12 * SECONDS);
        Vouches.giveToAll(stage.cluster);
        stage.world.runFor(30 * SECONDS);
        return stage.client.writeNow(SimClient.Edit.put(bike(0), PLACE)).error();
    }

    private static Stage stage(int servers) {
        Stage stage = new Stage(1, servers, Map.of("repair.after-ms", "600000"));
        stage.put(bike(0), PLACE);
        stage.world.runFor(3 * SECONDS);
        return stage;
    }

    private static @Nullable MeanderException errorOnceBack(Stage stage, Machine machine) {
        stage.world.runFor(10 * SECONDS);
        machine.start();
        stage.world.runFor(20 * SECONDS);
        return stage.client.readNow(Question.search(new Area.Circle(PLACE, 1))).error();
    }
}
