package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.home.state.KeySegment;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A repeat comes through another client than its first try, so that nothing but the key can tell. */
class RequestKeyScenarioTest {
    private static final Key HOME = new Name("lockers", "l0").stored().homeKey();

    private Stage stage;
    private SimClient second;

    RequestKeyScenarioTest() {
        stage = new Stage(1, 4, Map.of());
        second = stage.cluster.addClient(options -> options);
    }

    private void use(Stage other) {
        stage = other;
        second = stage.cluster.addClient(options -> options);
    }

    private static Write booking(int locker, String key) {
        return Write.patch("lockers", "l" + locker)
                .at(1, 2)
                .upsert()
                .add("taken", 1)
                .key(key);
    }

    private static List<Write> bookings(int count) {
        return IntStream.range(0, count).mapToObj(i -> booking(i % 20, "k" + i)).toList();
    }

    @Test
    void aLateRepeatOfARentalDoesNotRentTheReturnedBike() {
        Write rent = Write.patch("bikes", "b")
                .fields(Map.of("state", "rented"))
                .where("state=free")
                .key("ride-1");
        first(Write.put("bikes", "b", 1, 2, new byte[0]).fields(Map.of("state", "free")));
        Outcome rented = first(rent);
        first(Write.patch("bikes", "b").fields(Map.of("state", "free")));

        assertThat(rented.replayed()).isFalse();
        assertThat(repeat(rent)).isEqualTo(replayOf(rented));
        assertThat(get("bikes", "b").orElseThrow().fields()).containsEntry("state", "free");
    }

    @Test
    void aFailedConditionIsReplayedThoughItWouldHoldNow() {
        Map<String, Object> many = IntStream.range(0, 16).boxed().collect(Collectors.toMap(i -> "f" + i, i -> i));
        Write missing = Write.patch("bikes", "b").at(3, 3).key("1");
        Write unmet = Write.delete("bikes", "b").where("f0=7").key("2");
        Write tooMany = Write.patch("bikes", "b").fields(Map.of("more", 1)).key("3");
        first(missing);
        first(Write.put("bikes", "b", 1, 2, new byte[0]).fields(many));
        first(unmet);
        first(tooMany);
        first(Write.put("bikes", "b", 1, 2, new byte[0]).fields(Map.of("f0", 7)));

        List<Outcome> repeats = List.of(repeat(missing), repeat(unmet), repeat(tooMany));

        assertThat(repeats).allMatch(Outcome::replayed);
        assertThat(repeats)
                .extracting(RequestKeyScenarioTest::code)
                .containsExactly(ErrorCode.NOT_FOUND, ErrorCode.CONFLICT, ErrorCode.TOO_LARGE);
    }

    @Test
    void anotherRequestUnderTheKeyIsInvalidButAnotherItemMayUseIt() {
        Write put = Write.put("bikes", "b", 1, 2, new byte[] {1});
        first(put.key("k"));

        assertThat(List.of(
                        put.at(1, 3),
                        put.value(new byte[] {2}),
                        put.ttlSeconds(5),
                        put.ifPresent(),
                        put.fields(Map.of("a", 1)),
                        Write.delete("bikes", "b")))
                .allSatisfy(other -> assertThat(code(repeat(other.key("k")))).isEqualTo(ErrorCode.INVALID));
        assertThat(repeat(Write.put("bikes", "c", 1, 2, new byte[0]).key("k")).replayed())
                .isFalse();
    }

    @Test
    void tooManyFieldsAreReplayedForAMissingItemToo() {
        Map<String, Object> many = IntStream.range(0, 16).boxed().collect(Collectors.toMap(i -> "f" + i, i -> i));
        Write upsert = booking(0, "k").fields(many);

        assertThat(List.of(first(upsert), repeat(upsert)))
                .extracting(RequestKeyScenarioTest::code)
                .containsOnly(ErrorCode.TOO_LARGE);
    }

    @Test
    void aPositionIsTheSameHoweverItIsSpelled() {
        Outcome saved = first(Write.put("bikes", "b", 0.0, 180, new byte[0]).key("k"));

        assertThat(repeat(Write.put("bikes", "b", -0.0, -180, new byte[0]).key("k")))
                .isEqualTo(replayOf(saved));
    }

    @Test
    void aRepeatThatWaitedInAGatewayUntilItsKeyWasForgottenIsLeftInDoubt() {
        use(new Stage(1, 3, Map.of("keys.retention-ms", "10000")));
        AsyncClient paused = second.client.onBehalfOf(new SentAt(second.loop.nanos()));
        first(booking(0, "k"));
        stage.world.runFor(60 * SECONDS);

        assertThat(code(outcomeOf(paused.write(booking(0, "k"))))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(get("lockers", "l0").orElseThrow().fields()).containsEntry("taken", 1.0);
    }

    /** The fence refuses the put, and would let the add pass. */
    @Test
    void noWriteOfABatchPassesOneThatItsRepeatWouldApply() {
        List<Write> batch = List.of(
                Write.put("lockers", "l0", 1, 2, new byte[0]).key("1"),
                Write.patch("lockers", "l0").add("taken", 1).key("2"));
        stage.world.runFor(SECONDS);
        AsyncClient slow = second.client.onBehalfOf(new SentAt(second.loop.nanos()));
        stage.world.runFor(SECONDS);
        first(Write.put("lockers", "l0", 3, 4, new byte[0]));

        assertThat(await(slow.batch(batch)))
                .extracting(RequestKeyScenarioTest::code)
                .containsOnly(ErrorCode.UNAVAILABLE);
        assertThat(await(second.client.batch(batch))).allMatch(Outcome::saved);
        assertThat(get("lockers", "l0").orElseThrow().fields()).containsEntry("taken", 1.0);
    }

    @Test
    void repeatsThatComeTogetherCountOnce() {
        var one = stage.client.client.batch(bookings(200));
        var two = second.client.batch(bookings(200));

        assertThat(await(one))
                .extracting(Outcome::fields)
                .isEqualTo(await(two).stream().map(Outcome::fields).toList());
        assertThat(get("lockers", "l0").orElseThrow().fields()).containsEntry("taken", 10.0);
    }

    @Test
    void keyedPutsAreNeitherFoldedNorLoadedInBulk() {
        List<Write> puts = IntStream.range(0, 3000)
                .mapToObj(i -> Write.put("bikes", "b" + Math.min(i, 2990), 1, 2, new byte[0])
                        .key("k" + i))
                .toList();
        assertReplayed(puts, await(stage.client.client.load(puts)));
    }

    @Test
    void receiptsOutlastSplitsMovesAndALossOfPower() {
        use(new Stage(1, 6, Map.of()));
        List<Outcome> outcomes = await(stage.client.client.batch(bookings(300)));

        restartAll();
        assertReplayed(bookings(300), outcomes);
        // The first start may have had them from the log. This one has them from a checkpoint.
        stage.world.runFor(2 * SECONDS);
        restartAll();
        assertReplayed(bookings(300), outcomes);
        stage.split(HOME);
        assertReplayed(bookings(300), outcomes);
        stage.moveAway(HOME);
        restartAll();
        for (Machine holder : stage.cluster.holders(stage.cluster.rangeOf(HOME))) {
            stage.lead(HOME, holder);
            assertReplayed(bookings(300), outcomes);
        }
        assertThat(await(stage.client.client.count("lockers"))).isEqualTo(20);
    }

    @Test
    void aRepeatDoesNotBringBackAnItemOfADroppedLayer() {
        Outcome booked = first(booking(0, "k"));
        await(stage.client.client.dropLayer("lockers"));
        stage.world.runFor(60 * SECONDS);

        assertThat(repeat(booking(0, "k"))).isEqualTo(replayOf(booked));
        assertThat(get("lockers", "l0")).isEmpty();
    }

    @Test
    void aWriteThatMetAFloorIsReplayedWithItsFinalVersion() {
        List<Message> refused = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            if (!refused.isEmpty() || message.getStepReply().getResultsCount() != 1) {
                return message;
            }
            refused.add(message);
            return message.toBuilder()
                    .setStepReply(message.getStepReply().toBuilder().setResults(0, StepReply.Result.BELOW_FLOOR))
                    .build();
        });
        List<Write> writes = bookings(20);
        List<Outcome> outcomes = writes.stream().map(this::first).toList();

        assertThat(stage.cluster.total("floor_refusals")).isPositive();
        assertReplayed(writes, outcomes);
        restartAll();
        assertReplayed(writes, outcomes);
    }

    @Test
    void aKeyLastsTenMinutesAndThenLeavesTheDisks() {
        Outcome booked = first(booking(0, "k"));
        stage.world.runFor(600 * SECONDS);
        assertThat(repeat(booking(0, "k"))).isEqualTo(replayOf(booked));
        assertThat(storedSegments()).isPositive();

        stage.world.runFor(120 * SECONDS);

        assertThat(storedSegments()).isZero();
        assertThat(repeat(booking(0, "k")).fields()).containsEntry("taken", 2.0);
    }

    @Test
    void aLeapOfTheClocksExpiresNoKey() {
        Outcome booked = first(booking(0, "k"));
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(86_400 * SECONDS));
        restartAll();
        first(booking(0, "later"));
        stage.world.runFor(100 * SECONDS);

        assertThat(repeat(booking(0, "k"))).isEqualTo(replayOf(booked));
    }

    @Test
    void keysExpireThoughTheLeaderKeepsChanging() {
        use(new Stage(1, 3, Map.of("keys.retention-ms", "1000")));
        first(booking(0, "k"));
        for (int i = 0; i < 24; i++) {
            stage.lead(HOME, stage.cluster.machines.get(i % 3));
            stage.world.runFor(3 * SECONDS);
        }

        assertThat(storedSegments()).isZero();
    }

    @Test
    void aFullServerRefusesNewKeysAndForgetsNone() {
        use(new Stage(1, 3, Map.of("memory.mb", "1", "keys.retention-ms", "120000")));
        List<Write> saved = new ArrayList<>();
        List<Outcome> outcomes = new ArrayList<>();
        Outcome last;
        do {
            Write write = booking(saved.size() % 20, "k" + saved.size());
            last = outcomeOf(stage.client.client.write(write));
            saved.add(write);
            outcomes.add(last);
        } while (last.saved());
        Write refused = saved.removeLast();
        outcomes.removeLast();

        assertThat(code(last)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(saved).hasSizeBetween(2000, 8000);
        assertReplayed(saved, outcomes);
        assertThat(first(Write.put("lockers", "plain", 1, 2, new byte[0])).saved())
                .isTrue();
        assertThat(first(Write.put("bikes", "b", 1, 2, new byte[0]).key("k")).saved())
                .isTrue();
        stage.world.runFor(200 * SECONDS);
        assertThat(first(refused).saved()).isTrue();
    }

    @Test
    void afterARecoveryThatLostItsReceiptARepeatIsNotApplied() {
        loseTheSecondBookingsReceipt();

        long began = stage.world.now();
        assertThat(code(repeat(booking(0, "k")))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(stage.world.now() - began).isLessThan(2000 * MILLIS);
        assertThat(first(Write.patch("lockers", "l0").add("taken", 0)).fields()).containsEntry("taken", 2.0);
        stage.world.runFor(120 * SECONDS);
        assertThat(repeat(booking(0, "new")).fields()).containsEntry("taken", 3.0);
    }

    @Test
    void norIsOneThatIsRepeatedUntilTheHomesDoubtIsOver() {
        loseTheSecondBookingsReceipt();

        for (int i = 0; i < 6; i++) {
            assertThat(code(repeat(booking(0, "k")))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
            stage.world.runFor(SECONDS);
            Machine leader = stage.leader(HOME);
            leader.stop(false);
            leader.start();
            stage.world.runFor(50 * SECONDS);
        }

        assertThat(repeat(booking(0, "new")).fields()).containsEntry("taken", 3.0);
    }

    private void loseTheSecondBookingsReceipt() {
        use(new Stage(1, 6, Map.of("keys.retention-ms", "60000")));
        List<Machine> machines = stage.cluster.machines;
        first(booking(0, "early"));
        stage.place(HOME, machines.subList(0, 3));
        stage.place(Stage.key(new Name("lockers", "l0"), new Point(1, 2)), machines.subList(3, 6));
        machines.get(2).stop(false);
        stage.world.runFor(3 * SECONDS);
        assertThat(first(booking(0, "k")).fields()).containsEntry("taken", 2.0);
        machines.subList(0, 2).forEach(machine -> machine.stop(true));
        machines.get(2).start();
        stage.world.runFor(20 * SECONDS);
        new Operator(stage.cluster).recover();
        stage.world.runFor(5 * SECONDS);
    }

    @Test
    void anOutageOfItsGroundDoesNotUseUpAKey() {
        use(new Stage(1, 6, Map.of("keys.retention-ms", "10000")));
        DropScenarios.withoutPlanner(stage);
        List<Machine> sound = stage.cluster.machines.subList(0, 3);
        List<Machine> doomed = stage.cluster.machines.subList(3, 6);
        stage.placeHomes(sound);
        stage.place(Key.CONTROL, sound);
        stage.place(new Key(Geo.cell(1, 2), 0), doomed);
        stage.leadNothingBesideThePlanner();
        stage.lead(new Key(Geo.cell(1, 2), 0), doomed.getFirst());
        first(booking(1, "earlier"));
        first(Write.delete("lockers", "l1"));

        List<Runnable> thaws = doomed.stream().limit(2).map(Machine::pause).toList();
        // Its locker is new, so it is logged without a look at the ground.
        var lost = stage.client.client.write(booking(1, "k"));
        stage.world.runFor(90 * SECONDS);
        assertThat(lost.exceptionNow()).hasMessageContaining("may or may not");
        thaws.forEach(Runnable::run);
        stage.world.runFor(8 * SECONDS);

        assertThat(repeat(booking(1, "k")).replayed()).isTrue();
    }

    private void assertReplayed(List<Write> writes, List<Outcome> outcomes) {
        assertThat(outcomes).allMatch(outcome -> outcome.saved() && !outcome.replayed());
        assertThat(await(second.client.batch(writes)))
                .isEqualTo(
                        outcomes.stream().map(RequestKeyScenarioTest::replayOf).toList());
    }

    private void restartAll() {
        stage.cluster.running().forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
    }

    private long storedSegments() {
        return stage.cluster.machines.stream()
                .flatMap(machine -> machine.drive.image.rows(Span.HOMES).keySet().stream())
                .filter(row -> KeySegment.isSegment(row.name))
                .count();
    }

    private static Outcome replayOf(Outcome outcome) {
        return new Outcome(outcome.version(), outcome.existed(), null, outcome.fields(), true);
    }

    private static ErrorCode code(Outcome outcome) {
        assertThat(outcome.error()).isNotNull();
        return outcome.error().code();
    }

    private Outcome first(Write write) {
        return outcomeOf(stage.client.client.write(write));
    }

    private Outcome repeat(Write write) {
        return outcomeOf(second.client.write(write));
    }

    private Outcome outcomeOf(CompletableFuture<Outcome> call) {
        return await(call.exceptionally(thrown -> new Outcome(0, false, (MeanderException) thrown)));
    }

    private Optional<Item> get(String layer, String id) {
        return await(stage.client.client.get(layer, id));
    }

    private <T> T await(CompletableFuture<T> call) {
        stage.cluster.await("the call", 30, call::isDone);
        return call.join();
    }
}
