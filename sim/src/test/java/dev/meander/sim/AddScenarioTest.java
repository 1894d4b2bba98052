package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ChangePage;
import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.server.range.core.Replica;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Fault;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Meddler;
import dev.meander.sim.cluster.Nemesis;
import dev.meander.sim.load.SimClient;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each add counts once, and is told the sum that it left. */
class AddScenarioTest {
    private static final Write ADD = Write.patch("gates", "g").at(1, 2).upsert().add("n", 1);
    private static final List<Fault> FAULTS = List.of(
            Fault.KILL,
            Fault.POWER_LOSS,
            Fault.BLACKOUT,
            Fault.PAUSE,
            Fault.AMBUSH,
            Fault.PARTITION,
            Fault.RESETS,
            Fault.BAD_WEATHER);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("add.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aMovingCounterLosesAndRepeatsNothingAmidFaults(long seed) {
        Stage stage = new Stage(seed, 5, Map.of());
        Meddler meddler = new Meddler(
                stage.cluster,
                List.of(Meddler.Kind.values()),
                () -> new Key(stage.town.place().cell(), 0),
                200 * MILLIS);
        Nemesis nemesis = new Nemesis(stage.cluster, meddler, List.of(stage.town), 2 * SECONDS);
        List<Outcome> outcomes = new ArrayList<>();
        long end = stage.world.now() + 20 * SECONDS;
        List<CompletableFuture<Void>> callers = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            callers.add(addUntil(end, stage, stage.cluster.addClient(options -> options), outcomes));
        }
        meddler.start();
        while (stage.world.now() < end) {
            stage.world.runFor(stage.world.between(MILLIS, 3 * SECONDS));
            nemesis.inject(stage.world.pick(FAULTS));
        }
        meddler.stop();
        nemesis.repairAll();
        callers.forEach(caller -> await(stage, caller));
        stage.rest();
        outcomes.add(await(stage, stage.client.client.write(ADD)));

        List<Double> sums = outcomes.stream()
                .filter(Outcome::saved)
                .sorted(Comparator.comparingLong(Outcome::version))
                .map(outcome -> (Double) outcome.fields().get("n"))
                .toList();
        long unknown = outcomes.stream()
                .filter(outcome -> outcome.error() != null && outcome.error().code() == ErrorCode.OUTCOME_UNKNOWN)
                .count();
        assertThat(sums).hasSizeGreaterThan(20).isSorted().doesNotHaveDuplicates();
        assertThat(sums.getLast().longValue() - sums.size()).isBetween(0L, unknown);
    }

    @Test
    void aRetryIsToldItsOwnSumAfterOthersHaveAddedAndAllServersHaveRestarted() {
        Stage stage = new Stage(1, 3, Map.of());
        Feed feed = Feed.of("gates");
        ChangePage start = await(stage, stage.client.client.changes(feed));
        SimClient retrying = stage.cluster.addClient(options -> options.withTimeout(Duration.ofSeconds(25)));
        List<Long> saved = new ArrayList<>();
        stage.cluster.network.setCensor(message -> withFirstInDoubt(message, saved));
        CompletableFuture<Outcome> first = retrying.client.write(ADD);
        stage.cluster.await("the first add", 10, () -> !saved.isEmpty());
        assertThat(await(stage, stage.client.client.write(ADD)).fields()).containsEntry("n", 2.0);
        stage.cluster.running().forEach(machine -> machine.stop(false));
        stage.cluster.machines.forEach(Machine::start);
        assertThat(first).isNotDone();
        stage.cluster.network.setCensor(message -> message);

        assertThat(await(stage, first).fields()).containsEntry("n", 1.0);
        assertThat(await(stage, stage.client.client.write(ADD)).fields()).containsEntry("n", 3.0);
        stage.world.runFor(3 * SECONDS);
        assertThat(await(stage, stage.client.client.changes(feed.after(start.cursor())))
                        .changes())
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theGroundLogsAnAddOnceAndNoQuestionBeforeIt(boolean besideItsHome) {
        Stage stage = new Stage(1, 6, Map.of());
        List<Machine> machines = stage.cluster.machines;
        DropScenarios.withoutPlanner(stage);
        stage.placeHomes(machines.subList(0, 3));
        stage.place(Key.FIRST, besideItsHome ? machines.subList(0, 3) : machines.subList(3, 6));
        await(stage, stage.client.client.write(ADD));
        Replica ground =
                stage.leader(Key.FIRST).node().groundReplicas().iterator().next();
        long before = ground.applied();

        for (double sum = 2; sum <= 11; sum++) {
            assertThat(await(stage, stage.client.client.write(ADD.where("n>0"))).fields())
                    .containsEntry("n", sum);
        }

        assertThat(ground.applied() - before).isEqualTo(10);
    }

    @Test
    void addsThatWaitForEachOtherAllCount() {
        Stage stage = new Stage(1, 3, Map.of());
        assertThat(await(stage, stage.client.client.batch(List.of(ADD, ADD, ADD)))
                        .getLast()
                        .fields())
                .containsEntry("n", 3.0);
    }

    @Test
    void aDroppedItemsFieldsDoNotCount() {
        Stage stage = new Stage(1, 3, Map.of());
        await(stage, stage.client.client.write(ADD));
        await(stage, stage.client.client.dropLayer("gates"));
        assertThat(await(stage, stage.client.client.write(ADD.where("n>5"))).fields())
                .containsEntry("n", 1.0);
    }

    private static Message withFirstInDoubt(Message message, List<Long> saved) {
        if (!message.hasWriteReply() || message.getWriteReply().getResults(0).hasFailure()) {
            return message;
        }
        saved.add(message.getWriteReply().getResults(0).getVersion());
        return saved.getLast().equals(saved.getFirst())
                ? message.toBuilder()
                        .setFailure(Failure.newBuilder().setCode(Failure.Code.IN_DOUBT))
                        .build()
                : message;
    }

    private static CompletableFuture<Void> addUntil(long end, Stage stage, SimClient caller, List<Outcome> outcomes) {
        if (stage.world.now() >= end) {
            return CompletableFuture.completedFuture(null);
        }
        Point place = stage.town.place();
        return caller.client
                .batch(List.of(ADD.at(place.lat(), place.lon())))
                .thenAccept(outcomes::addAll)
                .thenComposeAsync(
                        _ -> addUntil(end, stage, caller, outcomes), task -> caller.loop.schedule(10 * MILLIS, task));
    }

    private static <T> T await(Stage stage, CompletableFuture<T> call) {
        stage.cluster.await("a call", 30, call::isDone);
        return call.join();
    }
}
