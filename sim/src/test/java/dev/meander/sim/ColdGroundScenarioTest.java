package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Answer;
import dev.meander.client.Hit;
import dev.meander.client.Search;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eight times as much data as {@code memory.mb}, in ranges of some 100 items. The client's checker judges every answer. */
class ColdGroundScenarioTest {
    private static final int ITEMS = 4000;
    private static final int VALUE_BYTES = 4000;

    private final Stage stage = new Stage(1, 3, Map.of("memory.mb", "2", "notes.retention-ms", "2000"));
    private final SimClient reader = stage.cluster.addClient(UnaryOperator.identity());

    @BeforeEach
    void fill() {
        for (int i = 0; i < ITEMS; i++) {
            put(i);
        }
        stage.rest();
    }

    @Test
    void searchesWritesAndSplitsReadBlocksAndLoadNoRange() {
        long loaded = count("ranges_loaded");
        long reads = count("block_reads");
        for (int i = 0; i < 200; i++) {
            Area.Circle around = new Area.Circle(stage.town.place(), 100_000);
            Result result = reader.readNow(new Question(Kind.SEARCH, around, List.of(), null, 3, true, true));
            assertThat(result.hits()).hasSize(3);
        }
        assertThat(count("block_reads") - reads).isBetween(100L, 600L);

        long splits = count("splits_by_size");
        for (int i = 0; i < 1000; i++) {
            put(i % 2 == 0 ? i : ITEMS + i);
        }
        stage.world.runFor(5 * SECONDS);
        assertThat(count("splits_by_size")).isGreaterThan(splits);
        assertThat(count("ranges_loaded")).isEqualTo(loaded);
        stage.finish();
    }

    @Test
    void aSearchOfARareLayerReadsOnlyTheBlocksThatHaveIt() {
        for (int i = 0; i < 3; i++) {
            stage.put(new Name("rare", "r" + i), stage.town.place());
        }
        for (int i = 0; i < 600; i++) {
            put(i);
        }
        // Once for each range's notes to be read.
        Question all = new Question(Kind.SEARCH, stage.town.whole(), List.of("none"), null, 0, false, true);
        assertThat(reader.readNow(all).hits()).isEmpty();
        stage.world.runFor(2 * SECONDS);
        long evicted = count("pages_evicted");
        long reads = count("block_reads");
        Area.Circle far = new Area.Circle(stage.town.whole().centre(), 3_000_000);
        assertThat(reader.readNow(new Question(Kind.SEARCH, far, List.of("rare"), null, 5, true, true))
                        .hits())
                .hasSize(3);
        // Reading all the ground takes hundreds of each.
        assertThat(count("block_reads") - reads).isLessThan(100);
        assertThat(count("pages_evicted") - evicted).isLessThan(100);
    }

    @Test
    void aDeepPageDoesNotReadWhatWasOnEarlierOnes() {
        Point centre = stage.town.whole().centre();
        Search around = Search.circle(centre.lat(), centre.lon(), 100_000).withoutValues();
        int before = ITEMS * 9 / 10;
        List<Hit> all = search(around.sorted()).hits();
        // A limit cuts a pile by key, not in the order of a sorted answer.
        List<Hit> longer = search(around.nearest(before + 10)).hits();
        Answer earlier = search(around.nearest(before));
        String cursor = earlier.next().orElseThrow();
        long reads = count("block_reads");

        List<Hit> page = search(around.nearest(10).after(cursor)).hits();

        assertThat(page)
                .extracting(Hit::distanceMeters)
                .isEqualTo(all.subList(before, before + 10).stream()
                        .map(Hit::distanceMeters)
                        .toList());
        List<String> expected = ids(all);
        expected.retainAll(ids(longer));
        expected.removeAll(ids(earlier.hits()));
        assertThat(ids(page)).isEqualTo(expected);
        // Reading all that is nearer takes some 700.
        assertThat(count("block_reads") - reads).isLessThan(250);
    }

    @Test
    void anAnswerThatTheDiskCutsIntoPartsHasTheTimeoutForEach() {
        Duration timeout = Duration.ofMillis(30);
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(timeout));
        stage.world.runFor(SECONDS);
        stage.cluster.machines.forEach(machine -> machine.drive.readNanos = 10 * MILLIS);
        long began = stage.world.now();

        Area.Circle middle = new Area.Circle(stage.town.whole().centre(), 500);
        Result result = hasty.readNow(new Question(Kind.SEARCH, middle, List.of(), null, 0, false, false));

        assertThat(result.error()).isNull();
        assertThat(result.hits()).isNotEmpty();
        assertThat(stage.world.now() - began).isGreaterThan(timeout.toNanos());
        var _ = stage.cluster.history.check();
    }

    private static List<String> ids(List<Hit> hits) {
        return hits.stream().map(hit -> hit.item().id()).collect(toCollection(ArrayList::new));
    }

    private Answer search(Search search) {
        CompletableFuture<Answer> answer =
                CompletableFuture.completedFuture(search).thenComposeAsync(reader.client::search, reader.loop);
        stage.cluster.await("the answer", 30, answer::isDone);
        return answer.join();
    }

    private void put(int number) {
        Edit edit = new Edit(Stage.bike(number), stage.town.place(), VALUE_BYTES, Condition.NONE);
        assertThat(stage.client.writeNow(edit).error()).isNull();
    }

    private long count(String event) {
        return stage.cluster.running().stream()
                .map(Machine::node)
                .mapToLong(node -> node.counters().getOrDefault(event, 0L))
                .sum();
    }
}
