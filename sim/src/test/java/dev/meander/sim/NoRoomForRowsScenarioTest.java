package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ItemKey;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Clause;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.check.Read.Terms;
import dev.meander.sim.check.Watching;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.load.Watcher;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Fetched;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One read from the disk fills all the memory that the indexes leave, so reads go one at a time, with pauses. */
class NoRoomForRowsScenarioTest {
    private static final long ALL_MEMORY = 1 << 20;
    private static final Duration SHORT = Duration.ofMillis(200);
    private static final Terms UNMET = new Terms(List.of(new Clause("s", "=", "red")), null, null);
    private static final double STRIP_DEGREES = 0.0015;

    /** For each server, as many requests as one long answer may have there. */
    private static final int STRIPS = 3 * 4;

    @Test
    void theUsualTimeoutIsEnoughWhileReadsHaveNoRoom() {
        assertServed(searchStrips(1, ALL_MEMORY, Duration.ofSeconds(10)));
    }

    @Test
    void aShortTimeoutIsEnoughWhileReadsHaveRoom() {
        assertServed(searchStrips(1, 0, SHORT));
    }

    @Test
    void aShortTimeoutIsEnoughWhileReadsHaveNoRoom() {
        // It shows in three runs of four.
        List<Result> results = LongStream.rangeClosed(1, 5)
                .mapToObj(seed -> searchStrips(seed, ALL_MEMORY, SHORT))
                .flatMap(List::stream)
                .toList();
        KnownIssue.shows("none has served this call", () -> assertServed(results));
    }

    @Test
    void soItIsForNearestSearches() {
        Stage stage = crammed(ALL_MEMORY);
        SimClient reader = stage.cluster.addClient(options -> options.withTimeout(SHORT));
        stage.world.runFor(10 * SECONDS);
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            Area circle = new Area.Circle(stage.town.place(), 1000);
            Question nearest = new Question(Kind.SEARCH, circle, List.of(), null, 5, true, true, UNMET);
            reader.read(nearest, Pace.EAGER, results::add);
        }
        stage.cluster.await("the searches", 30, () -> results.size() == 3);

        assertServed(results);
    }

    /** The pieces that one request reads push each other out before it looks at them. */
    @Test
    void manyGetsMakeProgressThoughTheirPiecesDoNotFitTogether() {
        Stage stage = crammed(ALL_MEMORY);
        stage.world.runFor(10 * SECONDS);
        List<Fetched> refused = new ArrayList<>();
        var _ = stage.cluster.network.tap((_, _, message) -> message.getFetchReply().getResultsList().stream()
                .filter(Fetched::hasFailure)
                .forEach(refused::add));

        var found = stage.client.client.getAll(IntStream.range(0, 100)
                .mapToObj(i -> ItemKey.of(bike(i).layer(), bike(i).id()))
                .toList());
        stage.cluster.await("the gets", 120, found::isDone);

        assertThat(refused)
                .extracting(fetched -> fetched.getFailure().getMessage())
                .isEmpty();
        assertThat(found.join())
                .allMatch(result -> result.error() == null && result.value().isPresent());
    }

    @Test
    void aWatchBecomesReadyThoughItsSearchOutlastsTheNotes() {
        Stage stage = crammed(1, ALL_MEMORY, Map.of("notes.retention-ms", "2000"));
        Watching.Terms terms =
                new Watching.Terms(Question.search(stage.town.whole()).with(UNMET), List.of());
        // On the slow disks, the syncs that start the range's history would alone take about a call's time.
        assertThat(new Watcher(stage.world, stage.cluster.history, List.of(stage.client), terms).catchUp())
                .isNull();
        stage.cluster.machines.forEach(server -> server.drive.syncNanos = 400 * MILLIS);
        stage.world.runFor(10 * SECONDS);
        assertThat(stage.client.readNow(terms.search()).error()).hasMessageContaining("keeps its notes");

        assertThat(new Watcher(stage.world, stage.cluster.history, List.of(stage.client), terms).catchUp())
                .isNull();
    }

    @Test
    void aSearchThatFindsNothingReadsEachPieceOnce() {
        Stage stage = crammed(ALL_MEMORY);
        stage.world.runFor(10 * SECONDS);
        Question all = Question.search(stage.town.whole());
        long before = stage.cluster.total("block_reads");
        assertThat(stage.client.readNow(all).error()).isNull();
        long once = stage.cluster.total("block_reads") - before;
        assertThat(stage.client.readNow(all.with(UNMET)).error()).isNull();
        long reads = stage.cluster.total("block_reads") - before - once;

        assertThat(reads).isLessThan(once * 3 / 2);
    }

    private static void assertServed(List<Result> results) {
        assertThat(results).extracting(Result::error).containsOnlyNulls();
    }

    private static Stage crammed(long indexBytes) {
        return crammed(1, indexBytes, Map.of());
    }

    private static Stage crammed(long seed, long indexBytes, Map<String, String> more) {
        Map<String, String> settings = new HashMap<>(Map.of("memory.mb", "1", "reads.followers", "0"));
        settings.putAll(more);
        Stage stage = new Stage(seed, 3, settings);
        for (int i = 0; i < 100; i++) {
            Edit edit = new Edit(bike(i), stage.town.place(), 40_000, Condition.NONE);
            assertThat(stage.client.writeNow(edit).saved()).isTrue();
        }
        stage.rest();
        for (Machine server : stage.cluster.machines) {
            server.drive.indexBytes = indexBytes;
            server.drive.syncNanos = 7 * MILLIS;
        }
        return stage;
    }

    /** No item matches, so each request takes all its rounds. */
    private static List<Result> searchStrips(long seed, long indexBytes, Duration timeout) {
        Stage stage = crammed(seed, indexBytes, Map.of());
        SimClient reader = stage.cluster.addClient(options -> options.withTimeout(timeout));
        stage.world.runFor(10 * SECONDS);

        Point centre = stage.town.whole().centre();
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < STRIPS; i++) {
            double south = centre.lat() + (i - STRIPS / 2.0) * STRIP_DEGREES;
            Area strip = new Area.Box(south, centre.lon() - 1, south + STRIP_DEGREES, centre.lon() + 1);
            reader.read(Question.search(strip).with(UNMET), Pace.EAGER, results::add);
        }
        stage.cluster.await("the searches", 30, () -> results.size() == STRIPS);
        var _ = stage.cluster.history.check();
        return results;
    }
}
