package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.protocol.RangeKind;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Computer;
import dev.meander.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that have lost touch with most of a cluster of seven. The first three hold an item's ground and its home. */
class CutOffScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Question AT_PARIS = Question.search(new Area.Circle(PARIS, 1));

    private final Stage stage = new Stage(1, 7, Map.of("merge.after-ms", "600000"));
    private final SimClient theirs = stage.cluster.addClient(options -> options);
    private final Operator operator = new Operator(stage.cluster);
    private final List<Machine> holders;
    private final List<Machine> others = new ArrayList<>(stage.cluster.machines);

    /** There are ranges enough for every server to hold some. */
    CutOffScenarioTest() {
        for (int lon = -170; lon < 180; lon += 40) {
            stage.split(new Key(new Point(-20, lon).cell(), 0));
        }
        stage.rest();
        holders = stage.cluster.holders(stage.cluster.rangeOf(Stage.key(bike(0), PARIS)));
        others.removeAll(holders);
        stage.place(bike(0).stored().homeKey(), holders);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();
        assertThat(theirs.readNow(AT_PARIS).hits()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aMajorityThatWasOnlyCutOffServesNothingAfterARecovery(int bystanders) {
        List<Machine> island = new ArrayList<>(holders.subList(0, 2));
        island.addAll(others.subList(0, bystanders));
        cutOff(island);
        operator.recover();
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).saved()).isFalse();
        assertThat(theirs.readNow(AT_PARIS).error()).hasMessageContaining("is unavailable");
    }

    /** The pair has most of the cluster behind it until the run fences, and is wrongly taken for out of everybody's reach. */
    @Test
    void aRecoveryWaitsOutTheLease() {
        List<Machine> pair = holders.subList(0, 2);
        stage.cluster.network.separate(computers(pair), List.of(operator.computer, holders.getLast().computer));
        stage.world.runFor(3 * SECONDS);
        stage.cluster.network.setCensor(message -> message.getRelayTo() == 0
                ? message
                : message.toBuilder().clearRelayTo().setCancel(0).build());
        Operator.Run run = operator.begin(true);
        stage.cluster.await("the fence", 60, () -> run.hasSaid("Fencing"));
        cutOff(pair);
        assertThat(theirs.readNow(AT_PARIS).hits()).hasSize(1);

        stage.cluster.await("new ranges", 60, () -> run.hasSaid("Founding"));
        assertThat(pair.stream().flatMap(machine -> machine.ranges().stream()))
                .noneMatch(local -> local.leading() && RangeKind.of(local.hint().getRange()) != RangeKind.CONTROL);
        run.await();
    }

    @Test
    void halfOfTheClusterGoesOnWithTwoReplicasOfThree() {
        holders.getLast().stop(true);
        others.subList(0, 2).forEach(machine -> machine.stop(true));
        assertServesOn();
    }

    @Test
    void aRangeWithAllItsReplicasNeedsOtherServersOnlyToGoOnWriting() {
        List<Runnable> resumes = others.stream().map(Machine::pause).toList();
        stage.world.runFor(12 * SECONDS);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();
        stage.world.runFor(10 * SECONDS);
        assertThat(theirs.readNow(AT_PARIS).hits()).hasSize(1);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).hasMessageContaining("no more than half");
        resumes.getFirst().run();
        assertServesOn();
    }

    @Test
    void theLastThreeServersAreRecoveredWithAllThatTheyHave() {
        others.forEach(machine -> machine.stop(true));
        stage.world.runFor(20 * SECONDS);
        operator.recover();
        assertServesOn();
    }

    @Test
    void aMajorityThatHasStoppedServesAgainWhenHalfOfTheClusterIsBack() {
        holders.getLast().stop(true);
        List<Runnable> resumes = others.stream().map(Machine::pause).toList();
        stage.world.runFor(10 * SECONDS);
        assertThat(theirs.readNow(AT_PARIS).error()).isNotNull();
        resumes.subList(0, 2).forEach(Runnable::run);
        assertServesOn();
    }

    @Test
    void theLastTwoServersAreRecoveredWithAllThatTheyHave() {
        holders.getLast().stop(true);
        others.forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * SECONDS);
        operator.recover();
        assertServesOn();
    }

    @Test
    void threeReplicasThatWereOnlyCutOffServeNothingAfterARecovery() {
        cutOff(holders);
        Operator.Run run = operator.carryOut(operator.look());
        stage.cluster.await("new ranges", 60, () -> run.hasSaid("Founding"));
        assertServesNothing();
        run.await();
        assertServesNothing();

        holders.forEach(machine -> machine.stop(true));
        holders.forEach(Machine::start);
        stage.world.runFor(5 * SECONDS);
        assertServesNothing();
    }

    @Test
    void theLastThreeServersAreRecoveredAfterTheyHaveStopped() {
        others.forEach(machine -> machine.stop(true));
        stage.world.runFor(60 * SECONDS);
        operator.recover();
        assertServesOn();
    }

    @Test
    void aRangeWithAllItsReplicasAnswersThoughMostOfTheClusterIsOutOfReach() {
        List<Runnable> resumes = others.stream().map(Machine::pause).toList();
        stage.world.runFor(60 * SECONDS);
        MeanderException error = theirs.readNow(AT_PARIS).error();
        resumes.getFirst().run();
        assertServesOn();
        KnownIssue.shows("no more than half", () -> assertThat(error).isNull());
    }

    @Test
    void aRangeWithAMajorityServesThoughMostOfTheClusterIsOutOfReach() {
        holders.getLast().stop(true);
        others.forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * SECONDS);
        MeanderException error = theirs.readNow(AT_PARIS).error();
        KnownIssue.shows("no more than half", () -> assertThat(error).isNull());
    }

    private void assertServesNothing() {
        assertThat(theirs.readNow(AT_PARIS).error()).hasMessageContaining("is unavailable");
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).saved()).isFalse();
    }

    private void assertServesOn() {
        stage.world.runFor(20 * SECONDS);
        assertThat(theirs.readNow(AT_PARIS).hits()).hasSize(1);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();
    }

    private void cutOff(List<Machine> island) {
        List<Computer> far = computers(island);
        List<Computer> near = computers(stage.cluster.machines);
        near.removeAll(far);
        near.addAll(List.of(operator.computer, stage.client.computer));
        far.add(theirs.computer);
        stage.cluster.network.separate(far, near);
    }

    private static List<Computer> computers(List<Machine> machines) {
        return new ArrayList<>(
                machines.stream().map(machine -> machine.computer).toList());
    }
}
