package dev.meander.sim;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.meander.client.Answer;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.server.range.core.Replica;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Fault;
import dev.meander.sim.cluster.Meddler;
import dev.meander.sim.cluster.Nemesis;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges that an import finds empty take its items without holding them in memory. */
class ImportScenarioTest {
    private static final int BATCHES = 40;
    private static final int BATCH = 30;
    private static final List<Fault> FAULTS = List.of(
            Fault.BAD_WEATHER,
            Fault.BAD_WEATHER,
            Fault.RESETS,
            Fault.POWER_LOSS,
            Fault.CLEAN_STOP,
            Fault.PAUSE,
            Fault.ISOLATION,
            Fault.LAG);

    @Test
    void rangesAreLoadedOnceAfterwards() {
        Stage stage = laidOut(1);
        List<Replica> laidOut = ground(stage);
        long before = loads(stage);
        for (int batch = 0; batch < BATCHES; batch++) {
            insert(stage, batch);
            stage.world.runFor(100 * MILLIS);
        }
        long shed = count(stage, "ranges_filled_on_disk");
        assertThat(shed).isGreaterThan(20);
        assertThat(laidOut)
                .noneMatch(
                        replica -> replica.state().resident() && replica.state().items() > 0);
        assertThat(loads(stage)).isLessThanOrEqualTo(before);

        stage.world.runFor(10 * SECONDS);
        assertThat(ground(stage)).allMatch(replica -> replica.state().resident());
        assertThat(loads(stage)).isLessThanOrEqualTo(before + shed);
        stage.finish();
    }

    /** The disk is slow, as a real one is while it reads every range at once. A minute later the same writes are all saved. */
    @Test
    void writesThatComeStraightAfterwardsAreTaken() {
        Stage stage = laidOut(1);
        for (int batch = 0; batch < BATCHES; batch++) {
            insert(stage, batch);
        }
        stage.cluster.machines.forEach(machine -> machine.drive.readNanos = 600 * MILLIS);

        long atOnce = failedMoves(stage);
        stage.world.runFor(60 * SECONDS);

        assertThat(failedMoves(stage)).isZero();
        assertThat(atOnce).as("writes that failed").isZero();
    }

    /** Loading other ranges takes so much of the processors, for a while, that searches of one that is loaded fall behind. */
    @Test
    void searchesThatFallBehindWhileRangesAreLoadedAreAnswered() {
        assertThat(failedSearches(1, 15_000)).isZero();
    }

    /** An import returns only after this, but other callers may search meanwhile. Few seeds make a server refuse them. */
    @Test
    void searchesAreAnsweredThoughLoadingTakesNearlyAllOfTheProcessors() {
        long failed = LongStream.rangeClosed(1, 120)
                .map(seed -> failedSearches(seed, 100_000))
                .filter(count -> count > 0)
                .findFirst()
                .orElse(0);
        assertThat(failed).as("failed searches").isZero();
    }

    /** A read of the disk would take longer than all these searches together. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void onceAnImportHasEndedNothingIsLeftToLoad(long seed) {
        Stage stage = laidOut(seed);
        List<Replica> laidOut = ground(stage);
        for (int batch = 0; batch < BATCHES; batch++) {
            insert(stage, batch);
        }
        stage.cluster.await("the rows", 10, () -> stage.client.running() == 0);
        stage.cluster.machines.forEach(machine -> machine.drive.readNanos = 1500 * MILLIS);
        assertThat(endImport(stage)).isPositive();
        for (int polls = 0; endImport(stage) > 0; polls++) {
            assertThat(polls).isLessThan(300);
            stage.world.runFor(100 * MILLIS);
        }
        assertThat(ground(stage))
                .filteredOn(laidOut::contains)
                .isNotEmpty()
                .allMatch(replica -> replica.state().resident());

        List<CompletableFuture<Answer>> searches = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            Point place = stage.town.place();
            searches.add(stage.client.client.search(Search.circle(place.lat(), place.lon(), 300)));
            stage.world.runFor(MILLIS);
        }
        stage.world.runFor(100 * MILLIS);
        assertThat(searches).allMatch(search -> search.isDone() && !search.isCompletedExceptionally());
    }

    /** That is a twenty-fourth of the cluster's time. */
    @Test
    void aServerOfTwelveThatLosesHalfOfItsTimeSlowsAnImportLittle() {
        double slowdown = (double) importNanos(2) / importNanos(1);
        KnownIssue.shows("slowdown", () -> assertThat(slowdown).as("slowdown").isLessThan(1.25));
    }

    /** One batch at a time, as in a lane of the loader. The last server's work takes so many times as long. */
    private static long importNanos(int slowness) {
        Stage stage = laidOut(1, 12, Map.of("range.max-items", "100"));
        stage.cluster.machines.forEach(machine -> machine.computer.processor.setPrices(50 * MICROS, 2000));
        var _ = stage.cluster.machines.getLast().computer.processor.starve(slowness);
        long began = stage.world.now();
        for (List<Integer> batch :
                Lists.partition(IntStream.range(0, BATCHES * BATCH).boxed().toList(), 300)) {
            CompletableFuture<List<Outcome>> outcomes = stage.client.client.load(batch.stream()
                    .map(number -> {
                        Point place = stage.town.place();
                        return Write.put("bikes", "b" + number, place.lat(), place.lon(), new byte[100]);
                    })
                    .toList());
            stage.runExactlyUntil("a batch", 30, outcomes::isDone);
            assertThat(outcomes.join()).allMatch(Outcome::saved);
        }
        return stage.world.now() - began;
    }

    private static int endImport(Stage stage) {
        CompletableFuture<Integer> left = stage.client.client.endImport();
        stage.cluster.await("the servers' answers", 10, left::isDone);
        return left.join();
    }

    private static long failedSearches(long seed, long byteNanos) {
        Stage stage = laidOut(seed);
        for (int batch = 0; batch < BATCHES; batch++) {
            insert(stage, batch);
        }
        stage.cluster.machines.forEach(machine -> machine.drive.readNanos = 3500 * MILLIS);
        Point place = stage.town.place();
        Search search = Search.circle(place.lat(), place.lon(), 1);
        List<CompletableFuture<Answer>> searches = new ArrayList<>();
        var _ = stage.client.client.search(search);
        stage.world.runFor(9 * SECONDS);
        long loaded = loads(stage);

        stage.cluster.machines.forEach(machine -> machine.computer.processor.setPrices(0, byteNanos));
        for (int i = 0; i < 4000; i++) {
            searches.add(stage.client.client.search(search));
            stage.world.runFor(MILLIS / 2);
        }
        stage.cluster.machines.forEach(machine -> machine.computer.processor.setPrices(0, 0));
        stage.world.runFor(10 * SECONDS);

        assertThat(loads(stage)).isGreaterThan(loaded);
        assertThat(searches).allMatch(CompletableFuture::isDone);
        return searches.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .count();
    }

    private static long failedMoves(Stage stage) {
        int moves = 3000;
        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < moves; i++) {
            stage.client.write(
                    List.of(Edit.put(Stage.bike(i % (BATCHES * BATCH)), stage.town.place())), outcomes::addAll);
            stage.world.runFor(2 * MILLIS);
        }
        stage.cluster.await("all writes", 30, () -> outcomes.size() == moves);
        return outcomes.stream().filter(outcome -> !outcome.saved()).count();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void faultsMovesAndQueriesMeanwhileChangeNoResult(long seed) {
        importThroughFaults(seed, ImportScenarioTest::insert);
    }

    /** As from the last release's importer, or of rows with a time to live. */
    @ParameterizedTest
    @MethodSource("seeds")
    void norDoTheyInAnImportOfOrdinaryWrites(long seed) {
        importThroughFaults(seed, (stage, batch) -> stage.client.write(edits(stage, batch), outcomes -> {}));
    }

    /** The moves need pages, and room for one range's comes out of the others, whose entries are applied beside its own. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void anImportThatRepeatsIdsIsAppliedOnSeveralThreadsInTooLittleMemory(long seed) {
        Stage stage = laidOut(seed, 3, Map.of("range.max-items", "200", "memory.mb", "2", "threads", "8"));
        for (int batch = 0; batch < BATCHES; batch++) {
            int first = batch * BATCH;
            stage.client.load(
                    IntStream.range(first, first + BATCH)
                            .map(number ->
                                    number % 3 == 2 ? stage.world.random().nextInt(number) : number)
                            .mapToObj(
                                    number -> new Edit(Stage.bike(number), stage.town.place(), 30_000, Condition.NONE))
                            .toList(),
                    outcomes -> {});
            stage.world.runFor(20 * MILLIS);
        }
        assertThat(stage.finish()).containsKeys("ranges_filled_on_disk", "pages_evicted");
    }

    private static void importThroughFaults(long seed, ObjIntConsumer<Stage> sendBatch) {
        Stage stage = laidOut(seed);
        Meddler meddler = new Meddler(
                stage.cluster,
                List.of(Meddler.Kind.values()),
                () -> Stage.key(Stage.bike(0), stage.town.place()),
                SECONDS);
        Nemesis nemesis = new Nemesis(stage.cluster, meddler, List.of(stage.town), 3 * SECONDS);
        meddler.start();
        for (int batch = 0; batch < BATCHES; batch++) {
            sendBatch.accept(stage, batch);
            stage.world.runFor(stage.world.between(MILLIS, 300 * MILLIS));
            if (stage.world.chance(0.15)) {
                nemesis.inject(stage.world.pick(FAULTS));
            }
            if (stage.world.chance(0.25)) {
                Edit edit = new Edit(
                        Stage.bike(batch * BATCH),
                        stage.world.chance(0.5) ? stage.town.place() : null,
                        0,
                        Condition.NONE);
                stage.client.write(List.of(edit), outcomes -> {});
            }
            if (stage.world.chance(0.1)) {
                stage.client.read(Question.search(new Area.Circle(stage.town.place(), 300)), Pace.EAGER, result -> {});
            }
        }
        meddler.stop();
        nemesis.repairAll();
        assertThat(stage.finish()).containsKey("ranges_filled_on_disk");
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("import.seeds", 40));
    }

    private static Stage laidOut(long seed) {
        return laidOut(seed, 6, Map.of("range.max-items", "200"));
    }

    private static Stage laidOut(long seed, int servers, Map<String, String> settings) {
        Stage stage = new Stage(seed, servers, settings);
        List<Write> sample = Stream.generate(stage.town::place)
                .limit(2000)
                .map(place -> Write.put("bikes", "b", place.lat(), place.lon(), new byte[0]))
                .toList();
        CompletableFuture<Boolean> taken = stage.client.client.layOut(sample, BATCHES * BATCH + 20, 0);
        stage.cluster.await("the layout to be taken", 10, taken::isDone);
        stage.world.runFor(15 * SECONDS);
        return stage;
    }

    private static void insert(Stage stage, int batch) {
        stage.client.load(edits(stage, batch), outcomes -> {});
    }

    private static List<Edit> edits(Stage stage, int batch) {
        return IntStream.range(batch * BATCH, (batch + 1) * BATCH)
                .mapToObj(number -> Edit.put(Stage.bike(number), stage.town.place()))
                .toList();
    }

    private static List<Replica> ground(Stage stage) {
        return stage.cluster.running().stream()
                .flatMap(machine -> machine.node().groundReplicas().stream())
                .toList();
    }

    /** But for those of replicas that the planner moves. */
    private static long loads(Stage stage) {
        return count(stage, "ranges_loaded") - count(stage, "snapshots_installed");
    }

    private static long count(Stage stage, String event) {
        return stage.cluster.running().stream()
                .mapToLong(machine -> machine.node().counters().getOrDefault(event, 0L))
                .sum();
    }
}
