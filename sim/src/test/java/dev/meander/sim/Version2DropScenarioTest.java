package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.Rollout;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.World;
import dev.meander.wire.DropStep;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drops in a cluster that has yet to be upgraded, in which each home makes a cut of its own. */
class Version2DropScenarioTest extends DropScenarios {
    @Override
    Stage stage(long seed, int servers) {
        return Stage.atVersion(2, seed, servers, Map.of());
    }

    /** It is finished by its old steps, and the next waits for it. */
    @Test
    void aDropThatIsUnderWayAtTheUpgradeEndsBeforeTheNext() {
        Stage stage = withHeldUpDrop();
        patchAll(stage);
        upgrade(stage);
        CompletableFuture<Long> next = begin(stage.client, client -> client.dropLayer("bikes"));
        stage.world.runFor(2 * World.SECONDS);
        assertThat(next).isNotDone();

        loseSteps(stage, _ -> false);
        stage.cluster.await("the next drop", 15, next::isDone);
        assertThat(next).isCompleted();
        assertThat(call(stage, client -> client.count("bikes")).join()).isZero();
        stage.populate(BIKES);
        stage.world.runFor(15 * World.SECONDS);

        assertThat(call(stage, client -> client.count("bikes")).join()).isEqualTo(BIKES);
    }

    @Test
    void aDropThatWasOnlyNamedBeforeTheUpgradeClosesItsLayer() {
        Stage stage = withDistantHome(1);
        SimClient patient = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMinutes(10)));
        stage.cluster.network.setCensor(
                message -> message.getDrop().getStamp() != 0 ? Message.getDefaultInstance() : message);
        CompletableFuture<Long> drop = begin(patient, client -> client.dropLayer("bikes"));
        stage.world.runFor(World.SECONDS);
        upgrade(stage);
        List<DropStep.Kind> steps = new ArrayList<>();
        stage.cluster.network.tap(
                (_, _, message) -> steps.add(message.getDropStep().getStep().getKind()));

        stage.cluster.network.setCensor(message -> message);
        stage.cluster.await("the drop", 15, drop::isDone);

        assertThat(drop.join()).isEqualTo(BIKES);
        assertThat(steps).contains(DropStep.Kind.CLOSE);
    }

    /**
     * The distant home's last disk tells nothing of the patches or the drop. The disks would look the same had that home cut
     * and then taken puts, as in {@link #aDropThatARecoveryBringsBackSparesWhatItSparedBefore}.
     */
    @ParameterizedTest
    @CsvSource({"old, 0", "old, 1", "old, 65", "damaged, 0", "wiped, 0"})
    void aRecoveryNamesEachItemThatALostCutMayHaveTaken(String lastDisk, int laterDrops) {
        Stage stage = withHeldUpDrop();
        List<Machine> machines = stage.cluster.machines;
        IntStream.range(0, laterDrops)
                .forEach(i -> call(stage, client -> client.dropLayer("l" + i)).join());
        stage.place(Key.FIRST, machines.subList(0, 3));
        machines.get(5).stop(false);
        patchAll(stage);
        passRetention(stage);
        Stream.of(0, 1, 3, 4).map(machines::get).forEach(machine -> machine.stop(true));
        if (lastDisk.equals("damaged")) {
            machines.get(5).drive.damage(Span.HOMES);
        } else if (lastDisk.equals("wiped")) {
            machines.get(5).wipe();
        }
        machines.get(5).start();
        loseSteps(stage, _ -> false);

        assertThatAllWhichStayAreNamed(stage, new Operator(stage.cluster).recover());
    }

    private static void assertThatAllWhichStayAreNamed(Stage stage, Findings findings) {
        stage.world.runFor(15 * World.SECONDS);
        List<ItemName> left = stage.client.readNow(Question.search(stage.town.whole())).hits().stream()
                .map(hit -> Name.of(hit.item()).stored())
                .filter(name -> name.layer().equals("bikes"))
                .toList();
        assertThat(findings.setBack().first()).isNotEmpty().containsExactlyInAnyOrderElementsOf(left);
        Span cut = Wire.span(stage.cluster.rangeOf(LayerNames.homeKey("bikes")));
        assertThat(left).as("items of the home that has kept its cut").noneMatch(name -> cut.contains(name.homeKey()));
        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(left.size());
        assertEmptied(stage);
    }

    /** The drop ends. The ground then goes back to just after the merge, and the distant home to before its cut. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noPatchedItemComesBackUnnamedIfARecoveryGoesBackToAMerge(boolean homeHasLostPatches) {
        Stage stage = withHeldUpDrop();
        List<Machine> machines = stage.cluster.machines;
        List<DiskImage> copies = new ArrayList<>();
        mergeHalfErasedGround(stage, () -> {
            copies.add(machines.get(5).drive.image.copy());
            patchAll(stage);
            if (!homeHasLostPatches) {
                stage.world.runFor(2 * World.SECONDS);
                copies.set(0, machines.get(5).drive.image.copy());
            }
        });
        copies.add(machines.get(8).drive.image.copy());
        withoutPlanner(stage);
        assertEmptied(stage);

        List<Machine> lost = machines.subList(3, 9);
        lost.forEach(machine -> machine.stop(true));
        lost.forEach(Machine::wipe);
        machines.get(5).restore(copies.getFirst());
        machines.get(8).restore(copies.getLast());
        lost.forEach(Machine::start);
        loseSteps(stage, _ -> false);
        Findings findings = new Operator(stage.cluster).recover();

        if (homeHasLostPatches) {
            assertThatAllWhichStayAreNamed(stage, findings);
        } else {
            assertThat(findings.setBack().first()).isEmpty();
            assertEmptied(stage);
        }
    }

    private static void upgrade(Stage stage) {
        for (Machine machine : stage.cluster.machines) {
            machine.stop(false);
            machine.install(Rollout.NEW, _ -> {}, (_, _) -> {});
            machine.start();
            stage.world.runFor(2 * World.SECONDS);
        }
        for (int asked = 0;
                !call(stage, client -> client.control(Rollout.UPGRADE))
                        .join()
                        .getUpgrade()
                        .getDone();
                asked++) {
            assertThat(asked).isLessThan(40);
            stage.world.runFor(250 * MILLIS);
        }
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

    /** The layer's own home has cut, and the distant one hears nothing of that. The planner leaves both where they are. */
    private Stage withHeldUpDrop() {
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
}
