package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Hit;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.KeptRows;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.Vouches;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.OrderBatch;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In most of these, bikes leave Paris for Sydney after the snapshots of Sydney's disks, and before those of the disks of Paris. */
class SnapshotMoversScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final int BIKES = 6;
    private static final int CRATES = 300;
    private static final int CRATE_BYTES = 140_000;
    private static final Details PATCH = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());

    private final Map<Machine, DiskImage> snapshots = new LinkedHashMap<>();
    private Settings settings = new Settings(Map.of("merge.after-ms", "600000"));
    private Stage stage;
    private List<Machine> early;
    private List<Machine> late;

    @Test
    void aRestoreFromSnapshotsKeepsAnItemThatMovedBetweenThem() {
        stage = new Stage(1, 6, Map.of("merge.after-ms", "600000"));
        stage.split(new Key(Math.max(PARIS.cell(), SYDNEY.cell()), 0));
        stage.put(bike(0), PARIS);
        stage.world.runFor(5 * SECONDS);
        early = List.copyOf(stage.cluster.machines.subList(0, 3));
        late = List.copyOf(stage.cluster.machines.subList(3, 6));
        stage.place(Stage.key(bike(0), SYDNEY), early);
        stage.place(Stage.key(bike(0), PARIS), late);
        stage.world.runFor(2 * SECONDS);

        early.forEach(machine -> snapshots.put(machine, machine.drive.image.copy()));
        stage.put(bike(0), SYDNEY);
        stage.world.runFor(2 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        snapshots.forEach(Machine::restore);
        stage.cluster.machines.forEach(Machine::start);
        new Operator(stage.cluster).recover();

        SimClient.Result all = stage.client.readNow(Question.search(new Area.Circle(PARIS, 21_000_000)));
        assertThat(all.error()).isNull();
        assertThat(all.hits()).as("the item, at either place").hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 120", "true, 120"})
    void anItemThatNoDiskHasAtEitherPlaceIsSetBack(boolean homesAreEarly, int secondsUntilRecovery) {
        arrange(homesAreEarly);
        Map<Name, Hit> before = everything();
        snapshot(early);
        moveAll();
        restore();
        stage.world.runFor(secondsUntilRecovery * SECONDS);
        assertThat(stage.cluster.machines)
                .flatMap(machine -> machine.drive.image.rows(Span.GROUND).keySet())
                .noneMatch(row -> GroundRows.isItem(row.name));

        Findings findings = new Operator(stage.cluster).recover();

        assertThat(findings.gone().count()).isZero();
        assertThat(findings.setBack().count()).isEqualTo(BIKES);
        assertThat(everything())
                .containsOnlyKeys(before.keySet())
                .allSatisfy((name, hit) -> assertThat(hit.item())
                        .usingRecursiveComparison()
                        .ignoringFields("version")
                        .isEqualTo(before.get(name).item()));
        assertThat(new Operator(stage.cluster).look().needsRecovery()).isFalse();
        stage.world.runFor(70 * SECONDS);
        assertThat(keptRows()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 120})
    void groundThatHasMovedFromTheLaterDisksToTheEarlierIsNotLost(int secondsUntilRecovery) {
        arrange(false);
        snapshot(early);
        stage.place(Stage.key(bike(0), PARIS), early);
        stage.world.runFor(3 * SECONDS);
        restore();
        stage.world.runFor(secondsUntilRecovery * SECONDS);

        new Operator(stage.cluster).recover();
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void groundThatLingersInAFolderThatIsSetAsideIsACopy() {
        arrange(false);
        var before = everything();
        stage.place(Stage.key(bike(0), PARIS), early);
        stage.world.runFor(5 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.network.setCensor(message -> message);
        early.forEach(Machine::wipe);
        for (Machine machine : late) {
            machine.drive.setAside();
            machine.expectRebuild();
        }
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);

        new Operator(stage.cluster).recover();
        assertThat(everything()).isEqualTo(before);
    }

    /** All servers restart, Sydney's with empty disks. Paris serves on while the operator takes some minutes. */
    @Test
    void groundThatServesKeepsTheRowsUntilTheRecovery() {
        arrange(false);
        moveAll();
        stage.world.runFor(2 * SECONDS);
        early.forEach(machine -> machine.stop(true));
        early.forEach(Machine::wipe);
        for (Machine machine : late) {
            machine.stop(true);
            machine.start();
            stage.world.runFor(5 * SECONDS);
            // Its zone was out, and is a quorum with the dead.
            Vouches.giveIfAsked(stage.cluster, machine);
        }
        early.forEach(Machine::start);
        stage.world.runFor(120 * SECONDS);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(PARIS, 1)))
                        .error())
                .isNull();

        assertThat(new Operator(stage.cluster).recover().setBack().count()).isEqualTo(BIKES);
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void anItemThatItsHomeHasDeletedSinceStaysDeleted() {
        arrange(false);
        snapshot(early);
        moveAll();
        delete(bike(0));
        restore();
        new Operator(stage.cluster).recover();
        assertThat(everything()).hasSize(BIKES - 1).doesNotContainKey(bike(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDroppedLayerStaysDropped(boolean homesAreEarly) {
        arrange(homesAreEarly);
        snapshot(early);
        moveAll();
        List<Name> dropped = new ArrayList<>();
        List<Name> all = IntStream.range(0, BIKES).mapToObj(Stage::bike).toList();
        stage.client.drop(all, () -> dropped.addAll(all));
        stage.cluster.await("the drop", 30, () -> !dropped.isEmpty());
        restore();
        new Operator(stage.cluster).recover();
        assertThat(everything()).isEmpty();
    }

    /** Paris and the homes go back to just after the move. Sydney goes on, and may have forgotten the delete's note. */
    @ParameterizedTest
    @ValueSource(ints = {0, 70})
    void anItemThatWasDeletedAtItsNewPlaceStaysDeleted(int secondsLater) {
        arrange(false);
        moveAll();
        stage.world.runFor(2 * SECONDS);
        snapshot(late);
        delete(bike(0));
        stage.world.runFor(secondsLater * SECONDS);
        restore();
        assertThat(new Operator(stage.cluster).recover().unsure().count()).isZero();
        assertThat(everything()).hasSize(BIKES - 1).doesNotContainKey(bike(0));
    }

    @Test
    void keptRowsAreOnlyOfMovesToOtherRangesAndGoWithTheirNotes() {
        arrange(false);
        stage.put(bike(0), new Point(48.851, 2.35));
        delete(bike(1));
        stage.put(bike(2), SYDNEY);
        stage.put(bike(3), SYDNEY);
        stage.split(Stage.key(bike(2), PARIS));
        stage.world.runFor(10 * SECONDS);
        assertThat(keptRows()).isEqualTo(2 * 3);
        stage.world.runFor(60 * SECONDS);
        assertThat(keptRows()).isZero();
    }

    @Test
    void keptRowsGoWithADropOfTheirLayer() {
        arrange(false);
        stage.put(bike(2), SYDNEY);
        stage.world.runFor(2 * SECONDS);
        assertThat(keptRows()).isPositive();

        stage.client.drop(IntStream.range(0, BIKES).mapToObj(Stage::bike).toList(), () -> {});
        stage.world.runFor(5 * SECONDS);

        assertThat(keptRows()).isZero();
    }

    @Test
    void keptRowsAlsoGoWhileTheDisksAreFull() {
        arrange(false);
        stage.put(bike(2), SYDNEY);
        stage.world.runFor(5 * SECONDS);
        assertThat(keptRows()).isPositive();

        stage.cluster.machines.forEach(machine -> machine.drive.nearlyFull++);
        stage.world.runFor(70 * SECONDS);

        assertThat(keptRows()).isZero();
    }

    @Test
    void aSalvageListsWhatSnapshotsThatSpanMoreThanTheRetentionLack() {
        arrange(false);
        snapshot(early);
        moveAll();
        stage.world.runFor(70 * SECONDS);
        restore();
        Findings findings = new Operator(stage.cluster).recover();

        assertThat(findings.restored().needSalvage()).isTrue();
        assertThat(findings.gone().count()).isEqualTo(BIKES);
    }

    /** Paris is revived, and copied to two other servers, with 42 MB of kept rows. */
    @Test
    void anItemIsKeptHoweverMuchHasLeftItsRange() {
        arrange(false);
        sendCratesAway();
        stage.world.runFor(2 * SECONDS);
        snapshot(late.subList(0, 2));
        stage.put(bike(CRATES), PARIS);
        restore();

        assertThat(new Operator(stage.cluster).recover().setBack().count()).isEqualTo(CRATES);
        assertThat(everything()).hasSize(CRATES + 1);
    }

    @Test
    void aReplicaThatIsCopiedAfterTheMovesHasAllKeptRows() {
        settings = new Settings(Map.of("merge.after-ms", "600000", "repair.after-ms", "600000"));
        arrange(false);
        late.getLast().stop(true);
        sendCratesAway();
        catchUp(late.getLast());

        assertThat(recoverFrom(late.getLast()).setBack().count()).isEqualTo(CRATES);
    }

    @Test
    void aReplicaCatchesUpThoughWritesOutrunACopyWithAllKeptRows() {
        settings = new Settings(
                Map.of(
                        "merge.after-ms",
                        "600000",
                        "repair.after-ms",
                        "600000",
                        "range.hot-writes",
                        "1000000",
                        "snapshot.mb-per-s",
                        "8"),
                new Heap(256 << 20));
        arrange(false);
        late.getLast().stop(true);
        sendCratesAway();
        AtomicBoolean busy = new AtomicBoolean(true);
        keepMoving(busy, 0);
        stage.world.runFor(5 * SECONDS);
        catchUp(late.getLast());
        busy.set(false);

        // That one is put after the other disks were copied, on a part of Paris that the last is still being sent.
        assertThat(recoverFrom(late.getLast()).gone().first())
                .isSubsetOf(bike(CRATES).stored());
        assertThat(everything().keySet())
                .containsAll(IntStream.range(0, CRATES).mapToObj(Stage::bike).toList());
    }

    /** No disk of Paris is old. Two are as an outrun copy leaves a replica: they have the notes, and not their rows. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anyReplicaGivesTheKeptRowsThatTheOthersLack(int whole) {
        arrange(false);
        snapshot(early);
        moveAll();
        restore();
        stage.world.runFor(30 * SECONDS);
        assertThat(late.stream().filter(machine -> !machine.equals(late.get(whole))))
                .allMatch(machine ->
                        machine.drive.image.rows(Span.GROUND).keySet().removeIf(row -> KeptRows.isKept(row.name)));

        assertThat(new Operator(stage.cluster).recover().setBack().count()).isEqualTo(BIKES);
        assertThat(everything()).hasSize(BIKES);
    }

    /** Only the servers of Paris are left, so the new range's first copy replaces the other two. */
    @ParameterizedTest
    @CsvSource({"0, 6", "1, 6", "2, 6", "0, 2500", "1, 2500"})
    void itDoesSoThoughItsServerMustTakeTheNewRange(int whole, int bikes) {
        arrange(false);
        IntStream.range(BIKES, bikes)
                .forEach(number -> stage.client.write(List.of(Edit.put(bike(number), PARIS)), _ -> {}));
        stage.world.runFor(3 * SECONDS);
        Map<Name, Hit> before = everything();
        IntStream.range(0, bikes)
                .forEach(number -> stage.client.write(List.of(Edit.put(bike(number), SYDNEY)), _ -> {}));
        stage.world.runFor(3 * SECONDS);
        leaveOnlyParis();
        late.stream().filter(machine -> !machine.equals(late.get(whole))).forEach(this::loseKeptRows);

        assertThat(new Operator(stage.cluster).recover().setBack().count()).isEqualTo(bikes);
        assertThat(everything())
                .containsOnlyKeys(before.keySet())
                .allSatisfy((name, hit) -> assertThat(hit.item().value())
                        .isEqualTo(before.get(name).item().value()));
    }

    /** They do not fit in one reply. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void itDoesSoHoweverLargeTheyAre(int whole) {
        arrange(false);
        sendCratesAway();
        leaveOnlyParis();
        late.stream().filter(machine -> !machine.equals(late.get(whole))).forEach(this::loseKeptRows);

        assertThat(new Operator(stage.cluster).recover().setBack().count()).isEqualTo(CRATES);
        assertThat(everything()).hasSize(CRATES);
    }

    @Test
    void aReplicaThatHasMissedTheMovesGivesItsRowsInTheirPlace() {
        arrange(false);
        late.getLast().stop(true);
        stage.world.runFor(3 * SECONDS);
        moveAll();
        leaveOnlyParis();
        late.subList(0, 2).forEach(this::loseKeptRows);

        assertThat(new Operator(stage.cluster).recover().setBack().count()).isEqualTo(BIKES);
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void itsRowGivesWayToAKeptOneThatIsSetAside() {
        arrange(false);
        late.getLast().stop(true);
        assertThat(stage.client
                        .writeNow(new Edit(bike(0), PARIS, 99, Condition.NONE))
                        .error())
                .isNull();
        stage.world.runFor(3 * SECONDS);
        Hit last = everything().get(bike(0));
        moveAll();
        stage.world.runFor(2 * SECONDS);
        snapshot(List.of(late.get(1)));
        stage.put(bike(BIKES), PARIS);
        stage.world.runFor(2 * SECONDS);
        stage.cluster.running().forEach(machine -> machine.stop(true));
        snapshots.forEach(Machine::restore);
        late.get(1).drive.setAside();
        late.get(1).expectRebuild();
        leaveOnlyParis();
        loseKeptRows(late.getFirst());

        new Operator(stage.cluster).recover();

        assertThat(everything().get(bike(0)).item().value())
                .isEqualTo(last.item().value());
    }

    /** A kept row can lie only at the key of its note. */
    @Test
    void itsRowsAtAnEarlierPlaceGoToTheFile() {
        arrange(false);
        late.getLast().stop(true);
        IntStream.range(0, BIKES).forEach(number -> stage.put(bike(number), new Point(48.851, 2.35)));
        moveAll();
        leaveOnlyParis();
        late.subList(0, 2).forEach(this::loseKeptRows);
        Operator operator = new Operator(stage.cluster);

        assertThat(operator.recover().unsure().count()).isEqualTo(BIKES);

        assertThat(operator.unsureRows).hasSize(BIKES).allMatch(row -> row.getLat() == PARIS.lat());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itGivesNoneOfALayerThatHasBeenDroppedSince(boolean homesAreLost) {
        arrange(homesAreLost);
        moveAll();
        stage.world.runFor(3 * SECONDS);
        late.getLast().stop(true);
        stage.client.drop(IntStream.range(0, BIKES).mapToObj(Stage::bike).toList(), () -> {});
        stage.world.runFor(6 * SECONDS);
        leaveOnlyParis();

        new Operator(stage.cluster).recover();

        assertThat(everything()).isEmpty();
    }

    @Test
    void anItemIsSetBackThoughItsNewPlaceIsFoundedTwice() {
        arrange(false);
        snapshot(early);
        moveAll();
        restore();
        loseWhatARecoveryFounds(Stage.key(bike(0), SYDNEY));

        Findings findings = new Operator(stage.cluster).recover();

        assertThat(findings.gone().count()).isZero();
        assertThat(everything()).hasSize(BIKES);
    }

    /** Otherwise it would pass for a copy that has had every drop before the first recovery. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRangeThatIsFoundedTwiceTellsOfTheCopyThatWasLostFirst(boolean home) {
        arrange(true);
        snapshot(early);
        moveAll();
        restore();
        Key key = home ? Span.HOMES.start() : Stage.key(bike(0), SYDNEY);
        loseWhatARecoveryFounds(key);
        List<RangeMeta> metas = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            RecoveryReply reply = message.getRecoveryReply();
            if (reply.hasMeta() && Wire.span(reply.getRange().getRange()).contains(key)) {
                metas.add(reply.getMeta());
            }
            return message;
        });

        new Operator(stage.cluster).recover();

        assertThat(metas).isNotEmpty().allSatisfy(meta -> {
            assertThat(meta.getErasedDropWhenLost()).isZero();
            assertThat(meta.getForgottenDropWhenLost()).isZero();
        });
    }

    /** Mending raises a home's mark, which would then stand for versions that the lost copy never had. */
    @Test
    void soDoesAHomeThatHasBeenMendedInBetween() {
        arrange(true);
        long newest = everything().values().stream()
                .mapToLong(hit -> hit.item().version())
                .max()
                .orElseThrow();
        snapshot(early);
        moveAll();
        restore();
        List<RangeMeta> metas = new ArrayList<>();
        List<Message> releases = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            boolean release =
                    message.getRecovery().hasHold() && !message.getRecovery().getHold();
            return release && releases.add(message) ? Message.getDefaultInstance() : message;
        });
        Operator.Run run = new Operator(stage.cluster).begin(true);
        stage.cluster.await("the mends", 120, () -> !releases.isEmpty());
        interruptAndLose(run, Span.HOMES.start());
        stage.cluster.network.setCensor(message -> {
            RecoveryReply reply = message.getRecoveryReply();
            if (reply.hasMeta() && Wire.span(reply.getRange().getRange()).contains(Span.HOMES.start())) {
                metas.add(reply.getMeta());
            }
            return message;
        });

        new Operator(stage.cluster).recover();

        assertThat(metas).isNotEmpty().allSatisfy(meta -> {
            assertThat(meta.getMark()).isGreaterThan(newest);
            assertThat(meta.getMarkWhenLost()).isBetween(1L, newest);
        });
    }

    /** The run is interrupted before it mends anything. */
    private void loseWhatARecoveryFounds(Key key) {
        Operator.Run run = new Operator(stage.cluster).begin(true);
        stage.cluster.await("the new ranges", 120, () -> run.hasSaid("Holding writes"));
        interruptAndLose(run, key);
    }

    /** Two servers of the key's new range lose their disks. */
    private void interruptAndLose(Operator.Run run, Key key) {
        run.interrupt();
        stage.world.runFor(6 * SECONDS);
        assertThat(stage.cluster.rangeOf(key).getRevived()).isTrue();
        List<Machine> lost =
                List.copyOf(stage.cluster.holders(stage.cluster.rangeOf(key)).subList(1, 3));
        lost.forEach(machine -> machine.stop(true));
        lost.forEach(Machine::wipe);
        lost.forEach(Machine::start);
        stage.world.runFor(6 * SECONDS);
    }

    /** Its servers restart, and wait for the others. */
    private void leaveOnlyParis() {
        stage.world.runFor(2 * SECONDS);
        stage.cluster.running().forEach(machine -> machine.stop(true));
        stage.cluster.network.setCensor(message -> message);
        late.forEach(Machine::start);
        stage.world.runFor(30 * SECONDS);
    }

    /** As a copy that writes have outrun leaves a replica. */
    private void loseKeptRows(Machine machine) {
        assertThat(machine.drive.image.rows(Span.GROUND).keySet().removeIf(row -> KeptRows.isKept(row.name)))
                .isTrue();
    }

    /** No home knows of the drop, and the older copies of Paris still keep the rows. */
    @Test
    void aDroppedItemDoesNotComeBackFromTheKeptRowOfAnOlderCopy() {
        arrange(true);
        snapshot(early);
        moveAll();
        stage.world.runFor(2 * SECONDS);
        snapshot(late.subList(0, 2));
        stage.client.drop(IntStream.range(0, BIKES).mapToObj(Stage::bike).toList(), () -> {});
        stage.world.runFor(5 * SECONDS);
        restore();

        new Operator(stage.cluster).recover();

        assertThat(everything()).isEmpty();
    }

    private void sendCratesAway() {
        List<Name> crates = IntStream.range(0, CRATES).mapToObj(Stage::bike).toList();
        crates.forEach(crate -> assertThat(stage.client
                        .writeNow(new Edit(crate, PARIS, CRATE_BYTES, Condition.NONE))
                        .error())
                .isNull());
        stage.world.runFor(2 * SECONDS);
        snapshot(early);
        crates.forEach(crate -> stage.put(crate, SYDNEY));
    }

    /** 5 MB a second pass through Paris, each time at another place. */
    private void keepMoving(AtomicBoolean busy, int round) {
        Name van = new Name("vans", "v" + round / 2 % 10);
        Edit edit = round % 2 == 0
                ? new Edit(van, new Point(PARIS.lat() + round / 1e5, PARIS.lon()), CRATE_BYTES, Condition.NONE)
                : Edit.put(van, SYDNEY);
        if (busy.get()) {
            stage.client.write(List.of(edit), _ -> {});
            stage.world.after(SECONDS / 72, () -> keepMoving(busy, round + 1));
        }
    }

    private void catchUp(Machine stopped) {
        stopped.start();
        Name last = new Name("vans", "last");
        stage.cluster.await("a copy of Paris", 20, () -> {
            var rows = stopped.drive.image.rows(Span.GROUND).keySet();
            return rows.stream().anyMatch(row -> KeptRows.isKept(row.name));
        });
        stage.put(last, PARIS);
        stage.cluster.await(
                "the log behind it",
                3,
                () -> !stopped.drive.image.rows(Span.of(Stage.key(last, PARIS))).isEmpty());
    }

    /** Its disk is the last to be copied. */
    private Findings recoverFrom(Machine newest) {
        snapshot(late.stream().filter(machine -> !machine.equals(newest)).toList());
        stage.put(bike(CRATES), PARIS);
        restore();
        return new Operator(stage.cluster).recover();
    }

    /** The home's copy has the put as pending. The bike has left Paris, and is not in Sydney's copy. */
    @Test
    void aSearchFindsAnItemWhoseMoveItsHomeHasYetToRepeat() {
        arrange(false);
        snapshot(early);
        assertThat(stage.client.writeNow(Edit.put(bike(0), SYDNEY)).error()).isNull();
        snapshot(late);
        restore();

        Map<Name, Hit> meanwhile = everythingBeforeTheHomesAreReleased();
        Findings findings = new Operator(stage.cluster).recover();
        stage.world.runFor(5 * SECONDS);

        assertThat(meanwhile).as("the bikes").hasSize(BIKES).isEqualTo(everything());
        assertThat(findings.gone().count()).isZero();
        assertThat(findings.setBack().count()).isZero();
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(SYDNEY, 1)))
                        .hits())
                .hasSize(1);
    }

    /** Only the homes' copies have these writes, which were acknowledged. */
    @ParameterizedTest
    @ValueSource(strings = {"put", "put away", "patch", "patch away", "delete"})
    void groundHasEveryPendingWriteWhenItIsReleased(String kind) {
        arrange(false);
        stage.put(bike(0), SYDNEY);
        stage.world.runFor(2 * SECONDS);
        Point to = kind.endsWith("away") ? PARIS : new Point(-33.9, 151.2);
        Hit before = everything().get(bike(0));
        snapshot(early);
        // So that the later disks prove those old.
        stage.put(bike(1), new Point(-34, 151));
        stage.world.runFor(3 * SECONDS);
        Edit edit = kind.startsWith("patch")
                ? new Edit(bike(0), to, 0, Condition.NONE, PATCH)
                : new Edit(bike(0), kind.equals("delete") ? null : to, 0, Condition.NONE);
        assertThat(stage.client.writeNow(edit).error()).isNull();
        snapshot(late);
        restore();

        Map<Name, Hit> meanwhile = everythingBeforeTheHomesAreReleased();
        SimClient.Result left = stage.client.readNow(Question.search(new Area.Circle(SYDNEY, 1)));
        new Operator(stage.cluster).recover();
        stage.world.runFor(5 * SECONDS);

        assertThat(left.error()).isNull();
        assertThat(left.hits()).as("at its old place").isEmpty();
        assertThat(meanwhile.get(bike(0))).isNotEqualTo(before);
        assertThat(meanwhile).hasSize(kind.equals("delete") ? BIKES - 1 : BIKES).isEqualTo(everything());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noItemIsLostWhereverAndWheneverItMoves(long seed) {
        restoreAmidMoves(seed);

        assertThat(new Operator(stage.cluster).recover().gone().first()).isEmpty();
        assertThat(everything()).hasSize(100);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theReleaseOfTheHomesChangesNoItem(long seed) {
        restoreAmidMoves(seed);

        Map<Name, Hit> meanwhile = everythingBeforeTheHomesAreReleased();
        new Operator(stage.cluster).recover();
        stage.world.runFor(5 * SECONDS);
        assertThat(meanwhile).hasSize(100).isEqualTo(everything());
    }

    /** Ranges are small, and split and move as they like. Every disk is copied at a moment of its own, and those of one range last. */
    private void restoreAmidMoves(long seed) {
        stage = new Stage(seed, 9 + (int) (seed % 4), Map.of("range.max-items", "16"));
        stage.populate(100);
        stage.world.runFor(10 * SECONDS);
        long end = stage.world.now() + 8 * SECONDS;
        List<Machine> last = stage.cluster.holders(stage.cluster.rangeOf(Stage.key(bike(0), stage.town.place())));
        for (Machine machine : stage.cluster.machines) {
            long wait = stage.world.between(1, 3 * SECONDS) + (last.contains(machine) ? 5 * SECONDS : 0);
            stage.world.after(wait, () -> snapshot(List.of(machine)));
        }
        while (stage.world.now() <= end) {
            Name name = bike(stage.world.random().nextInt(100));
            Edit edit = stage.world.chance(0.5)
                    ? Edit.put(name, stage.town.place())
                    : new Edit(name, stage.town.place(), 0, Condition.NONE, PATCH);
            stage.client.write(List.of(edit), _ -> {});
            stage.world.runFor(SECONDS / 50);
        }
        restore();
    }

    /** Runs a recovery as far as the release of the ground. */
    private Map<Name, Hit> everythingBeforeTheHomesAreReleased() {
        AtomicBoolean groundServes = new AtomicBoolean();
        stage.cluster.network.setCensor(message -> {
            RecoveryRequest request = message.getRecovery();
            if (!request.hasHold() || request.getHold() || !Span.HOMES.contains(Wire.key(request.getKey()))) {
                return message;
            }
            groundServes.set(true);
            return message.toBuilder()
                    .setRecovery(request.toBuilder().setHold(true))
                    .build();
        });
        Operator.Run run = new Operator(stage.cluster).begin(true);
        stage.cluster.await("the release of the ground", 120, groundServes::get);
        run.interrupt();
        stage.world.runFor(5 * SECONDS);
        stage.cluster.network.setCensor(message -> message);
        return everything();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("snapshot.seeds", 8));
    }

    private void arrange(boolean homesAreEarly) {
        stage = new Stage(1, 6, settings);
        stage.split(new Key(Math.max(PARIS.cell(), SYDNEY.cell()), 0));
        IntStream.range(0, BIKES).forEach(number -> stage.put(bike(number), PARIS));
        stage.world.runFor(5 * SECONDS);
        early = List.copyOf(stage.cluster.machines.subList(0, 3));
        late = List.copyOf(stage.cluster.machines.subList(3, 6));
        stage.cluster.network.setCensor(message -> message.getControl().hasOrders()
                ? message.toBuilder()
                        .setControl(ControlRequest.newBuilder().setOrders(OrderBatch.getDefaultInstance()))
                        .build()
                : message);
        stage.rest();
        stage.place(Stage.key(bike(0), SYDNEY), early);
        stage.place(Stage.key(bike(0), PARIS), late);
        // Until the replicas that were moved have left nothing behind.
        stage.world.runFor(40 * SECONDS);
        stage.place(Key.CONTROL, late);
        stage.placeHomes(homesAreEarly ? early : late);
    }

    /** By puts and by patches. */
    private void moveAll() {
        for (int number = 0; number < BIKES; number++) {
            Edit edit = number % 2 == 0
                    ? Edit.put(bike(number), SYDNEY)
                    : new Edit(bike(number), SYDNEY, 0, Condition.NONE, PATCH);
            assertThat(stage.client.writeNow(edit).error()).isNull();
        }
    }

    private void delete(Name name) {
        assertThat(stage.client
                        .writeNow(new Edit(name, null, 0, Condition.NONE))
                        .error())
                .isNull();
    }

    private void snapshot(List<Machine> machines) {
        machines.forEach(machine -> snapshots.put(machine, machine.drive.image.copy()));
    }

    /** A change that is still pending would be repeated, so there is time for the homes to log all as done. */
    private void restore() {
        stage.world.runFor(2 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.network.setCensor(message -> message);
        snapshots.forEach(Machine::restore);
        stage.cluster.machines.forEach(Machine::start);
    }

    private long keptRows() {
        return stage.cluster.machines.stream()
                .flatMap(machine -> machine.drive.image.rows(Span.GROUND).keySet().stream())
                .filter(row -> KeptRows.isKept(row.name))
                .count();
    }

    private Map<Name, Hit> everything() {
        SimClient.Result all = stage.client.readNow(Question.search(new Area.Circle(PARIS, 21_000_000)));
        assertThat(all.error()).isNull();
        return all.hits().stream().collect(toMap(hit -> Name.of(hit.item()), hit -> hit));
    }
}
