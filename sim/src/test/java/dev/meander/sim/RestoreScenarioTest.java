package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.meander.client.AsyncClient;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.wire.DropStep;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The restore of a backup has loaded a bike in Paris, and has yet to load the one in Sydney. */
class RestoreScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Name LOADED = Stage.bike(0);
    private static final Name MISSING = Stage.bike(1);
    private static final Key IN_SYDNEY = Stage.key(MISSING, SYDNEY);
    private static final Key BORDER = new Key(Math.max(PARIS.cell(), SYDNEY.cell()), 0);
    private static final String REFUSAL = "until `meander restore` is complete";

    private final Stage stage = new Stage(1, 6, Map.of("merge.after-ms", "600000"));
    private final AsyncClient client = stage.client.client;
    private long number;

    @BeforeEach
    void loadHalf() {
        stage.split(BORDER);
        number = claim();
        await(client.beginRestore(number));
        load(LOADED, PARIS);
    }

    @Test
    void everyReadFailsAtOnceUntilItIsComplete() {
        long began = stage.world.now();
        for (Question read : List.of(
                near(PARIS), near(SYDNEY), Question.get(LOADED), Question.get(MISSING), Question.export(List.of()))) {
            assertThat(stage.client.readNow(read).error()).as("%s", read).hasMessageContaining(REFUSAL);
        }
        assertThat(failure(client.layers())).contains(REFUSAL);
        assertThat(failure(client.count(LOADED.layer()))).contains(REFUSAL);
        assertThat(stage.world.now() - began).isLessThan(2 * SECONDS);
        stage.world.runFor(3 * SECONDS);
        assertThat(stage.problems()).singleElement().asString().contains("restore of a backup is unfinished");

        complete();
        assertThat(await(client.layers())).isEqualTo(Map.of(LOADED.layer(), 2L));
        stage.world.runFor(3 * SECONDS);
        assertThat(stage.problems()).isEmpty();
    }

    @Test
    void theGroundStaysClosedThroughSplitsMergesMovesAndRestarts() {
        stage.split(IN_SYDNEY);
        assertClosed();
        stage.cluster.await("merges", 120, () -> {
            List<RangeDescriptor> ground = stage.cluster.ranges(Span.GROUND);
            if (ground.size() > 1) {
                stage.cluster.order(Order.newBuilder()
                        .setRange(ground.get(ground.size() - 2).getId())
                        .setMerge(ground.getLast().getId()));
            }
            return ground.size() < 3;
        });
        assertClosed();
        stage.moveAway(IN_SYDNEY);
        assertClosed();
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
        assertClosed();
        complete();
    }

    @Test
    void aSearchNeedsNoHomeAndNoControlRangeToBeRefused() {
        List<Machine> ground = stage.cluster.machines.subList(0, 3);
        List<Machine> others = stage.cluster.machines.subList(3, 6);
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? message.getDefaultInstanceForType() : message);
        stage.rest();
        stage.place(IN_SYDNEY, ground);
        stage.cluster
                .ranges(new Span(Key.FIRST_HOME, Key.END))
                .forEach(range -> stage.place(Wire.span(range).start(), others));
        assertThat(stage.client.readNow(near(SYDNEY)).error()).hasMessageContaining(REFUSAL);

        others.subList(0, 2).forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * SECONDS);
        assertThat(stage.client.readNow(near(SYDNEY)).error()).hasMessageContaining(REFUSAL);
    }

    @Test
    void itsProgressCannotBeDeleted() {
        assertThat(failure(client.write(Write.delete(LayerNames.RESTORE, "progress"))))
                .contains(REFUSAL);
        assertThat(await(client.get(LayerNames.RESTORE, "progress"))).isPresent();
    }

    @Test
    void noOtherLayerCanBeDropped() {
        assertThat(failure(client.dropLayer(LOADED.layer()))).contains(REFUSAL);
        complete();
    }

    @Test
    void aRestoreLoadsNothingWhileAnEarlierDropIsUnderWay() {
        complete();
        long later = claim();
        // No reply to these finds its call.
        stage.cluster.network.setCensor(
                message -> message.getDropStep().getStep().getKind() == DropStep.Kind.ERASE
                        ? message.toBuilder().setCall(Integer.MAX_VALUE).build()
                        : message);
        CompletableFuture<Long> drop = client.dropLayer("lockers");
        stage.world.runFor(SECONDS);

        CompletableFuture<Long> begun = client.beginRestore(later);
        stage.world.runFor(2 * SECONDS);

        assertThat(drop).isNotDone();
        assertThat(begun).isNotDone();
        stage.cluster.network.setCensor(message -> message);
        await(begun);
    }

    @Test
    void aProcessThatHasStalledDoesNotCloseTheClusterAgain() {
        complete();
        assertThat(failure(client.beginRestore(number))).contains("has ended");
        stage.world.runFor(SECONDS);
        assertThat(stage.client.readNow(near(SYDNEY)).hits()).hasSize(1);
    }

    @Test
    void aLaterRestoreClosesItAgain() {
        await(client.dropLayer(LayerNames.RESTORE));
        assertThat(stage.client.readNow(near(PARIS)).hits()).as("given up").hasSize(1);
        await(client.dropLayer(LOADED.layer()));

        await(client.beginRestore(claim()));
        assertClosed();
    }

    @Test
    void groundThatIsRecoveredFromACopyOfBeforeItsEndIsOpen() {
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(IN_SYDNEY));
        holders.getFirst().stop(true);
        stage.world.runFor(5 * SECONDS);
        await(client.endRestore(number));
        stage.world.runFor(5 * SECONDS);
        lose(holders.subList(1, 3));
        holders.getFirst().start();

        new Operator(stage.cluster).recover();
        assertThat(stage.client.readNow(near(SYDNEY)).error()).isNull();
    }

    private void lose(List<Machine> machines) {
        machines.forEach(machine -> machine.stop(true));
        machines.forEach(Machine::wipe);
        machines.forEach(Machine::start);
    }

    private long claim() {
        return await(client.write(Write.put(LayerNames.RESTORE, "progress", -90, 0, new byte[0])))
                .version();
    }

    private void load(Name name, Point place) {
        await(client.write(Write.put(name.layer(), name.id(), place.lat(), place.lon(), new byte[0])
                .restoring(number)));
    }

    private void complete() {
        load(MISSING, SYDNEY);
        await(client.endRestore(number));
        assertThat(stage.client.readNow(near(PARIS)).hits()).hasSize(1);
        assertThat(stage.client.readNow(near(SYDNEY)).hits()).hasSize(1);
    }

    private void assertClosed() {
        for (Point place : List.of(PARIS, SYDNEY)) {
            SimClient.Result result = stage.client.readNow(near(place));
            assertThat(result.error()).hasMessageContaining(REFUSAL);
        }
    }

    private static Question near(Point place) {
        return Question.search(new Area.Circle(place, 100));
    }

    private <T> T await(CompletableFuture<T> call) {
        stage.cluster.await("a call", 60, call::isDone);
        return call.join();
    }

    private String failure(CompletableFuture<?> call) {
        stage.cluster.await("a call", 60, call::isDone);
        assertThat(call).isCompletedExceptionally();
        return Throwables.getRootCause(call.exceptionNow()).getMessage();
    }
}
