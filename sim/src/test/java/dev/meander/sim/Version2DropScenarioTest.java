package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.World;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drops in a cluster that has yet to be upgraded, in which each home makes a cut of its own. */
class Version2DropScenarioTest {
    private static final int BIKES = 40;

    /** The drop's deletes are not in the history, so this looks at the items itself. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noItemEscapesByMovingWhileRangesSplitAndALeaderDies(long seed) {
        Stage stage = Stage.atVersion(2, seed, 5, Map.of());
        stage.populate(60);
        stage.put(new Name("lockers", "b0"), stage.town.place());
        stage.split(bike(1).stored().homeKey());
        stage.split(Stage.key(bike(1), stage.town.place()));
        assertThat(call(stage, AsyncClient::layers).join())
                .containsExactly(Map.entry("bikes", 60L), Map.entry("lockers", 1L));

        Details move = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());
        SimClient mover = stage.cluster.addClient(options -> options);
        for (int i = 0; i < 600; i++) {
            Edit edit = new Edit(bike(i % 60), stage.town.place(), 0, Condition.NONE, move);
            stage.world.after(1 + i * MILLIS, () -> mover.write(List.of(edit), outcomes -> {}));
        }
        Machine victim =
                stage.leader(seed % 2 == 0 ? bike(1).stored().homeKey() : Stage.key(bike(1), stage.town.place()));
        stage.world.after((100 + seed) * MILLIS, () -> victim.stop(true));
        stage.world.runFor(100 * MILLIS);

        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(60);
        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .extracting(hit -> hit.item().layer())
                .containsExactly("lockers");
        assertThat(call(stage, AsyncClient::layers).join()).containsOnlyKeys("lockers");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDropThatMeetsAnOutageIsFinishedWithoutItsClientAndSparesLaterPuts(long seed) {
        Stage stage = Stage.atVersion(2, seed, 6, Map.of());
        stage.populate(40);
        Key ground = Stage.key(bike(1), stage.town.place());
        List<Machine> machines = stage.cluster.running();
        Point elsewhere = new Point(-33.9, 151.2);
        stage.split(new Key(elsewhere.cell(), 0));
        List<Machine> down = machines.subList(3, 5);
        // The planner may move one range back while the next is placed.
        int placings = 0;
        do {
            assertThat(++placings).isLessThan(10);
            for (RangeDescriptor range : stage.cluster.ranges(Span.ALL)) {
                int first = Wire.span(range).contains(ground) ? 3 : 0;
                stage.place(Wire.span(range).start(), machines.subList(first, first + 3));
            }
        } while (stage.cluster.ranges(Span.ALL).stream()
                .anyMatch(range -> stage.cluster.holders(range).containsAll(down)
                        != Wire.span(range).contains(ground)));
        down.forEach(machine -> machine.stop(true));
        List<MeanderException> failures = new ArrayList<>();
        stage.client.onFailure(failures::add);

        stage.client.drop(IntStream.rangeClosed(0, 40).mapToObj(Stage::bike).toList(), () -> {});
        stage.cluster.await("the drop to time out", 30, () -> !failures.isEmpty());

        assertThat(failures.getFirst().code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(failures.getFirst())
                .hasMessageContaining("range " + stage.cluster.rangeOf(ground).getId());
        assertThat(stage.client.readNow(Question.get(bike(1))).hits()).isEmpty();
        stage.put(bike(40), elsewhere);
        // The server that runs the drop forgets it.
        Machine runner = stage.leader(LayerNames.homeKey("bikes"));
        runner.stop(true);
        runner.start();
        down.forEach(Machine::start);
        stage.rest();
        stage.world.runFor(10 * World.SECONDS);

        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .isEmpty();
        assertThat(call(stage, AsyncClient::layers).join()).containsExactly(Map.entry("bikes", 1L));
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDropThatItsRepeatHasPassedSparesWhatIsPutOnceThatHasSucceeded(long seed) {
        Stage stage = withDistantHome(seed);
        List<Drop> seen = new ArrayList<>();
        loseSteps(stage, drop -> seen.add(drop) && seen.getFirst().equals(drop));
        var _ = begin(stage.client, client -> client.dropLayer("bikes"));
        stage.world.runFor(500 * MILLIS);
        assertThat(seen).isNotEmpty();
        stage.world.after(World.SECONDS, () -> loseSteps(stage, _ -> false));

        call(stage, client -> client.dropLayer("bikes")).join();
        stage.populate(BIKES);
        stage.world.runFor(10 * World.SECONDS);

        assertThat(call(stage, AsyncClient::layers).join()).containsEntry("bikes", (long) BIKES);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDropWhoseStartIsHeldUpInTheNetworkNeverBeginsOnceAnotherHas(long seed) {
        assertHeldUpStartDeletesNothing(withDistantHome(seed));
    }

    private static void assertHeldUpStartDeletesNothing(Stage stage) {
        stage.populate(BIKES);
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(300)));
        List<Runnable> heal = holdUpStart(stage, hasty);
        CompletableFuture<Long> first = begin(hasty, client -> client.dropLayer("bikes"));
        stage.cluster.await("the first drop to fail", 5, first::isCompletedExceptionally);

        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(BIKES);
        stage.populate(BIKES);
        heal.getFirst().run();
        stage.world.runFor(5 * World.SECONDS);

        assertThat(call(stage, AsyncClient::layers).join()).containsEntry("bikes", (long) BIKES);
    }

    @Test
    void aDistantCallerIsNotOvertakenForEverByANearOne() {
        Stage stage = Stage.atVersion(2, 1, 3, Map.of());
        SimClient distant = stage.cluster.addClient(options -> options);
        stage.cluster.network.lag(distant.computer, 100 * MILLIS);
        CompletableFuture<Long> drop = begin(distant, client -> client.dropLayer("bikes"));
        long began = stage.world.now();

        while (!drop.isDone()) {
            call(stage, client -> client.dropLayer("bikes")).join();
        }

        assertThat(drop).isCompleted();
        assertThat(stage.world.now() - began).isLessThan(3 * World.SECONDS);
    }

    @Test
    void aCallerThatStillWaitsForAnOvertakenDropGetsADropOfItsOwn() {
        Stage stage = withDistantHome(1);
        SimClient patient = stage.cluster.addClient(options -> options);
        List<Runnable> heal = holdUpStart(stage, patient);
        CompletableFuture<Long> first = begin(patient, client -> client.dropLayer("bikes"));
        stage.cluster.await("the first drop to be named", 5, () -> !heal.isEmpty());

        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(BIKES);
        stage.populate(3);
        heal.getFirst().run();
        stage.cluster.await("the first drop", 10, first::isDone);

        assertThat(first.join()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDropReachesAHomeThatHasForgottenItsTimeAndCutsNoOtherTwice(long seed) {
        Stage stage = withDistantHome(seed);
        loseSteps(stage, _ -> true);
        assertThat(call(stage, client -> client.dropLayer("bikes"))).isCompletedExceptionally();
        Name spared = IntStream.range(0, BIKES)
                .mapToObj(Stage::bike)
                .filter(name -> stage.client.readNow(Question.get(name)).hits().isEmpty())
                .findFirst()
                .orElseThrow();
        stage.put(spared, stage.town.place());
        for (int i = 0; i < 400; i++) {
            stage.put(new Name("lockers", "l" + i % BIKES), stage.town.place());
            stage.world.runFor(100 * MILLIS);
        }
        // The server that runs the drop forgets it.
        Machine runner = stage.leader(LayerNames.homeKey("bikes"));
        runner.stop(true);
        runner.start();

        loseSteps(stage, _ -> false);
        stage.world.runFor(15 * World.SECONDS);

        assertThat(call(stage, AsyncClient::layers).join()).containsEntry("bikes", 1L);
        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .filteredOn(hit -> hit.item().layer().equals("bikes"))
                .extracting(hit -> hit.item().id())
                .containsExactly(spared.id());
    }

    @Test
    void aDropWhoseOwnHomeIsLostAndRecoveredIsWholeOrNothing() {
        Stage stage = withDistantHome(1);
        loseSteps(stage, _ -> true);
        assertThat(call(stage, client -> client.dropLayer("bikes"))).isCompletedExceptionally();
        for (int i = 0; i < 400; i++) {
            stage.put(new Name("lockers", "l" + i % BIKES), stage.town.place());
            stage.world.runFor(100 * MILLIS);
        }
        stage.cluster.holders(stage.cluster.rangeOf(LayerNames.homeKey("bikes"))).stream()
                .limit(2)
                .forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * World.SECONDS);
        loseSteps(stage, _ -> false);
        new Operator(stage.cluster).recover();
        stage.world.runFor(15 * World.SECONDS);

        long left = call(stage, client -> client.count("bikes")).join();
        assertThat(left).as("bikes that are left").isIn(0L, (long) BIKES);
    }

    /** A patch lifts its item above the drop's stamp, so only a cut of the usual kind takes it. */
    @ParameterizedTest
    @ValueSource(strings = {"own", "distant"})
    void aDropThatOutlastsARecoveryAlsoTakesWhatWasPatchedMeanwhile(String lost) {
        Stage stage = withHeldUpDrop();
        patchAll(stage);
        passRetention(stage);
        loseMajority(stage, stage.cluster.machines.subList(lost.equals("own") ? 0 : 3, 6));

        assertEmptied(stage);
    }

    /** The distant home has forgotten a later drop, so it cannot tell by itself that it never saw this one. */
    @Test
    void aDropThatOneOfAnotherLayerHasPassedAlsoTakesWhatWasPatchedMeanwhile() {
        Stage stage = withHeldUpDrop();
        call(stage, client -> client.dropLayer("lockers")).join();
        patchAll(stage);
        passRetention(stage);
        loseSteps(stage, _ -> false);

        assertEmptied(stage);
    }

    @Test
    void aDropIsFinishedThoughEveryHomeHasBeenRevived() {
        Stage stage = withHeldUpDrop();
        patchAll(stage);
        passRetention(stage);
        stage.cluster.machines.subList(0, 2).forEach(machine -> machine.stop(true));
        loseMajority(stage, stage.cluster.machines.subList(3, 6));

        assertEmptied(stage);
    }

    @Test
    void aDropThatRevivedHomesHaveYetToHearOfTakesWhatIsPatchedAfterTheRecovery() {
        Stage stage = withHeldUpDrop();
        passRetention(stage);
        Stream.of(0, 1, 3, 4).map(stage.cluster.machines::get).forEach(machine -> machine.stop(true));
        loseSteps(stage, _ -> true);
        new Operator(stage.cluster).recover();
        patch(stage);
        loseSteps(stage, _ -> false);

        assertEmptied(stage);
    }

    /** The layer's own home remembers the drop. Later on only the ground of Sydney does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDropThatHasEndedTakesTheItemsOfAHomeAndGroundThatHaveMissedIt(boolean later) {
        Stage stage = withDistantHome(1);
        List<Machine> machines = stage.cluster.machines;
        Point sydney = new Point(-33.9, 151.2);
        if (later) {
            stage.split(new Key(Math.max(sydney.cell(), stage.town.place().cell()) & -1L << 56, 0));
        }
        withoutPlanner(stage);
        stage.place(Stage.key(bike(0), sydney), machines.subList(0, 3));
        stage.place(Stage.key(bike(0), stage.town.place()), machines.subList(3, 6));
        stage.world.runFor(2 * World.SECONDS);
        machines.get(5).stop(true);
        call(stage, client -> client.dropLayer("bikes")).join();
        IntStream.range(0, BIKES / 2).forEach(number -> stage.put(bike(number), sydney));
        stage.world.runFor(2 * World.SECONDS);
        if (later) {
            passRetention(stage);
        }

        Findings findings = recoverFromTheStoppedServer(stage);

        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .noneMatch(hit -> hit.item().layer().equals("bikes"));
        assertThat(call(stage, client -> client.count("bikes")).join()).isEqualTo(later ? BIKES / 2 : 0);
        assertThat(findings.setBack().first()).noneMatch(name -> name.layer().equals("bikes"));
    }

    @Test
    void aRevivedHomeDoesNotWaitForARestoreThatHasEnded() {
        Stage stage = withDistantHome(1);
        withoutPlanner(stage);
        long restore = beginRestore(stage);
        IntStream.range(0, BIKES)
                .forEach(number ->
                        assertThat(restoreLocker(stage, number, restore)).isCompletedWithValueMatching(Outcome::saved));
        stage.world.runFor(2 * World.SECONDS);
        stage.cluster.machines.get(5).stop(true);
        call(stage, client -> client.endRestore(restore)).join();

        recoverFromTheStoppedServer(stage);

        IntStream.range(0, BIKES)
                .forEach(number -> assertThat(restoreLocker(stage, BIKES + number, restore))
                        .isCompletedExceptionally());
        stage.populate(BIKES);
    }

    private static CompletableFuture<Outcome> restoreLocker(Stage stage, int number, long restore) {
        return call(
                stage,
                client -> client.write(
                        Write.put("lockers", "l" + number, 1, 2, new byte[0]).restoring(restore)));
    }

    private static void withoutPlanner(Stage stage) {
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
    }

    /** The last server is back with its old disk, and the two before it are lost. */
    private static Findings recoverFromTheStoppedServer(Stage stage) {
        List<Machine> machines = stage.cluster.machines;
        machines.subList(3, 5).forEach(machine -> machine.stop(true));
        machines.get(5).start();
        loseSteps(stage, _ -> false);
        return new Operator(stage.cluster).recover();
    }

    @Test
    void aDropErasesARangeThatHasAbsorbedOneWhichItHadNotReached() {
        Stage stage = withHeldUpDrop();
        mergeHalfErasedGround(stage, () -> {});
        withoutPlanner(stage);
        assertEmptied(stage);
    }

    /** The ground moves to three new servers. Only its first range, which has no bikes, erases the drop, and then absorbs the other. */
    private static void mergeHalfErasedGround(Stage stage, Runnable beforeTheCut) {
        Key border = new Key(1, 0);
        stage.cluster.startServers(3);
        stage.world.runFor(5 * World.SECONDS);
        stage.place(Key.FIRST, stage.cluster.machines.subList(6, 9));
        stage.split(border);
        stage.world.runFor(2 * World.SECONDS);
        beforeTheCut.run();
        loseErasures(stage, border::equals);
        stage.world.runFor(5 * World.SECONDS);
        loseErasures(stage, _ -> true);
        long left = stage.cluster.rangeOf(Key.FIRST).getId();
        long right = stage.cluster.rangeOf(border).getId();
        assertThat(left).isNotEqualTo(right);
        stage.cluster.await("a merge", 30, () -> {
            stage.cluster.order(Order.newBuilder().setRange(left).setMerge(right));
            return stage.cluster.rangeOf(border).getId() == left;
        });
        stage.world.runFor(2 * World.SECONDS);
        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .anyMatch(hit -> hit.item().layer().equals("bikes"));
    }

    /** The network loses those for ground that begins at these keys, and the planner's orders. */
    private static void loseErasures(Stage stage, Predicate<Key> from) {
        stage.cluster.network.setCensor(message -> message.getControl().hasOrders()
                        || (message.getDropStep().getStep().getKind() == DropStep.Kind.ERASE
                                && from.test(Wire.key(message.getDropStep().getKey())))
                ? Message.getDefaultInstance()
                : message);
    }

    /** Its own home goes back to the cut, long after the drop has ended and the layer has been filled again. */
    @Test
    void aDropThatARecoveryBringsBackSparesWhatWasPutAfterItsEnd() {
        Stage stage = withHeldUpDrop();
        List<Machine> machines = stage.cluster.machines;
        stage.place(Key.FIRST, machines.subList(3, 6));
        DiskImage copy = machines.get(2).drive.image.copy();
        loseSteps(stage, _ -> false);
        assertEmptied(stage);
        stage.populate(BIKES);
        passRetention(stage);

        machines.forEach(machine -> machine.stop(true));
        machines.subList(0, 2).forEach(Machine::wipe);
        machines.get(2).restore(copy);
        machines.forEach(Machine::start);
        new Operator(stage.cluster).recover();
        stage.world.runFor(15 * World.SECONDS);

        assertThat(call(stage, client -> client.count("bikes")).join()).isEqualTo(BIKES);
    }

    /**
     * Its own home and the ground go back to the middle of the drop. The distant home has since forgotten that, or its old
     * copy is from before its cut.
     */
    @ParameterizedTest
    @ValueSource(strings = {"serving", "revived", "damaged", "old", "old, damaged"})
    void aDropThatARecoveryBringsBackSparesWhatItSparedBefore(String distantHome) {
        Stage stage = withHeldUpDrop();
        List<Machine> machines = stage.cluster.machines;
        stage.cluster.startServers(3);
        stage.world.runFor(5 * World.SECONDS);
        stage.place(Key.FIRST, machines.subList(6, 9));
        DiskImage distant = machines.get(5).drive.image.copy();
        loseErasures(stage, _ -> true);
        stage.world.runFor(10 * World.SECONDS);
        stage.populate(BIKES);
        stage.world.runFor(2 * World.SECONDS);
        DiskImage own = machines.get(2).drive.image.copy();
        DiskImage ground = machines.get(8).drive.image.copy();
        withoutPlanner(stage);
        stage.world.runFor(15 * World.SECONDS);
        passRetention(stage);
        passRetention(stage);
        assertThat(call(stage, client -> client.count("bikes")).join()).isEqualTo(BIKES);

        List<Machine> stopped = new ArrayList<>(machines);
        stopped.removeAll(distantHome.equals("serving") ? machines.subList(3, 6) : List.of());
        stopped.forEach(machine -> machine.stop(true));
        Stream.of(0, 1, 3, 4, 6, 7).map(machines::get).filter(stopped::contains).forEach(Machine::wipe);
        machines.get(2).restore(own);
        machines.get(8).restore(ground);
        if (distantHome.startsWith("old")) {
            machines.get(5).restore(distant);
        }
        if (distantHome.endsWith("damaged")) {
            machines.get(5).drive.damage(Span.HOMES);
        }
        stopped.forEach(Machine::start);
        loseSteps(stage, _ -> true);
        new Operator(stage.cluster).recover();
        loseSteps(stage, _ -> false);
        stage.world.runFor(15 * World.SECONDS);

        assertThat(call(stage, client -> client.count("bikes")).join()).isEqualTo(BIKES);
    }

    /** Only the ground, on servers of its own, knows what was put after the drop's end. */
    @Test
    void aDropThatBothHomesGoBackToSparesWhatWasPutAfterItsEnd() {
        Stage stage = withHeldUpDrop();
        List<Machine> machines = stage.cluster.machines;
        stage.cluster.startServers(3);
        stage.world.runFor(5 * World.SECONDS);
        stage.place(Key.FIRST, machines.subList(6, 9));
        stage.world.runFor(2 * World.SECONDS);
        DiskImage own = machines.get(2).drive.image.copy();
        DiskImage distant = machines.get(5).drive.image.copy();
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        assertEmptied(stage);
        stage.populate(BIKES);
        stage.world.runFor(2 * World.SECONDS);

        List<Machine> lost = machines.subList(0, 8);
        lost.forEach(machine -> machine.stop(true));
        lost.forEach(Machine::wipe);
        machines.get(2).restore(own);
        machines.get(5).restore(distant);
        lost.forEach(Machine::start);
        loseSteps(stage, _ -> false);
        new Operator(stage.cluster).recover();
        stage.world.runFor(15 * World.SECONDS);

        assertThat(call(stage, client -> client.count("bikes")).join()).isEqualTo(BIKES);
    }

    /** It stalls before it asks, or once its drop has a name. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreThatStallsAtItsEndDoesNotEndALaterOne(boolean named) {
        Stage stage = withDistantHome(1);
        SimClient stalled = stage.cluster.addClient(options -> options.withTimeout(Duration.ofSeconds(60)));
        long first = beginRestore(stage);
        List<Runnable> heal = named ? holdUpStart(stage, stalled) : List.of();
        CompletableFuture<Long> early = named ? begin(stalled, client -> client.endRestore(first)) : null;
        stage.world.runFor(World.SECONDS);
        assertThat(call(stage, client -> client.endRestore(first)).join()).isOne();
        long second = beginRestore(stage);

        heal.forEach(Runnable::run);
        CompletableFuture<Long> end = named ? early : begin(stalled, client -> client.endRestore(first));
        stage.cluster.await("the late end", 30, end::isDone);

        assertThat(end.join()).isZero();
        assertThat(call(
                        stage,
                        client -> client.write(
                                Write.put("bikes", "b0", 1, 2, new byte[0]).restoring(second))))
                .isCompletedWithValueMatching(Outcome::saved);
        assertThat(call(stage, client -> client.endRestore(second)).join()).isOne();
    }

    private static long beginRestore(Stage stage) {
        Write ledger = Write.put(LayerNames.RESTORE, "progress", -90, 0, new byte[0]);
        return call(stage, client -> client.write(ledger)).join().version();
    }

    /** The layer's own home has cut, and the distant one hears nothing of that. The planner leaves both where they are. */
    private static Stage withHeldUpDrop() {
        Stage stage = withDistantHome(1);
        stage.cluster.network.setCensor(message -> message.getControl().hasOrders()
                        || message.getDropStep().getStep().getDrop().getLayer().equals("bikes")
                ? Message.getDefaultInstance()
                : message);
        assertThat(call(stage, client -> client.dropLayer("bikes"))).isCompletedExceptionally();
        return stage;
    }

    /** Those that the drop has not reached yet. */
    private static void patchAll(Stage stage) {
        assertThat(patch(stage)).isPositive();
    }

    /** Gives how many bikes were still there. */
    private static long patch(Stage stage) {
        Details move = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());
        return IntStream.range(0, BIKES)
                .mapToObj(number -> new Edit(bike(number), stage.town.place(), 0, Condition.NONE, move))
                .filter(edit -> stage.client.writeNow(edit).saved())
                .count();
    }

    /** Homes forget only while they take writes. */
    private static void passRetention(Stage stage) {
        for (int i = 0; i < 400; i++) {
            stage.put(new Name("lockers", "l" + i % BIKES), stage.town.place());
            stage.world.runFor(100 * MILLIS);
        }
    }

    /** The first two of these are lost. The drop's steps pass again only then. */
    private static void loseMajority(Stage stage, List<Machine> holders) {
        holders.subList(0, 2).forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * World.SECONDS);
        loseSteps(stage, _ -> false);
        new Operator(stage.cluster).recover();
    }

    private static void assertEmptied(Stage stage) {
        stage.world.runFor(15 * World.SECONDS);
        assertThat(call(stage, client -> client.count("bikes")).join()).isZero();
        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .noneMatch(hit -> hit.item().layer().equals("bikes"));
    }

    /** Some bikes have their home on servers that have no part in running the layer's drops. */
    private static Stage withDistantHome(long seed) {
        Stage stage = Stage.atVersion(2, seed, 6, Map.of());
        stage.populate(BIKES);
        Key own = LayerNames.homeKey("bikes");
        List<Key> keys = IntStream.range(0, BIKES)
                .mapToObj(number -> bike(number).stored().homeKey())
                .sorted()
                .toList();
        stage.split(keys.get(BIKES / 2));
        Key distant = own.isBefore(keys.get(BIKES / 2)) ? keys.getLast() : keys.getFirst();
        List<Machine> machines = stage.cluster.running();
        stage.place(own, machines.subList(0, 3));
        stage.place(distant, machines.subList(3, 6));
        stage.world.runFor(2 * World.SECONDS);
        return stage;
    }

    /** The network loses the steps of these drops. */
    private static void loseSteps(Stage stage, Predicate<Drop> lost) {
        stage.cluster.network.setCensor(message -> message.hasDropStep()
                        && lost.test(message.getDropStep().getStep().getDrop())
                ? Message.getDefaultInstance()
                : message);
    }

    /** Once the client's drop has its name, all that it sends waits until the list's one element is run. */
    private static List<Runnable> holdUpStart(Stage stage, SimClient client) {
        List<Runnable> heal = new ArrayList<>();
        stage.cluster.network.tap((_, to, message) -> {
            if (to.equals(client.computer) && message.hasDropReply() && heal.isEmpty()) {
                heal.add(stage.cluster.network.cut(List.of(client.computer), stage.cluster.computers()));
            }
        });
        return heal;
    }

    private static <T> CompletableFuture<T> begin(SimClient by, Function<AsyncClient, CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(by.client).thenComposeAsync(call, by.loop);
    }

    private static <T> CompletableFuture<T> call(Stage stage, Function<AsyncClient, CompletableFuture<T>> call) {
        CompletableFuture<T> result = begin(stage.client, call);
        stage.cluster.await("the call", 30, result::isDone);
        return result;
    }
}
