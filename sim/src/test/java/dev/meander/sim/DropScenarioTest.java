package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.KeptRows;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.World;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStep.Kind;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DropScenarioTest extends DropScenarios {
    private static final List<Kind> STEPS = List.of(Kind.CLOSE, Kind.CUT, Kind.ERASE, Kind.CLEAR);

    @Override
    Stage stage(long seed, int servers) {
        return new Stage(seed, servers, Map.of());
    }

    /** Each put begins when the last has ended, in whatever home. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void putsBesideADropSucceedAndItTakesAllUpToOneOfThem(long seed) {
        Stage stage = withDistantHome(seed);
        stage.cluster.network.lag(stage.cluster.machines.get(4).computer, 30 * MILLIS);
        stage.cluster.network.lag(stage.cluster.machines.get(5).computer, 30 * MILLIS);
        SimClient dropper = stage.cluster.addClient(options -> options);
        CompletableFuture<Long> drop = begin(dropper, client -> client.dropLayer("bikes"));
        int next = BIKES;
        for (int after = 0; after < 5; after += drop.isDone() ? 1 : 0) {
            stage.put(bike(next++), stage.town.place());
        }

        assertThat(bikes(stage))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(drop.join().intValue(), next)
                        .mapToObj(Stage::bike)
                        .toList());
    }

    @Test
    void aWriteWaitsForADropAndIsRefusedOnlyIfThatTakesTooLong() {
        Stage stage = withGroundApart();
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofSeconds(1)));
        lose(stage, Kind.ERASE);
        var _ = begin(stage.client, client -> client.dropLayer("bikes"));
        stage.world.runFor(200 * MILLIS);
        CompletableFuture<Outcome> waiting = begin(stage.client, client -> client.write(put(1)));

        assertThat(hasty.writeNow(Edit.put(bike(0), stage.town.place())).error())
                .hasMessageContaining("bikes takes no writes until its drop has ended")
                .extracting(error -> ((MeanderException) error).code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        stage.put(new Name("lockers", "l"), stage.town.place());
        assertThat(waiting).isNotDone();
        withoutPlanner(stage);
        stage.cluster.await("the put", 10, waiting::isDone);

        assertThat(waiting.join().saved()).isTrue();
        assertThat(bikes(stage)).containsExactly(bike(1));
    }

    @Test
    void aWriteInDoubtIsSavedAfterADrop() {
        assertThat(putInDoubtBeside(1).join().saved()).isTrue();
    }

    @Test
    void aWriteInDoubtIsSavedAfterTwoDropsInARow() {
        assertThat(putInDoubtBeside(2).join().saved()).isTrue();
    }

    /** Sent again under a new stamp, it would bring its item back. Its retries get through only after both drops. */
    @ParameterizedTest
    @ValueSource(ints = {100, 3000})
    void aWriteInDoubtThatWasAppliedBeforeTwoDropsIsNotAppliedAgain(int millisBefore) {
        Stage stage = withGroundApart();
        SimClient dropper = stage.cluster.addClient(options -> options);
        stage.cluster.network.setCensor(message -> message.hasWriteReply()
                ? message.toBuilder()
                        .setFailure(Wire.failure(Failure.Code.IN_DOUBT, "not led here"))
                        .clearWriteReply()
                        .build()
                : message);
        CompletableFuture<Outcome> put = begin(stage.client, client -> client.write(put(1)));
        stage.world.runFor(millisBefore * MILLIS);
        for (int drop = 0; drop < 2; drop++) {
            stage.await(begin(dropper, client -> client.dropLayer("bikes")));
            stage.world.runFor(1500 * MILLIS);
        }
        withoutPlanner(stage);
        stage.cluster.await("the put", 10, put::isDone);

        assertThat(put.isCompletedExceptionally() ? ((MeanderException) put.exceptionNow()).code() : null)
                .isEqualTo(millisBefore < 2000 ? null : ErrorCode.OUTCOME_UNKNOWN);
        assertThat(bikes(stage)).isEmpty();
    }

    /** The put's first tries are answered as by a leader that hands over. Any second drop is called 2.5 s later. */
    private CompletableFuture<Outcome> putInDoubtBeside(int drops) {
        Stage stage = withGroundApart();
        SimClient dropper = stage.cluster.addClient(options -> options);
        stage.cluster.network.setCensor(message -> {
            if (message.hasWriteReply()) {
                return message.toBuilder()
                        .setFailure(Wire.failure(Failure.Code.IN_DOUBT, "not led here"))
                        .build();
            }
            return message.getControl().hasOrders()
                            || message.getDropStep().getStep().getKind() == Kind.ERASE
                    ? Message.getDefaultInstance()
                    : message;
        });
        var _ = begin(dropper, client -> client.dropLayer("bikes"));
        stage.world.runFor(200 * MILLIS);
        CompletableFuture<Outcome> put = begin(stage.client, client -> client.write(put(1)));
        stage.world.runFor(50 * MILLIS);
        lose(stage, Kind.ERASE);
        stage.world.runFor(2500 * MILLIS);
        if (drops > 1) {
            var _ = begin(dropper, client -> client.dropLayer("bikes"));
        }
        withoutPlanner(stage);
        stage.cluster.await("the put", 10, put::isDone);
        return put;
    }

    /** The ground takes the move only once the drop would otherwise have ended. */
    @Test
    void aDropWaitsForAWriteThatIsOnItsWayToTheGround() {
        Stage stage = withGroundApart();
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() || !ChangeRecords.isEmpty(message.getStep())
                        ? Message.getDefaultInstance()
                        : message);
        IntStream.range(0, BIKES).forEach(i -> {
            var _ = begin(stage.client, client -> client.write(put(i)));
        });
        stage.world.runFor(100 * MILLIS);
        CompletableFuture<Long> drop = begin(stage.client, client -> client.dropLayer("bikes"));
        stage.world.runFor(World.SECONDS);
        assertThat(drop).isNotDone();

        withoutPlanner(stage);
        stage.cluster.await("the drop", 15, drop::isDone);

        assertThat(drop.join()).isEqualTo(BIKES);
        assertEmptied(stage);
    }

    /** A stamp may lead the clock by a little, and its write's version is above it. */
    @Test
    void theCutIsAboveVersionsThatAreAheadOfTheClock() {
        Stage stage = withGroundApart();
        stage.cluster.network.setCensor(message -> {
            Message.Builder ahead = message.toBuilder();
            if (message.hasWrite()) {
                ahead.getWriteBuilder()
                        .getWritesBuilderList()
                        .forEach(write -> write.setStamp(write.getStamp() + 300_000));
            }
            return ahead.build();
        });
        stage.populate(BIKES);

        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(BIKES);
    }

    @Test
    void writesDoNotPileUpBesideADropThatIsStuck() {
        Stage stage = heldUpAt(Kind.ERASE);
        long began = stage.world.now();

        assertThat(stage.client
                        .writeNow(Edit.put(bike(0), stage.town.place()))
                        .error()
                        .code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(stage.world.now() - began).isLessThan(World.SECONDS);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void aDropClosesNothingWhileARangeIsAway(int firstLost) {
        Stage stage = withGroundApart();
        List<Machine> down = stage.cluster.machines.subList(firstLost, firstLost + 2);
        down.forEach(machine -> machine.stop(true));
        stage.world.runFor(5 * World.SECONDS);
        List<Kind> sent = new ArrayList<>();
        stage.cluster.network.tap(
                (_, _, message) -> sent.add(message.getDropStep().getStep().getKind()));

        assertThat(call(stage, client -> client.dropLayer("bikes")).exceptionNow())
                .hasMessageContaining("range ");
        stage.world.runFor(3 * World.SECONDS);
        down.forEach(Machine::start);
        stage.world.runFor(15 * World.SECONDS);

        assertThat(sent).contains(Kind.ASK).doesNotContain(Kind.CLOSE);
        assertThat(bikes(stage)).hasSize(BIKES);
    }

    /** Its client has given up, every home has forgotten its time, and all servers restart. */
    @ParameterizedTest
    @EnumSource(names = {"CLOSE", "CUT", "ERASE", "CLEAR"})
    void theClusterFinishesADropByItself(Kind step) {
        Stage stage = heldUpAt(step);
        passRetention(stage);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        withoutPlanner(stage);
        stage.cluster.machines.forEach(Machine::start);

        assertEmptied(stage);
        assertRefillStays(stage);
    }

    @Test
    void aFrozenServerKeepsTheLayerClosedNoLongerThanItsRangesNeed() {
        Stage stage = withGroundApart();
        Machine leader = stage.leader(Key.FIRST);
        stage.cluster.network.tap((_, _, message) -> {
            if (message.getDropStep().getStep().getKind() == Kind.CLOSE) {
                stage.world.after(1, leader::pause);
            }
        });
        long began = stage.world.now();

        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(BIKES);
        assertThat(stage.world.now() - began).isLessThan(3 * World.SECONDS);
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOSE", "CUT", "ERASE", "CLEAR"})
    void aStepThatComesAfterItsDropIsForgottenDeletesNothingAndLeavesTheLayerOpen(Kind kind) {
        Stage stage = withGroundApart();
        List<DropStepRequest> steps = new ArrayList<>();
        Runnable untap = stage.cluster.network.tap((_, _, message) -> {
            if (message.hasDropStep() && message.getDropStep().getStep().getKind() == kind) {
                steps.add(message.getDropStep());
            }
        });
        call(stage, client -> client.dropLayer("bikes")).join();
        untap.run();
        stage.populate(BIKES);
        dropManyOtherLayers(stage);
        passRetention(stage);

        assertThat(steps).isNotEmpty();
        steps.forEach(step -> deliver(stage, step));
        // The ground then has only what its disks have.
        stage.world.runFor(2 * World.SECONDS);
        stage.cluster.machines.subList(6, 9).forEach(machine -> machine.stop(false));
        stage.cluster.machines.subList(6, 9).forEach(Machine::start);
        stage.world.runFor(10 * World.SECONDS);

        assertThat(bikes(stage)).hasSize(BIKES);
        assertRefillStays(stage);
    }

    /** More than a range lists. */
    private static void dropManyOtherLayers(Stage stage) {
        IntStream.rangeClosed(0, 64)
                .forEach(i -> call(stage, client -> client.dropLayer("l" + i)).join());
    }

    /** A recovery needs that row if the item's new ground goes back to before the move. */
    @Test
    void aLateErasureSparesTheKeptRowOfAnItemThatWasPutAfterTheDrop() {
        Stage stage = withGroundApart();
        Point sydney = new Point(-33.9, 151.2);
        Point paris = stage.town.place();
        stage.split(new Key(Math.max(sydney.cell(), paris.cell()) & -1L << 56, 0));
        List<DropStepRequest> erasures = new ArrayList<>();
        Runnable untap = stage.cluster.network.tap((_, _, message) -> {
            if (message.getDropStep().getStep().getKind() == Kind.ERASE) {
                erasures.add(message.getDropStep());
            }
        });
        call(stage, client -> client.dropLayer("bikes")).join();
        untap.run();
        stage.put(bike(0), paris);
        stage.put(bike(0), sydney);

        erasures.forEach(step -> deliver(stage, step));

        assertThat(images(stage).getLast().rows(Span.GROUND).keySet()).anyMatch(row -> KeptRows.isKept(row.name));
    }

    private static void deliver(Stage stage, DropStepRequest step) {
        SimLoop loop = new SimLoop(stage.cluster.network.add("proxy" + stage.world.events(), 0));
        Calls calls = new Calls(loop, stage.cluster.network.attach(loop));
        String leader = stage.leader(Wire.key(step.getKey())).computer.address();
        Message.Builder request =
                Message.newBuilder().setDropStep(step.toBuilder().clearSender().clearPassed());
        List<Message> replies = new ArrayList<>();
        loop.execute(() -> calls.call(leader, request, 5 * World.SECONDS, replies::add));
        stage.cluster.await("a reply", 10, () -> replies.stream().anyMatch(Message::hasDropStepReply));
    }

    @Test
    void aCallerThatStillWaitsIsServedByALaterDrop() {
        Stage stage = withDistantHome(1);
        SimClient patient = stage.cluster.addClient(options -> options);
        List<Runnable> heal = holdUpStart(stage, patient);
        CompletableFuture<Long> first = begin(patient, client -> client.dropLayer("bikes"));
        stage.cluster.await("the first drop to be named", 5, () -> !heal.isEmpty());

        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(BIKES);
        stage.populate(3);
        heal.getFirst().run();
        stage.cluster.await("the first drop", 10, first::isDone);

        assertThat(first.join()).isZero();
        assertThat(bikes(stage)).hasSize(3);
    }

    /** The earlier drop has cleared the distant home, which has taken puts since. */
    @Test
    void aDropThatWaitsLongerThanTheRetentionForAnEarlierOneTakesWhatThatHasSpared() {
        Stage stage = withGroundApart();
        List<Key> homes = IntStream.range(0, BIKES)
                .mapToObj(i -> bike(i).stored().homeKey())
                .toList();
        stage.cluster.network.setCensor(message -> message.getControl().hasOrders()
                        || (message.getDropStepReply().getCut().getCleared() != 0)
                ? Message.getDefaultInstance()
                : message);
        assertThat(call(stage, client -> client.dropLayer("bikes"))).isCompletedExceptionally();
        int distant = IntStream.range(0, BIKES)
                .filter(i -> stage.cluster
                        .holders(stage.cluster.rangeOf(homes.get(i)))
                        .contains(stage.cluster.machines.get(5)))
                .filter(i -> call(stage, client -> client.write(put(i)))
                        .handle((_, error) -> error == null)
                        .join())
                .findFirst()
                .orElseThrow();
        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .map(hit -> Name.of(hit.item()))
                .containsExactly(bike(distant));
        SimClient patient = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMinutes(10)));
        CompletableFuture<Long> second = begin(patient, client -> client.dropLayer("bikes"));
        passRetention(stage);
        passRetention(stage);

        withoutPlanner(stage);
        stage.cluster.await("the second drop", 15, second::isDone);

        assertThat(second.join()).isOne();
        assertThat(bikes(stage)).isEmpty();
    }

    @Test
    void whatAGroundRangeIsSentDoesNotGrowWithTheHomes() {
        Stage stage = withGroundApart();
        List<DropStepRequest> erasures = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> {
            if (message.getDropStep().getStep().getKind() == Kind.ERASE) {
                erasures.add(message.getDropStep());
            }
        });
        call(stage, client -> client.dropLayer("bikes")).join();
        int few = erasures.getLast().getSerializedSize();
        IntStream.range(0, BIKES).forEach(i -> stage.split(bike(i).stored().homeKey()));

        call(stage, client -> client.dropLayer("bikes")).join();

        assertThat(erasures.getLast().getSerializedSize()).isLessThan(few + 16);
    }

    /** Each step, with each choice among the own home, the distant one and the ground. */
    static Stream<Arguments> stepsAndLosses() {
        return STEPS.stream()
                .flatMap(step ->
                        Stream.of("o", "d", "g", "od", "og", "dg", "odg").map(lost -> Arguments.of(step, lost)));
    }

    /** No item escapes by a patch, however long the drop is held up. */
    @ParameterizedTest
    @MethodSource("stepsAndLosses")
    void aRecoveryMakesADropWholeOnceItHasACutAndCallsItOffBefore(Kind step, String lost) {
        Stage stage = heldUpAt(step);
        patch(stage);
        passRetention(stage);
        recoverFrom(stage, lost, images(stage), _ -> {});

        assertThat(bikes(stage)).hasSize(step == Kind.CLOSE ? BIKES : 0);
        assertRefillStays(stage);
    }

    /** The copies are from the middle of a drop that has ended since, and half of the layer has been put again. */
    @ParameterizedTest
    @MethodSource("stepsAndLosses")
    void aDropThatARecoveryBringsBackTakesNothingLaterAndSparesNothingEarlier(Kind step, String lost) {
        Stage stage = heldUpAt(step);
        patch(stage);
        List<DiskImage> copies = images(stage);
        withoutPlanner(stage);
        assertEmptied(stage);
        stage.populate(BIKES / 2);
        passRetention(stage);
        passRetention(stage);

        recoverFrom(stage, lost, copies, _ -> {});

        if (!lost.contains("g")) {
            assertThat(bikes(stage))
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(0, BIKES / 2).mapToObj(Stage::bike).toList());
        } else {
            // The later puts are lost with the ground. If every range goes back to before the cut, so is the drop.
            assertThat(bikes(stage)).hasSize(step == Kind.CLOSE && lost.equals("odg") ? BIKES : 0);
        }
        assertRefillStays(stage);
    }

    /** Nobody is left to run the drop, so the recovery must erase what the other homes are about to clear. */
    @ParameterizedTest
    @EnumSource(names = {"CLOSE", "CUT", "ERASE", "CLEAR"})
    void aDropThatItsOwnHomeHasNeverHeardOfIsWholeOrNothing(Kind step) {
        Stage stage = withGroundApart();
        List<DiskImage> before = images(stage);
        lose(stage, step);
        assertThat(call(stage, client -> client.dropLayer("bikes"))).isCompletedExceptionally();

        recoverFrom(stage, "o", before, _ -> {});

        assertThat(bikes(stage)).hasSize(step == Kind.CLOSE || step == Kind.CUT ? BIKES : 0);
        assertRefillStays(stage);
    }

    @Test
    void aNameFromBeforeARecoveryOfItsHomeDropsNothingMore() {
        Stage stage = withGroundApart();
        List<DiskImage> before = images(stage);
        String name = call(stage, client -> client.nameDrop("bikes")).join();
        assertThat(call(stage, client -> client.dropLayer("bikes", name))).isCompletedWithValue((long) BIKES);
        stage.populate(BIKES);

        recoverFrom(stage, "o", before, _ -> {});

        assertThat(call(stage, client -> client.dropLayer("bikes", name))).isCompletedExceptionally();
        assertThat(bikes(stage)).hasSize(BIKES);
    }

    /** The own home has the cut. The distant one starts empty, or is mended by a second run. */
    @ParameterizedTest
    @ValueSource(strings = {"damaged", "wiped", "interrupted"})
    void aDropIsWholeWhateverIsLeftOfAHome(String harm) {
        Stage stage = heldUpAt(Kind.CUT);
        patch(stage);
        passRetention(stage);

        recoverFrom(stage, "odg", images(stage), machines -> {
            Machine last = machines.get(5);
            last.stop(true);
            if (harm.equals("wiped")) {
                last.wipe();
            } else {
                last.drive.damage(Span.HOMES);
            }
            last.start();
            if (harm.equals("interrupted")) {
                stage.cluster.network.setCensor(
                        message -> message.getRecovery().hasHold() ? Message.getDefaultInstance() : message);
                Operator.Run first = new Operator(stage.cluster).begin(true);
                stage.cluster.await("the new ranges", 120, () -> first.hasSaid("Holding writes"));
                first.interrupt();
            }
        });

        assertThat(bikes(stage)).isEmpty();
        assertRefillStays(stage);
    }

    /** A range lists only the latest 64 layers that were dropped, but a home keeps every cut that it has yet to clear. */
    @Test
    void dropsOfManyOtherLayersDoNotHideItsCut() {
        Stage stage = heldUpAt(Kind.CUT);
        dropManyOtherLayers(stage);
        patch(stage);
        passRetention(stage);

        recoverFrom(stage, "odg", images(stage), _ -> {});

        assertThat(bikes(stage)).isEmpty();
    }

    /** Of each three servers that are named, two are wiped and the third goes back to its copy. */
    private static void recoverFrom(Stage stage, String lost, List<DiskImage> copies, Consumer<List<Machine>> before) {
        List<Machine> machines = stage.cluster.machines;
        List<Machine> stopped = new ArrayList<>();
        for (int first : lost.chars().map(group -> 3 * "odg".indexOf(group)).toArray()) {
            List<Machine> group = machines.subList(first, first + 3);
            group.forEach(machine -> machine.stop(true));
            group.subList(0, 2).forEach(Machine::wipe);
            group.getLast().restore(copies.get(first + 2));
            stopped.addAll(group);
        }
        stopped.forEach(Machine::start);
        before.accept(machines);
        // No step of the drop passes until the recovery has ended.
        stage.cluster.network.setCensor(message -> message.hasDropStep() ? Message.getDefaultInstance() : message);
        new Operator(stage.cluster).recover();
        loseSteps(stage, _ -> false);
        stage.world.runFor(15 * World.SECONDS);
    }

    private static List<DiskImage> images(Stage stage) {
        stage.world.runFor(2 * World.SECONDS);
        return stage.cluster.machines.stream()
                .map(machine -> machine.drive.image.copy())
                .toList();
    }

    private static void assertRefillStays(Stage stage) {
        stage.world.runFor(2 * World.SECONDS);
        stage.populate(BIKES);
        stage.world.runFor(10 * World.SECONDS);
        assertThat(bikes(stage)).hasSize(BIKES);
    }

    /** As a search finds them. The homes must agree. */
    private static List<Name> bikes(Stage stage) {
        SimClient.Result found = stage.client.readNow(Question.search(stage.town.whole()));
        assertThat(found.error()).isNull();
        List<Name> bikes = found.hits().stream()
                .map(hit -> Name.of(hit.item()))
                .filter(name -> name.layer().equals("bikes"))
                .toList();
        assertThat(call(stage, client -> client.count("bikes")).join()).isEqualTo(bikes.size());
        return bikes;
    }

    private static Write put(int bike) {
        return Write.put("bikes", bike(bike).id(), 48.85, 2.35, new byte[0]);
    }

    /** The drop's steps of this kind reach no other server, and its client has given up. */
    private Stage heldUpAt(Kind step) {
        Stage stage = withGroundApart();
        lose(stage, step);
        assertThat(call(stage, client -> client.dropLayer("bikes")).exceptionNow())
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        return stage;
    }

    private static void lose(Stage stage, Kind kind) {
        stage.cluster.network.setCensor(message -> {
            DropStep step = message.getDropStep().getStep();
            return message.getControl().hasOrders()
                            || (step.getDrop().getLayer().equals("bikes") && step.getKind() == kind)
                    ? Message.getDefaultInstance()
                    : message;
        });
    }

    /** The layer's own home has the first three servers, all other homes the next three, and the ground the last. */
    private Stage withGroundApart() {
        Stage stage = stage(1, 3);
        stage.populate(BIKES);
        stage.cluster.startServers(6);
        stage.world.runFor(5 * World.SECONDS);
        withoutPlanner(stage);
        List<Machine> machines = stage.cluster.machines;
        stage.place(Key.FIRST, machines.subList(6, 9));
        stage.place(Key.CONTROL, machines.subList(6, 9));
        for (RangeDescriptor home : stage.cluster.ranges(Span.HOMES)) {
            int first = Wire.span(home).contains(LayerNames.homeKey("bikes")) ? 0 : 3;
            stage.place(Wire.span(home).start(), machines.subList(first, first + 3));
        }
        // Until the replicas that were moved have left nothing behind.
        stage.world.runFor(40 * World.SECONDS);
        assertThat(IntStream.range(0, BIKES)
                        .mapToObj(i -> stage.leader(bike(i).stored().homeKey()))
                        .map(leader -> machines.indexOf(leader) / 3))
                .containsOnly(0, 1);
        return stage;
    }
}
