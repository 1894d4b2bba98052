package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery that has much to read. */
class RebuildScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Key BORDER = new Key(Math.max(PARIS.cell(), SYDNEY.cell()), 0);
    private static final int ITEMS = 30;

    /** The homes would make up for a wrong rebuild, but count it as a disagreement. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDropInTheLogTakesItsLayerFromEveryPage(boolean splits) {
        Stage stage = new Stage(1, 3, Map.of("checkpoint.ms", "20000"));
        List<Machine> machines = stage.cluster.machines;
        for (int i = 0; i < ITEMS; i++) {
            Point place = i % 2 == 0 ? PARIS : SYDNEY;
            stage.client.writeNow(new Edit(bike(i), place, 100_000, Condition.NONE));
            stage.client.writeNow(new Edit(new Name("lockers", "l" + i), place, 100_000, Condition.NONE));
        }
        stage.world.runFor(45 * SECONDS);
        Machine last = machines.getLast();
        last.drive.checkpointsHang = true;
        stage.put(new Name("lockers", "l0"), SYDNEY);
        CompletableFuture<Long> drop = stage.client.client.dropLayer("bikes");
        stage.cluster.await("the drop", 30, drop::isDone);
        stage.put(bike(1), PARIS);
        if (splits) {
            stage.split(BORDER);
        }
        stage.world.runFor(SECONDS);
        DiskImage image = last.drive.image.copy();
        assertThat(image.rows(Span.GROUND).size()).isEqualTo(2 * ITEMS);
        machines.forEach(machine -> machine.stop(true));
        last.restore(image);
        last.drive.checkpointsHang = false;
        last.drive.setAside();
        last.expectRebuild();
        machines.subList(0, 2).forEach(Machine::wipe);
        machines.forEach(Machine::start);

        Findings findings = new Operator(stage.cluster).recover();

        assertThat(findings.disagreements()).isZero();
        assertThat(everything(stage))
                .hasSize(ITEMS + 1)
                .filteredOn(name -> name.layer().equals("bikes"))
                .containsExactly(bike(1));
    }

    /** The item has moved between the snapshots, so only a kept row is left of it. */
    @Test
    void keptRowsAreRecalledFromASlowDisk() {
        Stage stage = new Stage(1, 6, Map.of("merge.after-ms", "600000"));
        List<Machine> machines = stage.cluster.machines;
        stage.split(BORDER);
        stage.put(bike(0), PARIS);
        stage.world.runFor(5 * SECONDS);
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.place(Stage.key(bike(0), SYDNEY), machines.subList(0, 3));
        stage.place(Stage.key(bike(0), PARIS), machines.subList(3, 6));
        stage.world.runFor(40 * SECONDS);
        List<DiskImage> early = machines.stream()
                .limit(3)
                .map(machine -> machine.drive.image.copy())
                .toList();
        stage.put(bike(0), SYDNEY);
        stage.world.runFor(2 * SECONDS);
        machines.forEach(machine -> machine.stop(true));
        IntStream.range(0, 3).forEach(i -> machines.get(i).restore(early.get(i)));
        machines.forEach(Machine::start);
        stage.cluster.network.setCensor(message -> {
            if (message.getRecovery().hasRecall()) {
                machines.forEach(machine -> machine.drive.readNanos = 8 * SECONDS);
            } else if (message.getRecovery().getSteps().getStepsCount() > 0) {
                machines.forEach(machine -> machine.drive.readNanos = 0);
            }
            return message;
        });
        int[] recalls = {0};
        stage.cluster.network.tap(
                (_, _, message) -> recalls[0] += message.getRecovery().hasRecall() ? 1 : 0);

        new Operator(stage.cluster).recover();

        assertThat(recalls[0]).isOne();
        assertThat(everything(stage)).containsExactly(bike(0));
    }

    private static List<Name> everything(Stage stage) {
        return stage.client.readNow(Question.search(new Area.Circle(PARIS, 21_000_000))).hits().stream()
                .map(hit -> Name.of(hit.item()))
                .toList();
    }
}
