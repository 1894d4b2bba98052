package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.Search;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row is put back, or thrown away, only on proof. Two bikes begin in Paris, and Rome has a range of its own. */
class DoubtfulRowsScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point ROME = new Point(41.9, 12.5);
    private static final ItemName B0 = bike(0).stored();

    private final Stage stage = new Stage(1, 3, Map.of("merge.after-ms", "600000"));
    private final Machine best = stage.cluster.machines.get(0);
    private final Machine lagging = stage.cluster.machines.get(1);
    private final Machine lost = stage.cluster.machines.get(2);
    private final Operator operator = new Operator(stage.cluster);
    private List<RangeDescriptor> ranges = List.of();

    DoubtfulRowsScenarioTest() {
        stage.split(new Key(Math.max(PARIS.cell(), ROME.cell()), 0));
        stage.put(bike(0), PARIS);
        stage.put(bike(1), PARIS);
        stage.world.runFor(5 * SECONDS);
    }

    @Test
    void aRowThatShowsThroughABadBlockGoesToTheFileIfItsItemMovedToLostGround() {
        DiskImage before = best.drive.image.copy();
        stage.put(bike(0), ROME);
        stage.world.runFor(90 * SECONDS);
        lagging.stop(true);
        stage.put(bike(1), PARIS);
        stopAll();
        Span block = Span.of(Stage.key(bike(0), PARIS));
        best.drive.damage(block);
        best.drive.image.rows(block).putAll(before.rows(block));
        List.of(best, lagging).forEach(machine -> loseReplicas(machine, Span.of(Stage.key(bike(0), ROME))));

        Findings findings = recover();

        assertOnlyInTheFile(findings);
    }

    /** An import of the file would undo the move. The ranges are dealt with in the order of their keys. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void butNotIfALaterRowOfItIsLent(boolean toParis, boolean lostAWrite) {
        Point from = toParis ? ROME : PARIS;
        Point to = toParis ? PARIS : ROME;
        stage.put(bike(0), from);
        stage.world.runFor(5 * SECONDS);
        DiskImage before = best.drive.image.copy();
        stage.put(bike(0), to);
        stage.world.runFor(90 * SECONDS);
        lagging.stop(true);
        stage.put(bike(lostAWrite ? 0 : 2), to);
        stage.put(bike(3), from);
        stage.world.runFor(5 * SECONDS);
        stopAll();
        // One spare at a time.
        operator.passBytes = 1600;
        showThrough(from, before);
        best.drive.damage(Span.of(Stage.key(bike(0), to)));

        Findings findings = recover();

        assertThat(served()).contains("b0");
        assertThat(operator.unsureRows).isEmpty();
        assertThat(findings.unsure().count()).isZero();
        assertThat(findings.unsureFiles()).isEmpty();
        assertThat(findings.setBack().first()).isEqualTo(lostAWrite ? List.of(B0) : List.of());
    }

    /** The best copy's newest trace of the item is then the note of a move. */
    @Test
    void norIfALaterOneShowsThroughTooAndStays() {
        Point north = new Point(ROME.lat() + 0.1, ROME.lon());
        DiskImage first = best.drive.image.copy();
        stage.put(bike(0), ROME);
        stage.world.runFor(90 * SECONDS);
        DiskImage second = best.drive.image.copy();
        lagging.stop(true);
        stage.put(bike(0), north);
        stage.put(bike(1), PARIS);
        stage.world.runFor(5 * SECONDS);
        stopAll();
        showThrough(PARIS, first);
        showThrough(ROME, second);
        best.drive.damage(Span.of(Stage.key(bike(0), north)));

        Findings findings = recover();

        assertThat(served()).containsExactlyInAnyOrder("b0", "b1");
        assertThat(findings.setBack().first()).containsExactly(B0);
        assertThat(operator.unsureRows).isEmpty();
    }

    private void showThrough(Point place, DiskImage earlier) {
        Span block = Span.of(Stage.key(bike(0), place));
        assertThat(earlier.rows(block)).isNotEmpty();
        best.drive.damage(block);
        best.drive.image.rows(block).putAll(earlier.rows(block));
    }

    @Test
    void aHomeWithABadBlockNamesTheLostItemsOfItsOtherRows() {
        stage.put(bike(0), ROME);
        stage.world.runFor(90 * SECONDS);
        stopAll();
        lagging.wipe();
        best.drive.damage(Span.of(B0.homeKey().next()));
        best.drive.damage(Span.of(bike(1).stored().homeKey()));
        loseReplicas(best, Span.of(Stage.key(bike(0), ROME)));

        Findings findings = recover();

        assertThat(findings.gone().first()).containsExactly(B0);
        assertThat(served()).containsExactly("b1");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void soDoItsLogAndALaggingCopyOfTheBlock(boolean inTheLog, boolean interrupted) {
        stage.put(bike(2), ROME);
        stage.world.runFor(90 * SECONDS);
        lagging.stop(true);
        stage.put(bike(2), ROME);
        stage.world.runFor(inTheLog ? 0 : 90 * SECONDS);
        stopAll();
        Key home = bike(2).stored().homeKey();
        best.drive.damage(inTheLog ? Span.HOMES : Span.of(home));
        loseReplicas(lagging, inTheLog ? Span.HOMES : Span.CONTROL);
        List.of(best, lagging).forEach(machine -> loseReplicas(machine, Span.of(Stage.key(bike(2), ROME))));
        stage.cluster.machines.forEach(Machine::start);
        if (interrupted) {
            Operator.Run run = operator.begin(true);
            stage.runExactlyUntil("the end of the founding", 120, () -> run.hasSaid("Holding"));
            run.interrupt();
        }

        Findings findings = operator.recover();

        assertThat(findings.unsure().first()).containsExactly(bike(2).stored());
        assertThat(served()).containsExactlyInAnyOrder("b0", "b1");
    }

    /** The ground's only copy has missed the write. */
    @Test
    void itsLogAlsoShowsThatAnItemHasGoneBack() {
        lagging.stop(true);
        stage.put(bike(0), PARIS);
        stopAll();
        best.drive.damage(Span.HOMES);
        loseReplicas(best, Span.GROUND);
        loseReplicas(lagging, Span.HOMES);

        Findings findings = recover();

        assertThat(served()).containsExactlyInAnyOrder("b0", "b1");
        assertThat(findings.setBack().first()).containsExactly(B0);
    }

    @Test
    void anOldCopyLendsNoRowWhoseDeleteABadBlockOfItsHomeMayHide() {
        deleteAfterASnapshot();
        best.drive.damage(Span.GROUND);
        best.drive.damage(Span.of(B0.homeKey()));

        assertOnlyInTheFile(recover());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldHomeBringsNoDeletedItemBack(boolean badBlock) {
        deleteAfterASnapshot();
        loseReplicas(best, Span.HOMES);
        if (badBlock) {
            best.drive.damage(Span.of(Stage.key(bike(0), PARIS)));
        }

        assertOnlyInTheFile(recover());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anItemThatIsPutBackLeavesTheFile(boolean interrupted) {
        lagging.stop(true);
        stage.put(bike(0), PARIS);
        stage.put(bike(0), ROME);
        stage.world.runFor(3 * SECONDS);
        stopAll();
        loseReplicas(best, Span.of(Stage.key(bike(0), ROME)));
        stage.cluster.machines.forEach(Machine::start);
        if (interrupted) {
            Operator.Run run = operator.begin(true);
            // It stops with the item on the ground, and its row still in the file.
            stage.cluster.network.tap((_, _, message) -> operator.diskIsFull |=
                    !run.hasEnded() && message.getRecovery().getSteps().getStepsCount() > 0);
            assertThatThrownBy(run::await).hasMessageContaining("disk is full");
            assertThat(operator.unsureRows).isNotEmpty();
            operator.diskIsFull = false;
        }

        Findings findings = operator.recover();

        assertThat(served()).containsExactlyInAnyOrder("b0", "b1");
        assertThat(findings.setBack().first()).containsExactly(B0);
        assertThat(operator.unsureRows).isEmpty();
        assertThat(findings.unsure().count()).isZero();
        assertThat(findings.unsureFiles()).isEmpty();
    }

    /** The delete is only in the damaged copies' logs, and the home's rows cannot be read. */
    @Test
    void aCopyThatLacksOnlyTheEndOfTheLogLendsItsRowsWithoutAHome() {
        lagging.stop(false);
        assertThat(stage.client
                        .writeNow(new Edit(bike(0), null, 0, Condition.NONE))
                        .error())
                .isNull();
        stopAll();
        assertThat(best.drive.image.rows(Span.of(Stage.key(bike(0), PARIS))))
                .as("no checkpoint has the delete")
                .isNotEmpty();
        best.drive.damage(Span.GROUND);
        best.drive.damage(Span.HOMES);

        Findings findings = recover();

        assertThat(served()).containsExactly("b1");
        assertThat(findings.unsure().first()).doesNotContain(bike(1).stored());
    }

    /** So it has fewer notes than the best copy, whose own cannot be read. */
    @Test
    void soDoesOneThatHasLoggedADeleteWithoutApplyingIt() {
        stage.lead(Stage.key(bike(0), PARIS), best);
        stage.world.runFor(3 * SECONDS);
        stage.client.writeNow(new Edit(bike(0), null, 0, Condition.NONE));
        DiskImage logged = lagging.drive.image.copy();
        stage.world.runFor(SECONDS);
        stage.put(bike(2), PARIS);
        stopAll();
        lagging.restore(logged);
        best.drive.damage(Span.GROUND);
        best.drive.damage(Span.HOMES);

        recover();

        assertThat(served()).containsExactlyInAnyOrder("b1", "b2");
    }

    @Test
    void soDoesOneThatLacksOnlyAppliedEntriesWhichChangedNothing() {
        lagging.stop(false);
        for (int absent = 2; absent < 40; absent++) {
            stage.client.writeNow(new Edit(bike(absent), null, 0, Condition.NONE));
        }
        stage.client.writeNow(new Edit(bike(0), null, 0, Condition.NONE));
        stopAll();
        best.drive.damage(Span.GROUND);
        best.drive.damage(Span.HOMES);

        Findings findings = recover();

        assertThat(served()).containsExactly("b1");
        assertThat(findings.unsure().first()).doesNotContain(bike(1).stored());
    }

    @Test
    void soDoesOneThatHasMissedOnlyArrivals() {
        lagging.stop(false);
        stage.put(bike(2), PARIS);
        stage.world.runFor(3 * SECONDS);
        stopAll();
        best.drive.damage(Span.GROUND);
        best.drive.damage(Span.HOMES);

        recover();

        assertThat(served()).contains("b0", "b1");
        assertThat(operator.unsureRows).isEmpty();
    }

    /** No disk says which of the two bikes was written. */
    @Test
    void itsRowsAreListedSinceItMayHaveMissedAWriteInPlace() {
        lagging.stop(false);
        stage.put(bike(0), PARIS);
        stage.world.runFor(3 * SECONDS);
        stopAll();
        best.drive.damage(Span.GROUND);
        List.of(best, lagging).forEach(machine -> loseReplicas(machine, Span.HOMES));

        Findings findings = recover();

        assertThat(served()).containsExactlyInAnyOrder("b0", "b1");
        assertThat(findings.setBack().first()).containsExactlyInAnyOrder(B0, bike(1).stored());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soIsAnOldRowOfTheBestCopyThatShowsThrough(boolean hasLender) {
        DiskImage before = best.drive.image.copy();
        lagging.stop(false);
        stage.put(bike(0), PARIS);
        stage.world.runFor(3 * SECONDS);
        stopAll();
        showThrough(PARIS, before);
        loseReplicas(best, Span.HOMES);
        loseReplicas(lagging, hasLender ? Span.HOMES : Span.ALL);

        Findings findings = recover();

        assertThat(served()).containsExactlyInAnyOrder("b0", "b1");
        assertThat(findings.setBack().first()).containsExactly(B0);
    }

    /** Without the note, no disk says which of the two bikes has gone. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatHasMissedADeleteLendsOnlyIfItsNoteCanBeRead(boolean readable) {
        lagging.stop(false);
        stage.client.writeNow(new Edit(bike(0), null, 0, Condition.NONE));
        stage.world.runFor(3 * SECONDS);
        stopAll();
        List.of(0, 1).forEach(i -> best.drive.damage(readable ? Span.of(Stage.key(bike(i), PARIS)) : Span.GROUND));
        List.of(best, lagging).forEach(machine -> loseReplicas(machine, Span.HOMES));

        recover();

        assertThat(served()).isEqualTo(readable ? List.of("b1") : List.of());
        assertThat(operator.unsureRows).hasSize(readable ? 0 : 2);
    }

    @Test
    void itLendsNoRowWhoseItemHasMovedAndBeenDeletedOnLostGround() {
        lagging.stop(false);
        stage.put(bike(0), ROME);
        stage.client.writeNow(new Edit(bike(0), null, 0, Condition.NONE));
        stage.world.runFor(3 * SECONDS);
        stopAll();
        List.of(0, 1).forEach(i -> best.drive.damage(Span.of(Stage.key(bike(i), PARIS))));
        for (Machine machine : List.of(best, lagging)) {
            loseReplicas(machine, Span.HOMES);
            loseReplicas(machine, Span.of(Stage.key(bike(0), ROME)));
        }

        assertOnlyInTheFile(recover());
    }

    @Test
    void aRunOutlastsASlowLender() {
        deleteAfterASnapshot();
        best.drive.damage(Span.GROUND);
        stage.cluster.machines.forEach(Machine::start);
        Operator.Run run = operator.begin(true);
        stage.cluster.network.tap((_, _, message) -> {
            if (message.getRecovery().hasRevive()) {
                lagging.drive.readNanos = message.getRecovery().getRevive().getStageOnly() ? 35 * SECONDS : 0;
            }
        });

        run.await();

        assertThat(served()).containsExactly("b1");
    }

    @Test
    void aRunOutlastsARestartDuringTheFounding() {
        deleteAfterASnapshot();
        stage.cluster.machines.forEach(Machine::start);
        Findings plan = operator.look();
        Operator.Run run = operator.carryOut(plan);
        stage.cluster.await("the founding", 120, () -> run.hasSaid("Founding"));
        best.stop(false);
        best.start();

        Findings findings = run.await();

        assertThat(findings.givenUp()).isNotEmpty().containsAll(plan.givenUp());
        assertThat(findings.lost()).hasSameSizeAs(plan.lost());
        assertThat(served()).containsExactly("b1");
    }

    /** Ends with the lagging disk set back to that snapshot, and the delete's note forgotten. */
    private void deleteAfterASnapshot() {
        DiskImage old = lagging.drive.image.copy();
        assertThat(stage.client
                        .writeNow(new Edit(bike(0), null, 0, Condition.NONE))
                        .error())
                .isNull();
        stage.world.runFor(90 * SECONDS);
        stopAll();
        lagging.restore(old);
    }

    private void assertOnlyInTheFile(Findings findings) {
        assertThat(served()).containsExactly("b1");
        assertThat(operator.unsureRows).map(row -> ItemName.of(row.getName())).containsExactly(B0);
        assertThat(findings.unsure().first()).containsExactly(B0);
    }

    private void stopAll() {
        ranges = stage.cluster.ranges(Span.ALL);
        stage.cluster.running().forEach(machine -> machine.stop(true));
        lost.wipe();
    }

    private void loseReplicas(Machine machine, Span keys) {
        ranges.stream().filter(range -> Wire.span(range).overlaps(keys)).forEach(range -> {
            machine.drive.image.records().remove(range.getId());
            machine.drive.image.rows(Wire.span(range)).clear();
        });
    }

    private Findings recover() {
        stage.cluster.machines.forEach(Machine::start);
        return operator.recover();
    }

    private List<String> served() {
        var found = stage.client.client.search(Search.circle(PARIS.lat(), PARIS.lon(), 5_000_000));
        stage.cluster.await("the search", 20, found::isDone);
        return found.join().hits().stream().map(hit -> hit.item().id()).toList();
    }
}
