package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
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
import dev.meander.sim.world.World;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds for drops before and after the cluster's upgrade, and the stages for both. */
abstract class DropScenarios {
    static final int BIKES = 40;

    abstract Stage stage(long seed, int servers);

    /** The drop's deletes are not in the history, so this looks at the items itself. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noItemEscapesByMovingWhileRangesSplitAndALeaderDies(long seed) {
        Stage stage = stage(seed, 5);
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

    static void assertHeldUpStartDeletesNothing(Stage stage) {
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
        Stage stage = stage(1, 3);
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
        call(stage, client -> client.beginRestore(restore)).join();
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
        call(stage, client -> client.beginRestore(second)).join();
        assertThat(call(
                        stage,
                        client -> client.write(
                                Write.put("bikes", "b0", 1, 2, new byte[0]).restoring(second))))
                .isCompletedWithValueMatching(Outcome::saved);
        assertThat(call(stage, client -> client.endRestore(second)).join()).isOne();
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

    static <T> CompletableFuture<T> begin(SimClient by, Function<AsyncClient, CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(by.client).thenComposeAsync(call, by.loop);
    }

    static <T> CompletableFuture<T> call(Stage stage, Function<AsyncClient, CompletableFuture<T>> call) {
        CompletableFuture<T> result = begin(stage.client, call);
        stage.cluster.await("the call", 30, result::isDone);
        return result;
    }

    /** Once the client's drop has its name, all that it sends waits until the list's one element is run. */
    static List<Runnable> holdUpStart(Stage stage, SimClient client) {
        List<Runnable> heal = new ArrayList<>();
        stage.cluster.network.tap((_, to, message) -> {
            if (to.equals(client.computer) && message.hasDropReply() && heal.isEmpty()) {
                heal.add(stage.cluster.network.cut(List.of(client.computer), stage.cluster.computers()));
            }
        });
        return heal;
    }

    /** The network loses the steps of these drops, once they have begun. */
    static void loseSteps(Stage stage, Predicate<Drop> lost) {
        stage.cluster.network.setCensor(message -> message.hasDropStep()
                        && message.getDropStep().getStep().getKind() != DropStep.Kind.ASK
                        && lost.test(message.getDropStep().getStep().getDrop())
                ? Message.getDefaultInstance()
                : message);
    }

    /** The network loses those for ground that begins at these keys, and the planner's orders. */
    static void loseErasures(Stage stage, Predicate<Key> from) {
        stage.cluster.network.setCensor(message -> message.getControl().hasOrders()
                        || (message.getDropStep().getStep().getKind() == DropStep.Kind.ERASE
                                && from.test(Wire.key(message.getDropStep().getKey())))
                ? Message.getDefaultInstance()
                : message);
    }

    static void withoutPlanner(Stage stage) {
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
    }

    /** Homes forget only while they take writes. */
    static void passRetention(Stage stage) {
        for (int i = 0; i < 400; i++) {
            stage.put(new Name("lockers", "l" + i % BIKES), stage.town.place());
            stage.world.runFor(100 * MILLIS);
        }
    }

    /** Gives how many bikes were still there. */
    static long patch(Stage stage) {
        Details move = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());
        return IntStream.range(0, BIKES)
                .mapToObj(number -> new Edit(bike(number), stage.town.place(), 0, Condition.NONE, move))
                .filter(edit -> stage.client.writeNow(edit).saved())
                .count();
    }

    /** The first two of these are lost. The drop's steps pass again only then. */
    static void loseMajority(Stage stage, List<Machine> holders) {
        holders.subList(0, 2).forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * World.SECONDS);
        loseSteps(stage, _ -> false);
        new Operator(stage.cluster).recover();
    }

    /** The last server is back with its old disk, and the two before it are lost. */
    static Findings recoverFromTheStoppedServer(Stage stage) {
        List<Machine> machines = stage.cluster.machines;
        machines.subList(3, 5).forEach(machine -> machine.stop(true));
        machines.get(5).start();
        loseSteps(stage, _ -> false);
        return new Operator(stage.cluster).recover();
    }

    static long beginRestore(Stage stage) {
        Write ledger = Write.put(LayerNames.RESTORE, "progress", -90, 0, new byte[0]);
        return call(stage, client -> client.write(ledger)).join().version();
    }

    static CompletableFuture<Outcome> restoreLocker(Stage stage, int number, long restore) {
        return call(
                stage,
                client -> client.write(
                        Write.put("lockers", "l" + number, 1, 2, new byte[0]).restoring(restore)));
    }

    static void assertEmptied(Stage stage) {
        stage.world.runFor(15 * World.SECONDS);
        assertThat(call(stage, client -> client.count("bikes")).join()).isZero();
        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .noneMatch(hit -> hit.item().layer().equals("bikes"));
    }

    /** Some bikes have their home on the last three servers, which have no part in running the layer's drops. */
    Stage withDistantHome(long seed) {
        Stage stage = stage(seed, 6);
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
}
