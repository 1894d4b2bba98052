package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.ErrorCode;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.Pages;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.server.recovery.coordinator.RecoveryException;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.BarrierCommands;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.BarrierRequest;
import dev.meander.wire.DropStep;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ScanReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots of disks, within a barrier and without one. Sydney's range is on the early disks, and all else on the late ones. */
class BarrierScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point LYON = new Point(45.76, 4.84);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Key IN_PARIS = Stage.key(bike(0), PARIS);
    private static final Key IN_SYDNEY = Stage.key(bike(0), SYDNEY);
    private static final int BIKES = 6;
    private static final long LONG_ENOUGH = 1000;

    private final Map<Machine, DiskImage> snapshots = new LinkedHashMap<>();
    private Stage stage;
    private BarrierCommands script;
    private List<Machine> early;
    private List<Machine> late;

    /** Without the barrier, the bikes would be on no disk. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void snapshotsThatAreMinutesApartGiveBackEveryItem(int secondsUntilRecovery) {
        arrange();
        long id = script.begin(200);
        Set<Item> before = everything();
        snapshot(early);
        assertPaused(Edit.put(bike(0), SYDNEY));
        stage.world.runFor(150 * SECONDS);
        assertThat(everything()).hasSize(BIKES).isEqualTo(before);
        snapshot(late);
        assertThat(script.end(id)).isEqualTo(id);
        moveAll();
        restore();
        stage.world.runFor(secondsUntilRecovery * SECONDS);

        Findings findings = carefulOperator().recover();

        assertThat(findings.restored().barrier()).isEqualTo(id);
        assertThat(findings.disagreements()).isZero();
        assertThat(everything()).isEqualTo(before);
        moveAll();
        assertThat(everything()).hasSize(BIKES);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theyHoldExactlyWhatWasAcknowledgedUnderLoad(long seed) {
        start(new Stage(seed, 9, Map.of("range.max-items", "16")));
        stage.populate(100);
        AtomicBoolean busy = new AtomicBoolean(true);
        keepMoving(busy);
        stage.world.runFor(5 * SECONDS);
        long id = script.begin(LONG_ENOUGH);
        Set<Item> before = everything();
        for (Machine machine : stage.cluster.machines) {
            stage.world.runFor(stage.world.between(1, seed % 2 == 0 ? 10 * SECONDS : 100 * MILLIS));
            snapshot(List.of(machine));
        }
        script.end(id);
        stage.world.runFor(5 * SECONDS);
        busy.set(false);
        stage.cluster.await("the writes", 30, () -> stage.client.running() == 0);
        assertThat(everything()).isNotEqualTo(before);
        // No write that was refused has taken effect, and no search has missed one that was saved.
        stage.cluster.history.check();
        restore();

        assertThat(carefulOperator().recover().disagreements()).isZero();
        assertThat(everything()).hasSize(100).isEqualTo(before);
    }

    @Test
    void getsGoOnAndStatusSaysWhyWritesDoNot() {
        arrange();
        long id = script.begin(LONG_ENOUGH);
        stage.world.runFor(3 * SECONDS);
        assertThat(stage.client.readNow(Question.get(bike(0))).hits()).hasSize(1);
        assertThat(stage.problems()).singleElement().asString().contains("paused for disk snapshots", "" + id);

        assertThat(script.end(0)).isEqualTo(id);
        moveAll();
        stage.world.runFor(3 * SECONDS);
        assertThat(stage.problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "all restart", "no control range"})
    void writesGoOnAfterTheScriptHasDiedAndItsEndFails(String fault) {
        arrange();
        stage.place(Key.CONTROL, early);
        long id = script.begin(30);
        stage.world.runFor(10 * SECONDS);
        if (fault.equals("all restart")) {
            stage.cluster.machines.forEach(machine -> machine.stop(true));
            stage.cluster.machines.forEach(Machine::start);
        } else if (fault.equals("no control range")) {
            early.subList(0, 2).forEach(machine -> machine.stop(true));
        }
        stage.world.runFor(15 * SECONDS);
        assertPaused(Edit.put(bike(0), LYON));
        stage.world.runFor(6 * SECONDS);

        stage.put(bike(0), LYON);
        assertThatThrownBy(() -> script.end(id)).hasMessageContaining("has lapsed");
    }

    /** A restarted server may be on a restored disk, unless another has run since the barrier began. */
    @Test
    void aBarrierLapsesAfterARestartThoughAnotherRangeIsDown() {
        arrange();
        script.begin(30);
        early.subList(0, 2).forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * SECONDS);
        late.getFirst().stop(false);
        late.getFirst().start();
        stage.world.runFor(10 * SECONDS);
        stage.lead(bike(0).stored().homeKey(), late.getFirst());
        stage.world.runFor(60 * SECONDS);

        stage.put(bike(0), LYON);
    }

    @Test
    void soItDoesAfterEveryServerHasRestarted() {
        arrange();
        script.begin(30);
        early.subList(0, 2).forEach(machine -> machine.stop(true));
        for (Machine machine : List.copyOf(stage.cluster.running())) {
            stage.world.runFor(5 * SECONDS);
            machine.stop(false);
            machine.start();
        }
        stage.world.runFor(90 * SECONDS);

        var error = stage.client.writeNow(Edit.put(bike(0), LYON)).error();

        assertThat(error).isNull();
    }

    @Test
    void writesGoOnIfBeginDiesHalfWay() {
        arrange();
        lose(message -> message.getRecovery().hasBarrier()
                && message.getRecovery().getBarrier().getStep().getNumber() > BarrierRequest.Step.PAUSE_VALUE);
        assertThatThrownBy(() -> script.begin(LONG_ENOUGH)).hasMessageContaining("No barrier has begun");
        assertPaused(Edit.put(bike(0), LYON));
        stage.world.runFor(20 * SECONDS);
        stage.put(bike(0), LYON);
    }

    @Test
    void theEndOfALapsedBarrierLeavesTheNextInForce() {
        arrange();
        long first = script.begin(5);
        assertThatThrownBy(() -> script.begin(5)).hasMessageContaining(first + " is in force");
        stage.world.runFor(10 * SECONDS);
        assertThatThrownBy(() -> script.end(0)).hasMessageContaining("no barrier is in force");
        long second = script.begin(LONG_ENOUGH);

        assertThatThrownBy(() -> script.end(first)).hasMessageContaining("has lapsed");
        assertPaused(Edit.put(bike(0), LYON));
        assertThat(script.end(second)).isGreaterThan(first);
    }

    @Test
    void aRequestThatComesAfterTheEndPausesNothing() {
        arrange();
        List<Message> marks = new ArrayList<>();
        lose(message ->
                message.getRecovery().getBarrier().getStep() == BarrierRequest.Step.MARK && !marks.add(message));
        script.end(script.begin(LONG_ENOUGH));
        stage.cluster.network.setCensor(message -> message.getRecovery().hasBarrier()
                ? message.toBuilder()
                        .setRecovery(marks.getFirst().getRecovery())
                        .build()
                : message);

        assertThatThrownBy(() -> script.end(1)).isInstanceOf(RecoveryException.class);
        moveAll();
    }

    /** One is down throughout, one returns, and all others restart. Each then leads the homes that it can. */
    @Test
    void serversMayBeDownAndRestart() {
        arrange();
        early.getFirst().stop(true);
        late.getFirst().stop(true);
        stage.world.runFor(5 * SECONDS);
        moveAll();
        long id = script.begin(LONG_ENOUGH);
        Set<Item> before = everything();
        snapshot(List.of(late.getFirst(), early.get(1)));
        late.getFirst().start();
        stage.world.runFor(10 * SECONDS);
        for (Machine machine : late.subList(1, 3)) {
            machine.stop(true);
            machine.start();
            stage.world.runFor(10 * SECONDS);
            snapshot(List.of(machine));
        }
        stage.lead(bike(0).stored().homeKey(), late.getFirst());
        assertPaused(Edit.put(bike(0), LYON));
        snapshot(List.of(early.getFirst(), early.get(2)));
        script.end(id);
        early.getFirst().start();
        stage.put(bike(0), LYON);
        restore();

        carefulOperator().recover();
        assertThat(everything()).isEqualTo(before);
    }

    @Test
    void noneBeginsWhileARangeHasNoMajorityAndWritesAreNotPausedForIt() {
        arrange();
        early.subList(0, 2).forEach(machine -> machine.stop(true));
        List<MeanderException> failures = new ArrayList<>();
        stage.client.onFailure(failures::add);
        stage.world.after(10 * SECONDS, () -> stage.client.write(List.of(Edit.put(bike(0), LYON)), _ -> {}));

        assertThatThrownBy(() -> script.begin(LONG_ENOUGH)).hasMessageContaining("no leader");
        assertThat(failures).isEmpty();
    }

    @Test
    void itsEndFailsIfARangeCannotShowItsMarkAndStillLetsWritesGoOn() {
        arrange();
        long id = script.begin(LONG_ENOUGH);
        early.subList(0, 2).forEach(machine -> machine.stop(true));

        assertThatThrownBy(() -> script.end(id)).hasMessageContaining("Do not use its snapshots");
        stage.put(bike(0), LYON);
    }

    /** Its copies would otherwise pass for the barrier's. */
    @Test
    void groundThatStillHasItsMarkTakesNoWrite() {
        arrange();
        long id = script.begin(LONG_ENOUGH);
        early.forEach(machine -> stage.cluster.network.separate(List.of(script.computer), List.of(machine.computer)));
        assertThatThrownBy(() -> script.end(id)).hasMessageContaining("no leader within reach");

        stage.put(bike(0), LYON);
        assertPaused(Edit.put(bike(0), SYDNEY));
        // The same home still takes others.
        stage.put(bike(0), PARIS);
    }

    /** Paris could otherwise move from disks that are yet to be copied to those that have been. */
    @Test
    void noRangeMovesOrSplits() {
        arrange();
        long id = script.begin(LONG_ENOUGH);
        RangeDescriptor paris = stage.cluster.rangeOf(IN_PARIS);
        Order.Builder order = Order.newBuilder().setRange(paris.getId());
        order.getMoveBuilder()
                .setAdd(early.getFirst().host().self().getId())
                .setRemove(late.getFirst().host().self().getId());
        stage.cluster.order(order);
        stage.world.runFor(5 * SECONDS);
        order.getSplitBuilder().addKeys(Wire.of(IN_PARIS));
        stage.cluster.order(order);
        stage.world.runFor(5 * SECONDS);
        assertThat(stage.cluster.rangeOf(IN_PARIS)).isEqualTo(paris);

        script.end(id);
        stage.place(IN_PARIS, early);
    }

    @Test
    void itWaitsForAWriteThatTheGroundHasYetToTake() {
        arrange();
        lose(message -> !ChangeRecords.isEmpty(message.getStep()));
        stage.client.write(List.of(Edit.put(bike(0), SYDNEY)), _ -> {});
        stage.world.runFor(SECONDS);
        stage.world.after(3 * SECONDS, () -> lose(_ -> false));

        script.begin(LONG_ENOUGH);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(SYDNEY, 1)))
                        .hits())
                .hasSize(1);
    }

    @Test
    void itWaitsForADropAndLetsNoOtherBegin() {
        arrange();
        Name crate = new Name("crates", "c");
        stage.put(crate, SYDNEY);
        lose(message -> message.getDropStep().getStep().getKind() == DropStep.Kind.ERASE);
        stage.client.drop(List.of(crate), () -> {});
        stage.world.runFor(SECONDS);
        stage.world.after(3 * SECONDS, () -> lose(_ -> false));

        long id = script.begin(LONG_ENOUGH);
        assertThat(everything()).hasSize(BIKES);
        AtomicBoolean ended = new AtomicBoolean();
        stage.client.drop(IntStream.range(0, BIKES).mapToObj(Stage::bike).toList(), () -> ended.set(true));
        stage.cluster.await("the drop to fail", 120, ended::get);
        assertThat(stage.client.readNow(Question.get(bike(0))).hits()).hasSize(1);
        assertThat(everything()).hasSize(BIKES);
        script.end(id);
    }

    @Test
    void itemsExpireAfterIt() {
        arrange();
        Edit fleeting = new Edit(bike(BIKES), PARIS, 0, Condition.NONE, new Details(null, Map.of(), 8000, List.of()));
        assertThat(stage.client.writeNow(fleeting).error()).isNull();
        long id = script.begin(LONG_ENOUGH);
        stage.world.runFor(30 * SECONDS);
        assertThat(everything()).hasSize(BIKES + 1);

        script.end(id);
        stage.world.runFor(5 * SECONDS);
        assertThat(everything()).hasSize(BIKES);
    }

    /** Paris and the homes serve, and would lose their marks to the lapse and their items' state to clients. */
    @Test
    void rangesThatServeAfterARestoreWaitForTheRecovery() {
        arrange();
        long id = script.begin(60);
        Set<Item> before = everything();
        snapshot(early);
        stage.world.runFor(20 * SECONDS);
        early.forEach(machine -> machine.stop(true));
        // One at a time, so that a peer vouches for each. As in a restore, none hears from one that saw the barrier
        // begin.
        lose(message -> message.getRecoveryReply().getBarrier().getSawBegin());
        for (Machine machine : late) {
            machine.stop(true);
            machine.start();
            stage.world.runFor(5 * SECONDS);
        }
        lose(_ -> false);
        snapshots.forEach(Machine::restore);
        early.forEach(Machine::start);
        stage.world.runFor(120 * SECONDS);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(PARIS, 1)))
                        .hits())
                .hasSize(BIKES);
        assertPaused(Edit.put(bike(0), LYON));

        assertThat(carefulOperator().recover().restored().barrier()).isEqualTo(id);
        assertThat(everything()).isEqualTo(before);
        moveAll();
    }

    /** By then the earlier disks have been set aside, and the later ones no longer wait. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryThatIsRunAgainJudgesTheDisksAlike(boolean withinOne) {
        arrange();
        long id = withinOne ? script.begin(LONG_ENOUGH) : 0;
        Set<Item> before = everything();
        snapshot(early);
        stage.world.runFor(20 * SECONDS);
        snapshot(late);
        restore();
        Operator.Run run = new Operator(stage.cluster).begin(true);
        stage.cluster.await("the fence", 60, () -> run.hasSaid("Fencing"));
        stage.world.runFor(100 * MILLIS);
        run.interrupt();
        stage.world.runFor(30 * SECONDS);

        if (withinOne) {
            assertThat(carefulOperator().recover().restored().barrier()).isEqualTo(id);
            assertThat(everything()).isEqualTo(before);
        } else {
            assertOnlySalvaged("made without `meander snapshot begin`");
        }
    }

    @Test
    void snapshotsWithoutOneAreRefusedExceptAsASalvage() {
        arrange();
        snapshot(early);
        moveAll();
        stage.world.runFor(70 * SECONDS);
        snapshot(late);
        restore();

        assertOnlySalvaged("made without `meander snapshot begin`");
    }

    /** The last disk is the best copy of every range, and nobody can prove it old. */
    @Test
    void soAreThoseOfThreeServers() {
        start(new Stage(1, 3, Map.of()));
        for (Machine machine : stage.cluster.machines) {
            stage.populate(BIKES);
            stage.world.runFor(5 * SECONDS);
            snapshot(List.of(machine));
        }
        restore();

        assertOnlySalvaged("made without `meander snapshot begin`");
    }

    @Test
    void soAreThoseOfTwoBarriers() {
        arrange();
        long first = script.begin(LONG_ENOUGH);
        snapshot(early);
        script.end(first);
        moveAll();
        long second = script.begin(LONG_ENOUGH);
        snapshot(late);
        script.end(second);
        restore();

        assertOnlySalvaged("of barrier " + first + " on ", "of barrier " + second + " on ");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soAreSomeOfOneBarrierBesideDisksThatHaveGoneOn(boolean lapsed) {
        arrange();
        long id = script.begin(10);
        snapshot(early);
        if (lapsed) {
            stage.world.runFor(15 * SECONDS);
        } else {
            script.end(id);
        }
        moveAll();
        stage.world.runFor(3 * SECONDS);
        early.forEach(machine -> machine.stop(true));
        snapshots.forEach(Machine::restore);
        early.forEach(Machine::start);

        assertOnlySalvaged("of no barrier on ", "of barrier " + id + " on ");
    }

    /** The range is idle, so the log of a restored copy goes as far as the survivor's. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void aLostMajorityWithASurvivorNeedsNoSalvage(int variant) {
        arrange();
        moveAll();
        stage.world.runFor(70 * SECONDS);
        Set<Item> before = everything();
        List<Machine> lost = new ArrayList<>(early);
        lost.remove(variant % 3);
        snapshot(lost.subList(0, variant / 3));
        stage.world.runFor(5 * SECONDS);
        lost.forEach(machine -> machine.stop(true));
        lost.forEach(Machine::wipe);
        snapshots.forEach(Machine::restore);
        lost.forEach(Machine::start);

        assertThat(carefulOperator().recover().lost()).isNotEmpty();
        assertThat(everything()).isEqualTo(before);
    }

    @Test
    void aLostMajorityWithinOneIsRecoveredAsEverAndEndsIt() {
        arrange();
        moveAll();
        long id = script.begin(LONG_ENOUGH);
        for (Machine machine : early.subList(0, 2)) {
            machine.stop(true);
            machine.wipe();
            machine.start();
        }

        carefulOperator().recover();
        stage.put(bike(0), PARIS);
        assertThatThrownBy(() -> script.end(id)).hasMessageContaining("has been ended");
    }

    @Test
    void aWriteThatAsksTheGroundAboutFieldsIsRefusedLikeAnyOther() {
        start(new Stage(1, 3, Map.of()));
        List<Throwable> failures = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            addUntil(
                    stage.world.now() + 3 * SECONDS,
                    Write.patch("gates", "g" + i).at(1, 2).upsert().add("n", 1),
                    failures);
        }
        stage.world.runFor(2 * SECONDS);
        script.begin(LONG_ENOUGH);
        stage.world.runFor(2 * SECONDS);

        assertThat(failures).hasSize(8).allMatch(thrown -> ((MeanderException) thrown).code() == ErrorCode.UNAVAILABLE);
    }

    private void addUntil(long end, Write add, List<Throwable> lastFailures) {
        var _ = stage.client.client.write(add).whenComplete((_, thrown) -> {
            if (stage.world.now() < end) {
                addUntil(end, add, lastFailures);
            } else {
                lastFailures.add(thrown);
            }
        });
    }

    /** Copies of one instant serve without a recovery. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void anExportThatSpansARestoreFails(int secondsApart) {
        arrange();
        long id = script.begin(LONG_ENOUGH);
        for (Machine machine : stage.cluster.machines) {
            stage.world.runFor(secondsApart * SECONDS);
            snapshot(List.of(machine));
        }
        script.end(id);
        moveAll();
        StalledExport export = new StalledExport();
        export.reader.loop.pause();
        restore();
        carefulOperator().recover();

        assertThatThrownBy(export::finish).hasMessageContaining("restored during the export");
    }

    /** The bikes are away while Paris is read, and are then put back. An export may have begun before the snapshots. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void anExportMissesNothingThatARestorePutsBackBehindIt(boolean barrier, boolean beginsFirst) {
        arrange();
        Set<Item> before = everything();
        StalledExport export = beginsFirst ? new StalledExport() : null;
        Runnable restoreAndWrite = snapshotAtOnce(barrier);
        moveAll();
        stage.world.runFor(5 * SECONDS);
        export = beginsFirst ? export : new StalledExport();
        export.readAllBut(IN_SYDNEY);
        restoreAndWrite.run();

        assertThat(export.finish()).containsExactlyInAnyOrderElementsOf(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anExportFailsIfARestorePutsBackAheadOfItWhatItHasGiven(boolean barrier) {
        arrange();
        Runnable restoreAndWrite = snapshotAtOnce(barrier);
        moveAll();
        stage.world.runFor(5 * SECONDS);
        StalledExport export = new StalledExport();
        export.readAllBut(IN_PARIS);
        restoreAndWrite.run();

        assertThatThrownBy(export::finish).hasMessageContaining("restored during the export");
    }

    @Test
    void theLookForFieldsMissesNoneThatARestorePutsBack() {
        arrange();
        Details withField = new Details(null, Map.of("n", Optional.of(1.0)), 0, List.of());
        assertThat(stage.client
                        .writeNow(new Edit(bike(0), PARIS, 0, Condition.NONE, withField))
                        .saved())
                .isTrue();
        stage.world.runFor(5 * SECONDS);
        Runnable restoreAndWrite = snapshotAtOnce(false);
        moveAll();
        stage.world.runFor(5 * SECONDS);
        StalledExport export = new StalledExport();
        CompletableFuture<Boolean> any = export.reader.client.anyHasFields(List.of(bike(0).layer()));
        export.readAllBut(IN_SYDNEY);
        restoreAndWrite.run();

        export.reader.loop.resume();
        stage.cluster.await("the answer", 60, any::isDone);
        assertThat(any.join()).isTrue();
    }

    @Test
    void anExportGoesOnThroughABarrierAndARestartOfAllServers() {
        arrange();
        Set<Item> before = everything();
        StalledExport export = new StalledExport();
        export.readAllBut(IN_SYDNEY);
        script.end(script.begin(LONG_ENOUGH));
        moveAll();
        // There are no snapshots.
        restore();
        stage.world.runFor(30 * SECONDS);

        assertThat(export.finish()).containsExactlyInAnyOrderElementsOf(before);
    }

    /** Returns what restores them without a recovery, and then writes to another layer in every home. */
    private Runnable snapshotAtOnce(boolean barrier) {
        long id = barrier ? script.begin(LONG_ENOUGH) : 0;
        Runnable end = barrier ? () -> script.end(id) : () -> {};
        snapshot(stage.cluster.machines);
        end.run();
        return () -> {
            restore();
            stage.world.runFor(30 * SECONDS);
            end.run();
            IntStream.range(0, 100).forEach(number -> stage.put(new Name("other", "o" + number), LYON));
        };
    }

    /** An export of the bikes that has its baseline, and has yet to read the ground. */
    private final class StalledExport {
        private final SimClient reader =
                stage.cluster.addClient(options -> options.withTimeout(Duration.ofMinutes(10)));
        private final Pages<List<Item>> pages;
        private final CompletableFuture<Optional<List<Item>>> first;

        StalledExport() {
            refusePages(_ -> true);
            pages = reader.client.export(List.of(bike(0).layer()));
            first = pages.next();
            stage.world.runFor(SECONDS);
        }

        private void refusePages(Predicate<ScanReply> refused) {
            stage.cluster.network.setCensor(message -> {
                if (message.hasScanReply() && refused.test(message.getScanReply())) {
                    return message.toBuilder()
                            .setFailure(Wire.failure(Failure.Code.OVERLOADED, "not yet"))
                            .build();
                }
                return message.getControl().hasOrders() ? Message.getDefaultInstance() : message;
            });
        }

        void readAllBut(Key key) {
            long range = stage.cluster.rangeOf(key).getId();
            refusePages(page -> page.getRange() == range);
            stage.world.runFor(30 * SECONDS);
            reader.loop.pause();
        }

        List<Item> finish() {
            reader.loop.resume();
            List<Item> items = new ArrayList<>();
            for (var page = first; ; page = pages.next()) {
                stage.cluster.await("a page", 60, page::isDone);
                if (page.join().isEmpty()) {
                    return items;
                }
                items.addAll(page.join().get());
            }
        }
    }

    private void start(Stage formed) {
        stage = formed;
        script = new BarrierCommands(stage.cluster);
    }

    private void arrange() {
        start(new Stage(1, 6, Map.of("merge.after-ms", "600000")));
        early = List.copyOf(stage.cluster.machines.subList(0, 3));
        late = List.copyOf(stage.cluster.machines.subList(3, 6));
        stage.split(new Key(Math.max(PARIS.cell(), SYDNEY.cell()), 0));
        IntStream.range(0, BIKES).forEach(number -> stage.put(bike(number), PARIS));
        stage.world.runFor(5 * SECONDS);
        lose(_ -> false);
        stage.rest();
        stage.place(IN_SYDNEY, early);
        stage.place(IN_PARIS, late);
        stage.place(Key.CONTROL, late);
        stage.placeHomes(late);
        stage.leadNothingBesideThePlanner();
        stage.rest();
    }

    /** And the planner's orders, so that the ranges stay where they are. */
    private void lose(Predicate<Message> lost) {
        stage.cluster.network.setCensor(message ->
                message.getControl().hasOrders() || lost.test(message) ? Message.getDefaultInstance() : message);
    }

    private void keepMoving(AtomicBoolean busy) {
        if (busy.get()) {
            stage.client.write(List.of(Edit.put(bike(stage.world.random().nextInt(100)), stage.town.place())), _ -> {});
            stage.world.after(5 * MILLIS, () -> keepMoving(busy));
        }
    }

    private void moveAll() {
        IntStream.range(0, BIKES).forEach(number -> stage.put(bike(number), SYDNEY));
    }

    private void snapshot(List<Machine> machines) {
        machines.forEach(machine -> snapshots.put(machine, machine.drive.image.copy()));
    }

    private void restore() {
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.network.setCensor(message -> message);
        snapshots.forEach(Machine::restore);
        stage.cluster.machines.forEach(Machine::start);
    }

    private Operator carefulOperator() {
        Operator operator = new Operator(stage.cluster);
        operator.salvages = false;
        return operator;
    }

    private void assertPaused(Edit edit) {
        MeanderException error = stage.client.writeNow(edit).error();
        assertThat(error).hasMessageContaining("writes are paused");
        assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private void assertOnlySalvaged(String... reasons) {
        stage.cluster.network.setCensor(message -> message);
        Operator operator = carefulOperator();
        Findings shown = operator.look();
        assertThat(shown.restored().misfit()).contains(reasons);
        assertThatThrownBy(() -> operator.carryOut(shown).await()).hasMessageContaining("--salvage");
        assertThat(operator.look().restored()).as("nothing is changed").isEqualTo(shown.restored());

        operator.salvages = true;
        operator.recover();
        stage.put(bike(0), LYON);
    }

    private Set<Item> everything() {
        SimClient.Result all = stage.client.readNow(Question.search(new Area.Circle(PARIS, 21_000_000)));
        assertThat(all.error()).isNull();
        return all.hits().stream().map(Hit::item).collect(toSet());
    }
}
