package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Clause;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.check.Read.Terms;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Result;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** An answer that fits one reply, from many small ranges, with the shortest retention. */
class ColdRangesScenarioTest {
    private static final int ITEMS = 300;

    private final Stage stage =
            new Stage(1, 3, Map.of("memory.mb", "4", "range.max-items", "7", "notes.retention-ms", "1000"));

    @Test
    void aSearchOfManyColdRangesEndsWithinTheRetention() {
        populate();
        Question search = Question.search(stage.town.whole());
        findsAll(search);

        // No memory is left for rows.
        stage.cluster.machines.forEach(machine -> machine.drive.indexBytes = 8_000_000);
        stage.world.runFor(10 * SECONDS);

        findsAll(Question.export(List.of()));
        findsAll(search);
    }

    private void findsAll(Question question) {
        Result result = stage.cluster.addClient(UnaryOperator.identity()).readNow(question);
        assertThat(result.error()).isNull();
        assertThat(result.hits()).hasSize(ITEMS);
    }

    @Test
    void soDoesANearestSearch() {
        populate();
        stage.cluster.machines.forEach(machine -> machine.drive.indexBytes = 8_000_000);
        stage.world.runFor(10 * SECONDS);

        findsNoneNearest();
        findsAll(new Question(Kind.SEARCH, stage.town.whole(), List.of(), null, ITEMS, true, true));
    }

    /** Each wider circle meets only a few more ranges, and the retention has time for nine reads in a row. */
    @Test
    void soDoesOneAlongARoad() {
        Point centre = stage.town.whole().centre();
        populate(i -> new Point(centre.lat(), centre.lon() + i * 0.013 / ITEMS));
        for (Machine machine : stage.cluster.machines) {
            machine.drive.readNanos = 90 * MILLIS;
            machine.drive.indexBytes = 8_000_000;
        }
        stage.world.runFor(10 * SECONDS);

        findsNoneNearest();
    }

    private void findsNoneNearest() {
        Terms unmet = new Terms(List.of(new Clause("s", "=", "red")), null, null);
        Result result = stage.client.readNow(
                new Question(Kind.SEARCH, stage.town.whole(), List.of(), null, 3, true, true, unmet));

        assertThat(result.error()).isNull();
        assertThat(result.hits()).isEmpty();
    }

    private void populate() {
        populate(_ -> stage.town.place());
    }

    private void populate(IntFunction<Point> places) {
        for (int i = 0; i < ITEMS; i++) {
            stage.save(new Edit(Stage.bike(i), places.apply(i), 2000, Condition.NONE));
        }
        stage.rest();
        stage.cluster.machines.forEach(machine -> machine.drive.readNanos = 20 * MILLIS);
    }
}
