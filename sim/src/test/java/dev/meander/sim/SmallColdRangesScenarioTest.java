package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each range is a single page, and no two fit in memory, so the reads of searches wait for each other. */
class SmallColdRangesScenarioTest {
    private static final int RANGES = 36;

    @Test
    void aPageThatIsItsWholeRangeStaysForTheSearchThatWaitedForIt() {
        Stage stage = new Stage(1, 3, Map.of("memory.mb", "1", "reads.followers", "0", "merge.after-ms", "3600000"));
        List<Point> places =
                Stream.generate(stage.town::place).distinct().limit(RANGES).toList();
        for (int i = 0; i < RANGES; i++) {
            stage.split(Stage.key(bike(i), places.get(i)));
            assertThat(stage.client
                            .writeNow(new Edit(bike(i), places.get(i), 65_000, Condition.NONE))
                            .saved())
                    .isTrue();
        }
        for (Machine machine : stage.cluster.machines) {
            machine.drive.indexBytes = 1_000_000;
            machine.drive.blockRows = 8;
        }
        stage.rest();
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(5 * SECONDS);

        long readsBefore = blockReads(stage);
        List<Result> results = new ArrayList<>();
        for (Point place : places) {
            stage.client.read(Question.search(new Area.Circle(place, 1)), Pace.EAGER, results::add);
        }
        stage.cluster.await("the searches", 30, () -> results.size() == RANGES);

        assertThat(results).extracting(Result::error).containsOnlyNulls();
        assertThat(blockReads(stage) - readsBefore)
                .as("reads from the disk, of which a search needs a few")
                .isLessThanOrEqualTo(5 * RANGES);
        stage.finish();
    }

    private static long blockReads(Stage stage) {
        return stage.cluster.machines.stream()
                .mapToLong(machine -> machine.node().counters().getOrDefault("block_reads", 0L))
                .sum();
    }
}
