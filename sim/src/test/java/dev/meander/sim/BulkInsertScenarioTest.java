package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.Link;
import dev.meander.protocol.NameSlices;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Fault;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Meddler;
import dev.meander.sim.cluster.Nemesis;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.world.World;
import dev.meander.wire.Failure;
import dev.meander.wire.InsertRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New items that travel packed keep every promise of single writes. */
class BulkInsertScenarioTest {
    private static final int ROUNDS = 50;
    private static final int NEW_PER_ROUND = 16;
    private static final List<Fault> FAULTS = List.of(
            Fault.KILL,
            Fault.POWER_LOSS,
            Fault.BLACKOUT,
            Fault.CLEAN_STOP,
            Fault.PAUSE,
            Fault.ISOLATION,
            Fault.PARTITION,
            Fault.BROKEN_PAIR,
            Fault.RESETS,
            Fault.BAD_WEATHER,
            Fault.CLOCK_JUMP,
            Fault.SLOW_DISK,
            Fault.WIPED_DISK);

    /** Each round's names overlap with each other and with the last round's, and the faults come while they are on their way. */
    @ParameterizedTest
    @MethodSource("seeds")
    void importersAndWritersOfTheSameItemsRaceThroughFaults(long seed) {
        Stage stage = new Stage(
                seed,
                6,
                Map.of(
                        "range.max-items",
                        "40",
                        "notes.retention-ms",
                        seed % 2 == 0 ? "1000" : "30000",
                        "checkpoint.ms",
                        seed % 3 == 0 ? "10" : "500"));
        Meddler meddler = new Meddler(
                stage.cluster,
                List.of(Meddler.Kind.values()),
                () -> Stage.key(Stage.bike(0), stage.town.place()),
                SECONDS);
        Nemesis nemesis = new Nemesis(stage.cluster, meddler, List.of(stage.town), 6 * SECONDS);
        List<SimClient> importers = new ArrayList<>(List.of(importer(stage), importer(stage)));
        meddler.start();
        for (int round = 0; round < ROUNDS; round++) {
            int first = round * NEW_PER_ROUND;
            importers.forEach(importer -> importer.load(
                    Stream.generate(() -> edit(stage, first, 0.05))
                            .limit(NEW_PER_ROUND)
                            .toList(),
                    _ -> {}));
            for (int i = 0; i < 4; i++) {
                stage.client.write(List.of(edit(stage, first, 0.5)), _ -> {});
                stage.client.read(
                        i == 0
                                ? Question.search(new Area.Circle(stage.town.place(), 500))
                                : Question.get(anyName(stage, first)),
                        Pace.EAGER,
                        _ -> {});
                stage.world.runFor(stage.world.between(1, 3 * MILLIS));
                if (stage.world.chance(0.04)) {
                    nemesis.inject(stage.world.pick(FAULTS));
                } else if (stage.world.chance(0.02)) {
                    SimClient stopped = importers.set(0, importer(stage));
                    stopped.loop.at(stage.world.now(), stopped.client::close);
                    stage.cluster.clients.remove(stopped);
                }
            }
            stage.world.runFor(stage.world.between(MILLIS, 600 * MILLIS));
        }
        meddler.stop();
        nemesis.repairAll();
        assertThat(stage.finish().get("items_inserted_in_bulk")).isPositive();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("insert.seeds", 30));
    }

    @Test
    void aLostReplyIsAnsweredByBothPartsOfAHomeThatHasSplit() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.cluster.network.setCensor(message ->
                message.hasInsertReply() ? message.toBuilder().setCall(0).build() : message);
        List<Outcome> outcomes = load(stage, 40);
        stage.world.runFor(SECONDS);
        stage.split(NameSlices.span(1, 2).start());
        stage.cluster.network.setCensor(message -> message);

        stage.cluster.await("the outcomes", 10, () -> !outcomes.isEmpty());
        assertThat(outcomes).allMatch(outcome -> outcome.saved() && !outcome.existed());
        assertThat(stage.cluster.total("writes")).isEqualTo(40);
        stage.finish();
    }

    @Test
    void anInsertInDoubtWhoseItemsExistEndsAsOrdinaryWrites() {
        Stage stage = new Stage(1, 3, Map.of());
        List<Outcome> first = load(stage, 40);
        stage.cluster.await("the first outcomes", 10, () -> !first.isEmpty());

        assertThat(loadWithAFirstTryInDoubt(stage)).allMatch(outcome -> outcome.saved() && outcome.existed());
        stage.finish();
    }

    @Test
    void soDoesOneWhoseItemHasHadAnotherWriteInDoubt() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.cluster.network.setCensor(message ->
                message.hasWriteReply() ? message.toBuilder().setCall(0).build() : message);
        assertThat(stage.client.writeNow(puts(stage, 0, 1).getFirst()).saved()).isFalse();

        List<Outcome> outcomes = loadWithAFirstTryInDoubt(stage);
        assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome.error()).isNull());
        stage.finish();
    }

    private static List<Outcome> loadWithAFirstTryInDoubt(Stage stage) {
        Set<Long> doubted = new HashSet<>();
        stage.cluster.network.setCensor(message -> message.getFailure().getCode() == Failure.Code.STALE_STAMP
                        && doubted.isEmpty()
                        && doubted.add(message.getCall())
                ? message.toBuilder()
                        .setFailure(Wire.failure(Failure.Code.IN_DOUBT, "not led here"))
                        .build()
                : message);
        List<Outcome> outcomes = load(stage, 40);
        stage.cluster.await("the outcomes", 10, () -> !outcomes.isEmpty());

        assertThat(doubted).hasSize(1);
        return outcomes;
    }

    /** After a batch in doubt, the importer would write every row singly for a while. */
    @Test
    void anOverloadedHomeCostsOnlyItsOwnRowsAndLeavesNoneInDoubt() {
        Stage stage = new Stage(1, 3, Map.of());
        Key middle = NameSlices.span(1, 2).start();
        stage.rest();
        stage.client.readNow(Question.get(Stage.bike(0)));
        stage.cluster.network.setCensor(message -> {
            if (message.hasInsert() && Wire.key(message.getInsert().getHome()).isBefore(middle)) {
                return message.toBuilder()
                        .setInsert(InsertRequest.getDefaultInstance())
                        .build();
            }
            return message.getFailure().getCode() == Failure.Code.INVALID && message.hasFailure()
                    ? message.toBuilder()
                            .setFailure(Wire.failure(Failure.Code.OVERLOADED, "busy"))
                            .build()
                    : message;
        });
        List<Outcome> outcomes = load(stage, 40);
        stage.cluster.await("the outcomes", 15, () -> !outcomes.isEmpty());

        assertThat(outcomes).anyMatch(Outcome::saved);
        assertThat(outcomes)
                .filteredOn(outcome -> !outcome.saved())
                .isNotEmpty()
                .allMatch(outcome -> requireNonNull(outcome.error()).code() == ErrorCode.OVERLOADED);
        stage.cluster.network.setCensor(message -> message);
        stage.finish();
    }

    /** The importer writes each row in doubt again, by itself, and a batch of a large cluster goes to dozens of homes. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aHomeThatAnswersTooLateLeavesOnlyItsOwnRowsInDoubt(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.rest();
        stage.client.readNow(Question.get(Stage.bike(0)));
        Span late = Wire.span(stage.cluster.rangeOf(Stage.bike(0).stored().homeKey()));
        stage.cluster.network.setCensor(message ->
                message.hasInsertReply() && message.getInsertReply().getSpan().equals(Wire.of(late))
                        ? message.toBuilder().setCall(0).build()
                        : message);
        List<Outcome> outcomes = load(stage, 40);
        stage.cluster.await("the outcomes", 15, () -> !outcomes.isEmpty());

        assertThat(outcomes).anyMatch(Outcome::saved);
        assertThat(outcomes)
                .extracting(outcome -> outcome.saved() ? null : outcome.error().code())
                .isEqualTo(IntStream.range(0, 40)
                        .mapToObj(
                                i -> late.contains(Stage.bike(i).stored().homeKey()) ? ErrorCode.OUTCOME_UNKNOWN : null)
                        .toList());
        stage.cluster.network.setCensor(message -> message);
        stage.finish();
    }

    @Test
    void itemsStayPackedWhileTheGroundSplitsUnderThem() {
        Stage stage = new Stage(1, 6, Map.of());
        List<Outcome> outcomes = new ArrayList<>();
        for (int batch = 0; batch < 100; batch++) {
            List<Edit> edits = puts(stage, 10 * batch, 10);
            stage.world.after(1 + batch * 2L * MILLIS, () -> stage.client.load(edits, outcomes::addAll));
        }
        while (outcomes.size() < 1000) {
            stage.split(new Key(stage.town.place().cell(), 0));
        }

        assertThat(stage.cluster.ranges(Span.GROUND)).hasSizeGreaterThan(2);
        assertThat(stage.finish()).containsEntry("items_inserted_in_bulk", 1000L);
    }

    /** The pending items are saved packed at first, and one by one once they are stuck. */
    @Test
    void anInsertWhoseGroundIsAwayIsFinishedAfterItsHomeHasRestarted() {
        Stage stage = new Stage(1, 9, Map.of());
        stage.cluster.network.setCensor(message -> !ChangeRecords.isEmpty(message.getStep())
                ? message.toBuilder().setCall(0).clearStep().build()
                : message);
        load(stage, 20);
        stage.world.runFor(8 * SECONDS);
        assertThat(stage.cluster.total("changes_resumed")).isPositive();

        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.network.setCensor(message -> message);
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();

        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(stage.town.place(), 1e6)))
                        .hits())
                .hasSize(20);
        stage.finish();
    }

    /** The entry would not fit a frame. */
    @Test
    void anInsertPaddedWithUnknownFieldsIsNotLogged() {
        Stage stage = new Stage(1, 3, Map.of());
        UnknownFieldSet.Field field = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(new byte[Link.MAX_MESSAGE_BYTES - 180]))
                .build();
        UnknownFieldSet padding =
                UnknownFieldSet.newBuilder().addField(99, field).build();
        stage.cluster.network.setCensor(message -> message.hasInsert()
                ? message.toBuilder()
                        .setInsert(message.getInsert().toBuilder().setUnknownFields(padding))
                        .build()
                : message);
        var padded = stage.client.client.load(List.of(Write.put("other", "x", 1, 2, new byte[0])));
        stage.cluster.await("the outcome", 30, padded::isDone);

        stage.put(Stage.bike(0), stage.town.place());
        assertThat(padded.exceptionNow()).hasMessageContaining("at most");
    }

    private static SimClient importer(Stage stage) {
        return stage.cluster.addClient(options -> options);
    }

    private static Name anyName(Stage stage, int first) {
        return Stage.bike(first + stage.world.random().nextInt(2 * NEW_PER_ROUND));
    }

    private static Edit edit(Stage stage, int first, double deletes) {
        return new Edit(
                anyName(stage, first), stage.world.chance(deletes) ? null : stage.town.place(), 0, Condition.NONE);
    }

    private static List<Edit> puts(Stage stage, int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(number -> Edit.put(Stage.bike(number), stage.town.place()))
                .toList();
    }

    /** The list is empty until the call has ended. */
    private static List<Outcome> load(Stage stage, int count) {
        List<Outcome> outcomes = new ArrayList<>();
        stage.client.load(puts(stage, 0, count), outcomes::addAll);
        return outcomes;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRangeWithoutAMajorityCostsALoadOnlyItsOwnRows(boolean home) {
        Stage stage = new Stage(1, 6, Map.of());
        stage.split(new Key(2L << Key.FACE_SHIFT, 0));
        List<Point> places = List.of(new Point(48.85, 2.35), new Point(1, 2));
        IntFunction<Key> needed =
                i -> home ? Stage.bike(i).stored().homeKey() : Stage.key(Stage.bike(i), places.get(i % 2));
        DropScenarios.withoutPlanner(stage);
        List<Machine> machines = stage.cluster.machines;
        stage.cluster
                .ranges(Span.ALL)
                .forEach(range -> stage.place(Wire.span(range).start(), machines.subList(0, 3)));
        stage.place(needed.apply(1), machines.subList(3, 6));
        Span lost = Wire.span(stage.cluster.rangeOf(needed.apply(1)));
        machines.subList(4, 6).forEach(machine -> machine.stop(false));
        stage.world.runFor(8 * World.SECONDS);

        List<Write> puts = IntStream.range(1, 100)
                .mapToObj(i -> Write.put(
                        "bikes",
                        "b" + i,
                        places.get(i % 2).lat(),
                        places.get(i % 2).lon(),
                        new byte[0]))
                .toList();
        var load = DropScenarios.begin(stage.cluster.addClient(options -> options), client -> client.load(puts));
        stage.cluster.await("the load", 30, load::isDone);
        assertThat(load.join())
                .extracting(outcome -> outcome.saved() ? null : outcome.error().code())
                .isEqualTo(IntStream.range(1, 100)
                        .mapToObj(i -> lost.contains(needed.apply(i)) ? ErrorCode.UNAVAILABLE : null)
                        .toList());
    }

    @Test
    void aLoadWithAShortTimeoutWaitsForAHomeThatIsBrieflyBusy() {
        Stage stage = new Stage(1, 3, Map.of());
        refuseInsertsFor(stage, World.SECONDS / 2);
        assertThat(loadOne(stage).saved()).isTrue();
    }

    @Test
    void aLoadThatGoesOnAsOrdinaryWritesEndsWithinOneTimeout() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(1);
        refuseInsertsFor(stage, World.SECONDS);
        stage.cluster.network.tap((_, _, message) -> {
            if (message.hasWrite()) {
                stage.cluster.machines.forEach(Machine::pause);
            }
        });
        long began = stage.world.now();
        assertThat(loadOne(stage).saved()).isFalse();
        assertThat(stage.world.now() - began).as("the time taken").isLessThan(7 * World.SECONDS / 2);
    }

    /** The insert takes effect at once, and is in doubt for a while. The client stalls as the receipt comes, and then has the item that exists to write singly. */
    @Test
    void aLoadWhoseTimeRunsOutCallsNoSavedWriteRefused() {
        Stage stage = new Stage(1, 3, Map.of());
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(300)));
        Set<String> seen = new HashSet<>();
        for (int round = 0; round < 50; round++) {
            String layer = "l" + round;
            List<Write> puts = IntStream.range(0, 20)
                    .mapToObj(i -> Write.put(layer, "i" + i, 1, 2, new byte[1]))
                    .toList();
            DropScenarios.call(stage, client -> client.write(Write.put(layer, "i0", 1, 2, new byte[0])))
                    .join();
            long doubtsEnd = stage.world.now() + (round % 10) * 40L * MILLIS;
            long stall = (round / 10) * 100L * MILLIS;
            stage.cluster.network.setCensor(message -> message.hasInsertReply() && stage.world.now() < doubtsEnd
                    ? message.toBuilder()
                            .setFailure(Wire.failure(Failure.Code.IN_DOUBT, "not led here"))
                            .build()
                    : message);
            Runnable untap = stage.cluster.network.tap((_, _, message) -> {
                if (message.hasInsertReply() && stage.world.now() >= doubtsEnd) {
                    hasty.loop.pause();
                    stage.world.after(1 + stall, hasty.loop::resume);
                }
            });
            var load = DropScenarios.begin(hasty, client -> client.load(puts));
            stage.world.runFor(SECONDS);
            untap.run();

            for (int i = 0; i < puts.size(); i++) {
                MeanderException error = load.isCompletedExceptionally()
                        ? (MeanderException) load.exceptionNow()
                        : load.resultNow().get(i).error();
                String id = "i" + i;
                boolean stored = DropScenarios.call(stage, client -> client.get(layer, id))
                        .join()
                        .filter(item -> item.value().length == 1)
                        .isPresent();
                seen.add(
                        error != null && error.code() == ErrorCode.OUTCOME_UNKNOWN
                                ? "unknown"
                                : (error == null ? "saved" : "refused") + (stored ? ", stored" : ", not stored"));
            }
        }
        assertThat(seen).containsExactlyInAnyOrder("unknown", "saved, stored", "refused, not stored");
    }

    private static Outcome loadOne(Stage stage) {
        var load = DropScenarios.begin(
                stage.cluster.addClient(options -> options.withTimeout(Duration.ofSeconds(3))),
                client -> client.load(List.of(Write.put("bikes", "b0", 1, 2, new byte[0]))));
        stage.cluster.await("the load", 30, load::isDone);
        return load.join().getFirst();
    }

    /** As overloaded. */
    private static void refuseInsertsFor(Stage stage, long nanos) {
        long end = stage.world.now() + nanos;
        stage.cluster.network.setCensor(message -> {
            if (message.hasInsert() && stage.world.now() < end) {
                return message.toBuilder()
                        .setInsert(InsertRequest.getDefaultInstance())
                        .build();
            }
            return message.getFailure().getCode() == Failure.Code.INVALID
                    ? message.toBuilder()
                            .setFailure(Wire.failure(Failure.Code.OVERLOADED, "busy"))
                            .build()
                    : message;
        });
    }
}
