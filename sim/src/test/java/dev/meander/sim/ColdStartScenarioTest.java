package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.client.ErrorCode;
import dev.meander.client.Explain;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.Node;
import dev.meander.server.range.core.Replica;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.wire.Failure;
import dev.meander.wire.FetchReply;
import dev.meander.wire.Fetched;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.QueryReply;
import dev.meander.wire.Warmth;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that have restarted, and are slow to load their ranges. */
class ColdStartScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final List<Point> PLACES =
            IntStream.range(0, 20).mapToObj(i -> new Point(i, i)).toList();
    private static final Question SEARCH = Question.search(new Area.Circle(PLACE, 1));

    /** For longer than a client waits for an election, every replica leaves the ground out. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "1, false", "2, false"})
    void aSearchOutwaitsReplicasOnlyIfTheyAreLoading(long seed, boolean loading) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(Stage.bike(0), PLACE);
        stage.client.onFailure(_ -> {});
        long loaded = stage.world.now() + 7 * SECONDS;
        stage.cluster.network.setCensor(message -> message.hasQueryReply() && stage.world.now() < loaded
                ? message.toBuilder()
                        .setQueryReply(QueryReply.newBuilder().setLoading(loading))
                        .build()
                : message);

        Result result = stage.client.readNow(SEARCH);

        if (loading) {
            assertThat(result.error()).isNull();
            assertThat(result.hits()).hasSize(1);
        } else {
            assertThat(result.error()).hasMessageContaining("is unavailable");
            assertThat(stage.world.now()).isLessThan(loaded);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesAGet(boolean loading) {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(Stage.bike(0), PLACE);
        stage.world.runFor(12 * SECONDS);
        stage.client.onFailure(_ -> {});
        long loaded = stage.world.now() + 7 * SECONDS;
        FetchReply.Builder refusal = FetchReply.newBuilder()
                .addResults(Fetched.newBuilder().setFailure(Wire.failure(Failure.Code.MISROUTED, "not yet")));
        stage.cluster.network.setCensor(message -> message.hasFetchReply() && stage.world.now() < loaded
                ? message.toBuilder()
                        .setFetchReply(refusal)
                        .setWarmth(loading ? Warmth.LOADING : Warmth.WARM)
                        .build()
                : message);

        assertThat(stage.client.readNow(Question.get(Stage.bike(0))).error() == null)
                .isEqualTo(loading);
    }

    /** Its share of the real searches depends on how near it is, which differs by seed. */
    @Test
    void aRestartedServerGetsNoSearchesThenCopiesAndThenItsShare() {
        assertThat((shareOnceWarm(1) + shareOnceWarm(2) + shareOnceWarm(3)) / 3).isBetween(50L, 150L);
    }

    @Test
    void aSearchExplainsThatItSentACopy() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(Stage.bike(0), PLACE);
        stage.world.runFor(12 * SECONDS);
        Machine machine = stage.cluster.machines.getLast();
        machine.stop(false);
        machine.start();
        searchFor(stage, 8);

        int copies = 0;
        for (int i = 0; i < 100; i++) {
            long before = searches(machine);
            var answer = stage.client.client.search(Search.circle(PLACE.lat(), PLACE.lon(), 1));
            stage.world.runFor(20 * MILLIS);
            if (searches(machine) > before) {
                copies++;
                Explain explain = answer.resultNow().explain();
                assertThat(explain.servers()).contains(machine.host().self().getName());
                assertThat(explain.witnesses())
                        .doesNotContain(machine.host().self().getName());
            }
        }
        assertThat(copies).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aServerIsGivenNeitherALeadNorALeaseUntilItHasLoaded(long seed) {
        Stage stage = withGroundAt(PLACES, seed);
        Machine machine = stage.cluster.machines.getLast();
        machine.stop(false);
        stage.world.runFor(8 * SECONDS);
        machine.drive.readNanos = 12 * SECONDS;
        machine.start();
        stage.world.runFor(3 * SECONDS);
        long node = machine.host().self().getId();
        Collection<Replica> ground = machine.node().groundReplicas();

        ground.forEach(replica ->
                stage.cluster.order(Order.newBuilder().setRange(replica.id()).setLead(node)));
        stage.world.runFor(6 * SECONDS);

        assertThat(machine.node().isLoading()).isTrue();
        assertThat(ground).noneMatch(replica -> replica.raft().isLeader());
        assertThat(ground).noneMatch(replica -> replica.mayAnswer(machine.loop().nanos()));
        machine.drive.readNanos = MILLIS;
        stage.cluster.await(
                "its leases",
                30,
                () -> ground.stream()
                        .allMatch(replica -> replica.mayAnswer(machine.loop().nanos())));
        stage.lead(Stage.key(Stage.bike(0), PLACES.getFirst()), machine);
        stage.finish();
    }

    private static long shareOnceWarm(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(Stage.bike(0), PLACE);
        stage.world.runFor(12 * SECONDS);
        Machine machine = stage.cluster.machines.getLast();
        machine.stop(false);
        searchFor(stage, 4);
        machine.drive.readNanos = 2 * SECONDS;
        machine.start();
        searchFor(stage, 1);
        assertThat(machine.node().isLoading()).isTrue();
        assertThat(searches(machine)).isZero();
        machine.drive.readNanos = MILLIS;
        searchFor(stage, 8);

        long own = 0;
        for (boolean warm : List.of(false, true)) {
            List<Machine> others = stage.cluster.machines.subList(0, 2);
            own = searches(machine);
            long theirs =
                    others.stream().mapToLong(ColdStartScenarioTest::searches).sum();
            searchFor(stage, 3);
            theirs = others.stream().mapToLong(ColdStartScenarioTest::searches).sum() - theirs;
            own = searches(machine) - own;
            assertThat(own).isBetween(warm ? 30L : 50L, 150L);
            assertThat(warm ? own + theirs : theirs).isBetween(300L, 310L);
            stage.world.runFor(20 * SECONDS);
        }
        return own;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void serversThatStartTogetherLoadDifferentGroundFirst(long seed) {
        List<Point> places =
                IntStream.range(0, 60).mapToObj(i -> new Point(i, i)).toList();
        Stage stage = restartedWithGroundAt(places, seed);
        Multiset<Long> loaded = HashMultiset.create();
        while (loaded.elementSet().size() <= places.size()) {
            assertThat(stage.cluster.machines)
                    .anyMatch(machine -> !machine.up() || machine.node().isLoading());
            stage.world.runFor(10 * MILLIS);
            loaded.clear();
            stage.cluster.machines.stream()
                    .flatMap(machine -> machine.node().groundReplicas().stream())
                    .filter(replica -> replica.state().resident())
                    .forEach(replica -> loaded.add(replica.id()));
        }
        assertThat(loaded.size()).isLessThan(2 * places.size());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void searchesOfGroundThatNoServerHasLoadedWaitInTheClient(long seed) {
        List<Point> places =
                IntStream.range(0, 60).mapToObj(i -> new Point(i, i)).toList();
        Stage stage = restartedWithGroundAt(places, seed);
        stage.cluster.machines.forEach(machine -> machine.drive.readNanos = 2 * SECONDS);
        List<Result> results = new ArrayList<>();
        List<Message> inVain = new ArrayList<>();
        stage.world.runFor(2500 * MILLIS);
        stage.cluster.network.setCensor(message -> {
            if (message.getQueryReply().getLoading() && message.getQueryReply().getAnsweredCount() == 0) {
                inVain.add(message);
            }
            return message;
        });

        for (int i = 0; i < 600; i++) {
            stage.client.read(Question.search(new Area.Circle(places.get(i % 60), 1)), Pace.EAGER, results::add);
            stage.world.runFor(5 * MILLIS);
        }
        stage.cluster.await("the answers", 30, () -> results.size() == 600);

        assertThat(results).allSatisfy(result -> assertThat(result.hits()).hasSize(1));
        assertThat(inVain).hasSizeLessThan(30);
    }

    @Test
    void aSearchThatWaitsForAWholeRangeChoosesNoBlocks() {
        Stage stage = restartedWithGroundAt(PLACES, 1);
        stage.cluster.machines.forEach(machine -> machine.drive.readNanos = 5 * SECONDS);
        // So the client asks for ground that has not been loaded, as one of 0.6.0 does.
        stage.cluster.network.setCensor(message ->
                message.hasPeer() ? message : message.toBuilder().clearWarmth().build());
        stage.world.runFor(3 * SECONDS);
        LongSupplier measured = () -> stage.cluster.machines.stream()
                .mapToLong(machine -> machine.drive.spansMeasured)
                .sum();
        long before = measured.getAsLong();

        List<Result> results = new ArrayList<>();
        PLACES.forEach(
                place -> stage.client.read(Question.search(new Area.Circle(place, 1)), Pace.EAGER, results::add));
        stage.world.runFor(100 * MILLIS);

        assertThat(stage.cluster.total("queries_waited")).isPositive();
        assertThat(measured.getAsLong()).isEqualTo(before);
        stage.cluster.await("the answers", 30, () -> results.size() == PLACES.size());
        assertThat(results).allSatisfy(result -> assertThat(result.hits()).hasSize(1));
    }

    private static Stage withGroundAt(List<Point> places, long seed) {
        Stage stage = new Stage(seed, 3, Map.of("merge.after-ms", "600000"));
        for (int i = 0; i < places.size(); i++) {
            stage.put(Stage.bike(i), places.get(i));
            stage.split(Stage.key(Stage.bike(i), places.get(i)));
        }
        stage.world.runFor(12 * SECONDS);
        return stage;
    }

    private static Stage restartedWithGroundAt(List<Point> places, long seed) {
        Stage stage = withGroundAt(places, seed);
        for (Machine machine : stage.cluster.machines) {
            machine.stop(false);
            machine.drive.readNanos = 600 * MILLIS;
        }
        stage.cluster.machines.forEach(Machine::start);
        return stage;
    }

    @ParameterizedTest
    @CsvSource({"4600, true", "7000, true", "8500, false"})
    void aWriteWaitsForLoadingServersForMostOfItsTime(long millis, boolean saved) {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(Stage.bike(0), PLACE);
        stage.client.onFailure(_ -> {});
        long loaded = stage.world.now() + millis * MILLIS;
        stage.cluster.network.setCensor(message -> {
            if (stage.world.now() >= loaded || message.hasPeer()) {
                return message;
            }
            Message.Builder changed = message.toBuilder();
            if (message.hasWrite()) {
                changed.getWriteBuilder().clearWrites();
            } else if (message.hasWriteReply()) {
                changed.setFailure(Wire.failure(Failure.Code.MISROUTED, "no leader yet"));
            }
            return changed.setWarmth(Warmth.LOADING).build();
        });

        Outcome outcome = stage.client.writeNow(Edit.put(Stage.bike(1), PLACE));

        if (saved) {
            assertThat(outcome.error()).isNull();
        } else {
            assertThat(outcome.error())
                    .hasMessageContaining("is still loading")
                    .isInstanceOfSatisfying(
                            MeanderException.class,
                            error -> assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        }
    }

    /** Before cluster version 4, no home hands a write back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoadingServerLeavesNoWriteToDeadGroundInDoubt(boolean handsBack) {
        Stage stage = new Stage(1, 6, Map.of());
        stage.cluster.network.setCensor(message -> message.hasWrite() && !handsBack
                ? message.toBuilder()
                        .setWrite(message.getWrite().toBuilder().clearPatienceMs())
                        .build()
                : message);
        stage.put(Stage.bike(0), PLACE);
        List<Machine> homes = stage.cluster.machines.subList(0, 3);
        List<Machine> ground = stage.cluster.machines.subList(3, 6);
        Key home = Stage.bike(0).stored().homeKey();
        stage.place(home, homes);
        stage.place(Stage.key(Stage.bike(0), PLACE), ground);
        ground.subList(0, 2).forEach(machine -> machine.stop(false));
        stage.world.runFor(6 * SECONDS);
        Machine loading = homes.getLast();
        loading.stop(false);
        loading.drive.readNanos = 60 * SECONDS;
        loading.start();
        stage.world.runFor(6 * SECONDS);
        stage.client.onFailure(_ -> {});

        List<Outcome> outcomes = new ArrayList<>();
        Span span = Wire.span(stage.cluster.rangeOf(home));
        List<Name> names = Stream.iterate(0, i -> i + 1)
                .map(Stage::bike)
                .filter(name -> span.contains(name.stored().homeKey()))
                .limit(40)
                .toList();
        for (Name name : names) {
            stage.client.write(List.of(Edit.put(name, PLACE)), outcomes::addAll);
            stage.world.runFor(70 * MILLIS);
        }
        // A write that has been refused is tried again only in the first half of its time.
        stage.world.runFor(7 * SECONDS);

        assertThat(outcomes).hasSize(40);
        assertThat(loading.node().isLoading()).isTrue();
        assertThat(outcomes)
                .allSatisfy(outcome ->
                        assertThat(outcome.error()).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE));
    }

    private static void searchFor(Stage stage, int seconds) {
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < 100 * seconds; i++) {
            stage.client.read(SEARCH, Pace.EAGER, results::add);
            stage.world.runFor(10 * MILLIS);
        }
        assertThat(results)
                .hasSize(100 * seconds)
                .allSatisfy(result -> assertThat(result.hits()).hasSize(1));
    }

    /** Those that it has answered, or begun. */
    private static long searches(Machine machine) {
        Map<String, Long> counters = machine.node().counters();
        return counters.getOrDefault("queries", 0L) + counters.getOrDefault("queries_waited", 0L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void serversSayThatTheyAreLoadingUntilTheirGroundIsInMemory(long seed) {
        Stage stage = restartedWithGroundAt(PLACES, seed);
        List<Message> replies = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            if (message.hasQueryReply()) {
                replies.add(message);
            }
            return message;
        });
        stage.world.runFor(SECONDS);
        Node node = stage.cluster.machines.getFirst().node();
        assertThat(node.isLoading()).isTrue();

        List<Result> results = new ArrayList<>();
        PLACES.forEach(
                place -> stage.client.read(Question.search(new Area.Circle(place, 1)), Pace.EAGER, results::add));
        stage.cluster.await("the answers", 30, () -> results.size() == PLACES.size());

        assertThat(results).allSatisfy(result -> assertThat(result.hits()).hasSize(1));
        assertThat(replies).anyMatch(reply -> reply.getWarmth() == Warmth.LOADING);
        stage.cluster.await("the end of loading", 60, () -> !node.isLoading());
        assertThat(node.groundReplicas())
                .isNotEmpty()
                .allMatch(replica -> replica.state().resident());
    }
}
