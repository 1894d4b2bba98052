package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.protocol.Ids;
import dev.meander.protocol.LayerNames;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionClockScenarioTest {
    @Test
    void aServerThatRestartsWithItsClockBehindEndsNoWriteInDoubt() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        Machine leader = stage.leader(bike(0).stored().homeKey());
        List<Machine> others = stage.cluster.machines.stream()
                .filter(machine -> !machine.equals(leader))
                .toList();
        Machine behind = others.getFirst();
        behind.stop(true);
        behind.computer.jumpWallClock(-60 * SECONDS);
        stage.world.runFor(5 * SECONDS);
        stage.put(bike(0), stage.town.place());

        CompletableFuture<List<Outcome>> outcomes = new CompletableFuture<>();
        Runnable resume = leader.pause();
        stage.client.write(List.of(Edit.put(bike(0), stage.town.place())), outcomes::complete);
        Runnable mend = stage.cluster.network.separate(
                List.of(behind.computer), List.of(leader.computer, others.getLast().computer));
        behind.start();
        stage.world.runFor(1500 * MILLIS);
        mend.run();
        resume.run();

        assertThat(await(stage, outcomes).getFirst().error()).isNull();
    }

    @Test
    void anItemInDoubtCanBeWrittenAfterAllServersRestart() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        restartUnderAWrite(stage, _ -> {});
        stage.put(bike(0), stage.town.place());
    }

    @Test
    void anItemInDoubtCanBeWrittenAfterAllDisksAreRestored() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        restartUnderAWrite(stage, snapshots(stage));
        stage.put(bike(0), stage.town.place());
    }

    @Test
    void anItemInDoubtCanBeWrittenAfterARestartWithRareCheckpoints() {
        Stage stage = new Stage(1, 3, Map.of("checkpoint.ms", "60000"));
        stage.put(bike(0), stage.town.place());
        restartUnderAWrite(stage, _ -> {});
        stage.put(bike(0), stage.town.place());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteInDoubtDoesNotOutliveItsClientsDrop(boolean clockWentBack) {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        WriteCopy inDoubt = restartUnderAWrite(stage, clockWentBack ? snapshots(stage) : _ -> {});
        assertThat(await(stage, stage.client.client.dropLayer(bike(0).layer()))).isEqualTo(2);
        // Until the clock has caught up, the stamp is refused as ahead of it.
        stage.world.runFor(clockWentBack ? 50 * SECONDS : 0);
        inDoubt.deliverTo(stage.leader(bike(0).stored().homeKey()));

        assertThat(get(stage)).as("the dropped item").isEmpty();
    }

    @Test
    void aWriteInDoubtLetsOtherItemsLoadPacked() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(1), stage.town.place());
        restartUnderAWrite(stage, _ -> {});

        assertThat(loadNow(stage, Edit.put(bike(2), stage.town.place())).saved())
                .isTrue();
        assertThat(stage.leader(bike(2).stored().homeKey()).node().counters())
                .containsEntry("items_inserted_in_bulk", 1L);
    }

    @Test
    void aWriteInDoubtDoesNotUndoItsClientsLaterLoad() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(1), stage.town.place());
        WriteCopy inDoubt = restartUnderAWrite(stage, _ -> {});
        long loaded = loadNow(stage, Edit.put(bike(0), stage.town.place())).version();
        inDoubt.deliverTo(stage.leader(bike(0).stored().homeKey()));

        assertThat(get(stage).orElseThrow().version()).isEqualTo(loaded);
    }

    @Test
    void aWriteInDoubtDoesNotUndoItsItemAmongOthersOfALoad() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(1), stage.town.place());
        WriteCopy inDoubt = restartUnderAWrite(stage, _ -> {});
        List<Edit> puts = IntStream.concat(IntStream.range(2, 100), IntStream.of(0))
                .mapToObj(i -> Edit.put(bike(i), stage.town.place()))
                .toList();
        CompletableFuture<List<Outcome>> outcomes = new CompletableFuture<>();
        stage.client.load(puts, outcomes::complete);
        long loaded = await(stage, outcomes).getLast().version();
        inDoubt.deliverTo(stage.leader(bike(0).stored().homeKey()));

        assertThat(get(stage).orElseThrow().version()).isEqualTo(loaded);
    }

    @Test
    void loadsArePackedAgainOnceTheWriteInDoubtIsStale() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(1), stage.town.place());
        restartUnderAWrite(stage, _ -> {});
        await(stage, stage.client.client.delete(bike(0).layer(), bike(0).id()));
        stage.world.runFor(60 * SECONDS);

        assertThat(loadNow(stage, Edit.put(bike(0), stage.town.place())).saved())
                .isTrue();
        assertThat(stage.cluster.total("items_inserted_in_bulk")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoadInDoubtDoesNotOutliveItsClientsDelete(boolean clockWentBack) {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(1), stage.town.place());
        WriteCopy inDoubt = restartUnderAWrite(stage, clockWentBack ? snapshots(stage) : _ -> {}, true);
        await(stage, stage.client.client.delete(bike(0).layer(), bike(0).id()));
        stage.world.runFor(clockWentBack ? 60 * SECONDS : 0);
        inDoubt.deliverTo(stage.leader(bike(0).stored().homeKey()));

        assertThat(get(stage)).as("the deleted item").isEmpty();
    }

    @Test
    void aDropIsRefusedUntilTheClockHasReachedItsClientsLoadInDoubt() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(1), stage.town.place());
        WriteCopy inDoubt = restartUnderAWrite(stage, snapshots(stage), true);
        var early = stage.client.client.dropLayer(bike(0).layer());
        stage.world.runFor(60 * SECONDS);
        if (early.isCompletedExceptionally()) {
            assertThat(await(stage, stage.client.client.dropLayer(bike(0).layer())))
                    .isOne();
        }
        inDoubt.deliverTo(stage.leader(bike(0).stored().homeKey()));

        assertThat(get(stage)).as("the dropped item").isEmpty();
        assertThat(early.exceptionNow()).hasMessageContaining("clock has gone back");
    }

    @Test
    void aWriteInDoubtDoesNotHoldUpTheDropOfAnotherLayer() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        restartUnderAWrite(stage, snapshots(stage));
        assertThat(await(stage, stage.client.client.dropLayer("other"))).isZero();
    }

    @Test
    void aDropThatCannotOutrankAWriteInDoubtDeletesNothing() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        restartUnderAWrite(stage, snapshots(stage));
        stage.cluster.network.setCensor(message ->
                message.hasWriteReply() ? message.toBuilder().setCall(0).build() : message);

        var drop = stage.client.client.dropLayer(bike(0).layer());
        stage.cluster.await("the drop", 30, drop::isDone);

        assertThat(drop.exceptionNow())
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        assertThat(get(stage)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateCopyIsNotAppliedAgainByAHomeThatHasLostItsReceipt(boolean clockWentBack) {
        Stage stage = new Stage(1, 6, Map.of());
        var place = stage.town.place();
        Key home = bike(0).stored().homeKey();
        stage.put(bike(0), place);
        Consumer<Machine> whileDown = clockWentBack ? snapshots(stage) : _ -> {};
        // So that the clock does not catch up before the recovery.
        stage.world.runFor(120 * SECONDS);
        WriteCopy inDoubt = restartUnderAWrite(stage, whileDown);
        WriteCopy saved = new WriteCopy(stage, stage.client, () -> stage.put(bike(0), place));
        Write later = Write.put(bike(0).layer(), bike(0).id(), 1, 2, new byte[0]);
        long latest = await(
                        stage,
                        stage.cluster.addClient(options -> options).client.write(later))
                .version();

        List<Machine> lost = stage.cluster.holders(stage.cluster.rangeOf(home));
        stage.place(
                Key.FIRST,
                stage.cluster.machines.stream()
                        .filter(machine -> !lost.contains(machine))
                        .toList());
        lost.forEach(machine -> machine.stop(true));
        lost.forEach(Machine::wipe);
        lost.forEach(Machine::start);
        new Operator(stage.cluster).recover();
        assertThat(get(stage).orElseThrow().version()).isEqualTo(latest);
        saved.deliverTo(stage.leader(home));

        assertThat(get(stage).orElseThrow().version())
                .as("the version after the copy")
                .isEqualTo(latest);

        // Until the clock has caught up, this stamp is refused as ahead of it.
        for (int seconds = 0; seconds < 200; seconds += 5) {
            inDoubt.deliverTo(stage.leader(home));
            stage.world.runFor(5 * SECONDS);
        }
        assertThat(get(stage).orElseThrow().version())
                .as("the version after the write in doubt")
                .isEqualTo(latest);
        stage.put(bike(0), place);
    }

    /** The network stands in for a clock that has gone back, and shows both the same time. */
    @Test
    void aLateCopyIsRefusedByAnotherRecoveryOfTheSameEpoch() {
        Stage stage = new Stage(1, 3, Map.of());
        Key home = bike(0).stored().homeKey();
        stage.put(bike(0), stage.town.place());
        Consumer<Machine> restore = snapshots(stage);
        Consumer<Machine> restoreAgain = snapshots(stage);
        long clock = get(stage).orElseThrow().version() + 300_000_000;
        stage.cluster.network.setCensor(message -> !message.hasRecoveryReply()
                ? message
                : message.toBuilder().setClock(clock).build());
        long epoch = restoreAndRecover(stage, restore);
        stage.put(bike(0), stage.town.place());
        stage.world.runFor(60 * SECONDS);
        stage.put(bike(0), stage.town.place());
        WriteCopy late = new WriteCopy(stage, stage.client, () -> stage.put(bike(0), stage.town.place()));
        assertThat(restoreAndRecover(stage, restoreAgain))
                .as("the second epoch")
                .isEqualTo(epoch);
        var client = stage.cluster.addClient(options -> options).client;
        long latest = await(stage, client.write(Write.put(bike(0).layer(), bike(0).id(), 1, 2, new byte[0])))
                .version();

        for (int seconds = 0; seconds < 100; seconds += 5) {
            late.deliverTo(stage.leader(home));
            stage.world.runFor(5 * SECONDS);
        }

        assertThat(await(stage, client.get(bike(0).layer(), bike(0).id()))
                        .orElseThrow()
                        .version())
                .as("the version after the copy")
                .isEqualTo(latest);
    }

    /** Gives the epoch. */
    private static long restoreAndRecover(Stage stage, Consumer<Machine> restore) {
        for (Machine machine : stage.cluster.machines) {
            machine.stop(true);
            restore.accept(machine);
        }
        stage.cluster.machines.subList(0, 2).forEach(Machine::wipe);
        // Until no message of the undone history is on its way.
        stage.world.runFor(5 * SECONDS);
        stage.cluster.machines.forEach(Machine::start);
        new Operator(stage.cluster).recover();
        return Ids.epochOf(stage.cluster.rangeOf(bike(0).stored().homeKey()).getGeneration());
    }

    /** The client's map then has a later epoch for the home than the home has. */
    @Test
    void aClientGoesOnWritingAfterAllDisksGoBackToBeforeARecovery() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        Consumer<Machine> restore = snapshots(stage);
        List<Machine> lost = stage.cluster.machines.subList(0, 2);
        lost.forEach(machine -> machine.stop(true));
        lost.forEach(Machine::wipe);
        lost.forEach(Machine::start);
        new Operator(stage.cluster).recover();
        stage.put(bike(0), stage.town.place());

        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(restore);
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);

        stage.put(bike(0), stage.town.place());
    }

    @Test
    void aLateDropFromBeforeTheClockWentBackSparesWhatIsPutAfterItsRepeat() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        Consumer<Machine> restore = snapshots(stage);
        stage.world.runFor(50 * SECONDS);
        WriteCopy late = new WriteCopy(stage, stage.client, () -> await(stage, stage.client.client.dropLayer("bikes")));
        restartUnderAWrite(stage, restore);
        await(stage, stage.client.client.dropLayer("bikes"));
        await(stage, stage.client.client.put(bike(0).layer(), bike(0).id(), 1, 2, new byte[0]));
        stage.world.runFor(50 * SECONDS);
        late.deliverTo(stage.leader(LayerNames.homeKey("bikes")));
        stage.world.runFor(5 * SECONDS);
        assertThat(get(stage)).isPresent();
    }

    private static Optional<Item> get(Stage stage) {
        return await(stage, stage.client.client.get(bike(0).layer(), bike(0).id()));
    }

    private static <T> T await(Stage stage, CompletableFuture<T> call) {
        stage.cluster.await("a call", 11, call::isDone);
        return call.join();
    }

    /** Copies all disks, and gives the way to restore one. */
    private static Consumer<Machine> snapshots(Stage stage) {
        stage.world.runFor(2 * SECONDS);
        Map<Machine, DiskImage> copies = new HashMap<>();
        stage.cluster.machines.forEach(machine -> copies.put(machine, machine.drive.image.copy()));
        return machine -> machine.restore(copies.get(machine));
    }

    private static Outcome loadNow(Stage stage, Edit put) {
        CompletableFuture<List<Outcome>> outcomes = new CompletableFuture<>();
        stage.client.load(List.of(put), outcomes::complete);
        return await(stage, outcomes).getFirst();
    }

    private static WriteCopy restartUnderAWrite(Stage stage, Consumer<Machine> whileDown) {
        return restartUnderAWrite(stage, whileDown, false);
    }

    /** The last version is 50 s old by then, and the wall clocks are further behind. Gives the write in doubt. */
    private static WriteCopy restartUnderAWrite(Stage stage, Consumer<Machine> whileDown, boolean packed) {
        stage.world.runFor(50 * SECONDS);
        // A client sends a write only to a server that it has just heard from.
        var _ = stage.client.client.get(bike(0).layer(), bike(0).id());
        stage.world.runFor(5 * MILLIS);
        stage.cluster.machines.forEach(Machine::pause);
        WriteCopy inDoubt = new WriteCopy(stage, stage.client, () -> {
            Edit put = Edit.put(bike(0), stage.town.place());
            Outcome outcome = packed ? loadNow(stage, put) : stage.client.writeNow(put);
            assertThat(outcome.error().code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        });

        for (Machine machine : stage.cluster.machines) {
            machine.stop(true);
            whileDown.accept(machine);
            machine.computer.jumpWallClock(-3600 * SECONDS);
        }
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
        stage.put(bike(1), stage.town.place());
        return inDoubt;
    }
}
