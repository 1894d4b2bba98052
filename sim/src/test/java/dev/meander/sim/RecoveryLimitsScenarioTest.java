package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.ClientOptions;
import dev.meander.server.config.Setting;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.History;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery must not lose, or bring back, without a word. In each case n3 has stopped before the last write. */
class RecoveryLimitsScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);

    private final Stage stage = new Stage(1, 3, Map.of());
    private final SimCluster cluster = stage.cluster;
    private final Operator operator = new Operator(cluster);
    private final Machine n1 = cluster.machines.get(0);
    private final Machine n2 = cluster.machines.get(1);
    private final Machine n3 = cluster.machines.get(2);
    private final SimClient client = new SimClient(
            stage.world,
            cluster.network,
            cluster.network.add("owner", 0),
            ClientOptions.of("n1:7000,n2:7000,n3:7000"),
            new History(),
            cluster.settings.nanos(Setting.RETENTION_MS));

    RecoveryLimitsScenarioTest() {
        write(Edit.put(bike(0), PARIS));
        n3.stop(true);
    }

    @Test
    void anItemOfWhichNoDiskHasATraceIsNotNamed() {
        write(Edit.put(bike(1), PARIS));
        Findings findings = recoverFromTheOldCopy();
        assertThat(served()).containsExactly("b0");
        assertThat(findings.gone().first()).isEmpty();
    }

    @Test
    void aDeleteOfWhichNoDiskHasATraceIsUndone() {
        write(new Edit(bike(0), null, 0, Change.Condition.NONE));
        recoverFromTheOldCopy();
        assertThat(served()).containsExactly("b0");
    }

    @Test
    void aRunLosesNoMoreThanItsPlanShowed() {
        Findings shown = lookAndLoseTheBestCopy();
        restartTheOthers();
        assertWaitsForTheBestCopy(shown);
    }

    /** The server is empty, and so is not among those that would be given up. */
    @Test
    void aRunIsHeldToASetAsideFolderThatItsPlanShowed() {
        write(Edit.put(bike(1), PARIS));
        List.of(n1, n2).forEach(machine -> machine.stop(true));
        n1.wipe();
        n2.drive.setAside();
        cluster.machines.forEach(Machine::start);
        Findings shown = operator.look();
        n2.stop(false);
        assertWaitsForTheBestCopy(shown);
    }

    @Test
    void aNewPlanAgreesToTheGreaterLoss() {
        lookAndLoseTheBestCopy();
        operator.carryOut(operator.look()).await();
        assertThat(served()).containsExactly("b0");
    }

    @Test
    void seedsThatAreAllEmptyFoundNothing() {
        List.of(n1, n3).forEach(machine -> machine.stop(true));
        List.of(n1, n3).forEach(Machine::wipe);
        List.of(n1, n3).forEach(Machine::start);
        operator.seeds = List.of(n1.computer.address(), n3.computer.address());
        assertThatThrownBy(operator::look).hasMessageContaining("has any data of a cluster");

        new Operator(cluster).recover();
        assertThat(served()).containsExactly("b0");
    }

    /** The plan showed n2 as silent too, and no copy at all. */
    @Test
    void aPlanOfAnEarlierOutageAgreesToNothing() {
        n3.start();
        stage.world.runFor(10 * SECONDS);
        List.of(n2, n3).forEach(machine -> machine.stop(false));
        Findings earlier = operator.look();
        List.of(n2, n3).forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        n3.stop(true);
        stage.world.runFor(10 * SECONDS);
        lookAndLoseTheBestCopy();

        assertWaitsForTheBestCopy(earlier);
    }

    @Test
    void aFolderThatIsLostDuringTheRunStopsIt() {
        write(Edit.put(bike(1), PARIS));
        List.of(n1, n2).forEach(machine -> machine.stop(true));
        n1.wipe();
        n2.drive.setAside();
        cluster.machines.forEach(Machine::start);
        Operator.Run run = operator.carryOut(operator.look());
        cluster.await("the fence", 60, () -> run.hasSaid("Fencing"));
        n2.drive.setAside.clear();

        assertThatThrownBy(run::await).hasMessageContaining("no longer what plan");
    }

    /** The first run's fence has given up the disk of the best copy, so the second does not count it as silent. */
    @Test
    void aRerunIsHeldToTheCopiesOfItsPlan() {
        DiskImage old = n1.drive.image.copy();
        write(Edit.put(bike(1), PARIS));
        List.of(n1, n2).forEach(machine -> machine.stop(true));
        n1.restore(old);
        List.of(n1, n2).forEach(machine -> machine.drive.setAside());
        cluster.machines.forEach(Machine::start);
        Findings shown = operator.look();
        Operator.Run first = operator.carryOut(shown);
        cluster.network.setCensor(
                message -> message.getRecovery().hasRevive() ? Message.getDefaultInstance() : message);
        cluster.await("the fence", 120, () -> first.hasSaid("Founding"));
        first.interrupt();
        n2.stop(true);
        stage.world.runFor(SECONDS);
        cluster.network.setCensor(message -> message);

        assertWaitsForTheBestCopy(shown);
    }

    /** The comparison may need any set-aside folder, for an item that was moving. */
    @ParameterizedTest
    @ValueSource(strings = {"stops", "stops after a look", "stops, returns and stops", "returns empty"})
    void aRunThatResumesAfterTheFoundingIsHeldToItsPlanToo(String source) {
        List.of(n1, n2).forEach(machine -> machine.stop(true));
        List.of(n1, n2).forEach(machine -> machine.drive.setAside());
        cluster.machines.forEach(Machine::start);
        cluster.network.setCensor(message -> message.getRecovery().hasHold() ? Message.getDefaultInstance() : message);
        Findings shown = operator.look();
        Operator.Run first = operator.carryOut(shown);
        cluster.await("the new ranges", 120, () -> first.hasSaid("Holding writes"));
        first.interrupt();
        cluster.network.setCensor(message -> message);
        stage.world.runFor(10 * SECONDS);
        if (source.equals("stops, returns and stops")) {
            n2.stop(true);
            stage.world.runFor(10 * SECONDS);
            assertThat(List.of(looksAndMisses("n2"), looksAndMisses("n2"))).containsOnly(true);
            n2.start();
            stage.world.runFor(10 * SECONDS);
        }
        if (source.equals("stops after a look") || source.equals("stops, returns and stops")) {
            assertThat(looksAndMisses("n2")).isFalse();
            shown = operator.look();
        }
        n2.stop(true);
        if (source.equals("returns empty")) {
            n2.wipe();
            n2.start();
        }
        stage.world.runFor(10 * SECONDS);

        assertThatThrownBy(operator.carryOut(shown)::await).hasMessageContaining("no longer what plan");

        assertThat(looksAndMisses("n2")).isTrue();
        operator.begin(true).await();
        assertThat(served()).containsExactly("b0");
    }

    private boolean looksAndMisses(String server) {
        Operator.Run look = operator.begin(false);
        look.await();
        return look.hasSaid("No answer from " + server);
    }

    private Findings lookAndLoseTheBestCopy() {
        write(Edit.put(bike(1), PARIS));
        n3.drive.setAside();
        n1.stop(true);
        n1.wipe();
        n1.start();
        n3.start();
        Findings shown = operator.look();
        assertThat(shown.lost().getFirst().copies().getFirst().server()).isEqualTo("n2");
        n2.stop(false);
        return shown;
    }

    private void restartTheOthers() {
        List.of(n1, n3).forEach(machine -> machine.stop(true));
        List.of(n1, n3).forEach(Machine::start);
    }

    private void assertWaitsForTheBestCopy(Findings shown) {
        assertThatThrownBy(operator.carryOut(shown)::await).hasMessageContaining("no longer what plan");
        n2.start();
        operator.recover();
        assertThat(served()).as("the best copy's items").contains("b1");
    }

    private Findings recoverFromTheOldCopy() {
        List.of(n1, n2).forEach(machine -> machine.stop(true));
        List.of(n1, n2).forEach(Machine::wipe);
        cluster.machines.forEach(Machine::start);
        return operator.recover();
    }

    private void write(Edit edit) {
        assertThat(client.writeNow(edit).error()).isNull();
        stage.world.runFor(2 * SECONDS);
    }

    private List<String> served() {
        SimClient.Result result = client.readNow(Question.search(new Area.Circle(PARIS, 1000)));
        assertThat(result.error()).isNull();
        return result.hits().stream().map(hit -> hit.item().id()).toList();
    }
}
