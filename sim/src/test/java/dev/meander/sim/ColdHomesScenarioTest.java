package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Span;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ids so long that the homes alone are several times the memory that is left for rows. The checker judges every answer. */
class ColdHomesScenarioTest {
    private static final int ITEMS = 2000;

    private final Stage stage =
            new Stage(1, 3, Map.of("memory.mb", "1", "notes.retention-ms", "2000", "range.max-items", "200"));
    private final SimClient client = stage.cluster.addClient(UnaryOperator.identity());

    @BeforeEach
    void fill() {
        stage.cluster.machines.forEach(machine -> machine.drive.indexBytes = 700_000);
        write(0, ITEMS, number -> put(number, 0));
        stage.rest();
        restart();
    }

    @Test
    void aHomeThatIsNotLoadedStillReadsItsRequestKeys() {
        List<Write> writes = IntStream.range(0, 50)
                .mapToObj(number -> Write.delete("bikes", "absent" + number).key("k"))
                .toList();
        var first = client.client.batch(writes);
        stage.cluster.await("the writes", 30, first::isDone);
        stage.world.runFor(5 * SECONDS);
        restart();

        var repeats = client.client.batch(writes);
        stage.cluster.await("the repeats", 30, repeats::isDone);

        assertThat(repeats.join()).allMatch(Outcome::replayed);
    }

    @Test
    void writesGetsCountsAndExportsLoadNoRange() {
        long loaded = count("ranges_loaded");
        for (int number = 0; number < 200; number++) {
            assertThat(client.readNow(Question.get(name(number))).hits()).hasSize(1);
            assertThat(client.writeNow(put(ITEMS - 1 - number, 0)).existed()).isTrue();
        }
        assertThat(count("home_rows_read")).isGreaterThan(300);
        assertThat(layerCount()).isEqualTo(ITEMS);

        write(0, 100, number -> new Edit(name(number), null, 0, Condition.NONE));
        assertThat(layerCount()).isEqualTo(ITEMS - 100);
        CompletableFuture<SimClient.Result> export = new CompletableFuture<>();
        client.read(Question.export(List.of()), SimClient.Pace.EAGER, export::complete);
        write(100, 600, number -> put(number, 0));
        stage.cluster.await("the export", 60, export::isDone);
        assertThat(export.join().hits()).hasSize(ITEMS - 100);
        assertThat(count("ranges_loaded")).isEqualTo(loaded);
        stage.finish();
    }

    @Test
    void itemsExpireAndTheRowsOfDeletedOnesLeaveTheDisk() {
        write(0, ITEMS / 2, number -> put(number, 20));
        write(ITEMS / 2, ITEMS - 10, number -> new Edit(name(number), null, 0, Condition.NONE));
        restart();
        assertThat(layerCount()).isEqualTo(ITEMS / 2 + 10);

        stage.cluster.await("the items to expire", 40, () -> storedHomes().allMatch(rows -> rows == 10));
        assertThat(layerCount()).isEqualTo(10);
        assertThat(count("home_stretches_read")).isPositive();
    }

    private IntStream storedHomes() {
        return stage.cluster.machines.stream()
                .mapToInt(machine -> machine.drive.image.rows(Span.HOMES).size());
    }

    private long layerCount() {
        CompletableFuture<Long> count = client.client.count("bikes");
        stage.cluster.await("a count", 11, count::isDone);
        return count.join();
    }

    private void restart() {
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(5 * SECONDS);
    }

    private void write(int from, int to, IntFunction<Edit> edit) {
        for (int first = from; first < to; first += 100) {
            CompletableFuture<List<Outcome>> outcomes = new CompletableFuture<>();
            client.write(
                    IntStream.range(first, Math.min(to, first + 100))
                            .mapToObj(edit)
                            .toList(),
                    outcomes::complete);
            stage.cluster.await("a batch", 11, outcomes::isDone);
            assertThat(outcomes.join()).allMatch(Outcome::saved);
        }
    }

    private Edit put(int number, int ttlSeconds) {
        return new Edit(
                name(number),
                stage.town.place(),
                0,
                Condition.NONE,
                new Details(null, Map.of(), 1000L * ttlSeconds, List.of()));
    }

    private static Name name(int number) {
        return new Name("bikes", "b".repeat(480) + number);
    }

    private long count(String event) {
        return stage.cluster.running().stream()
                .mapToLong(machine -> machine.node().counters().getOrDefault(event, 0L))
                .sum();
    }
}
