package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four times as much data as {@code memory.mb}. The client's checker judges every answer. */
class MemoryScenarioTest {
    private static final long BUDGET_BYTES = 2 << 20;
    private static final int ITEMS = 800;
    private static final int VALUE_BYTES = 10_000;

    private final Stage stage = new Stage(1, 3, Map.of("memory.mb", "2", "range.max-bytes", "250000"));
    private final SimClient reader = stage.cluster.addClient(UnaryOperator.identity());
    private long mostBytes;

    @BeforeEach
    void fill() {
        for (int i = 0; i < ITEMS; i++) {
            Edit edit = new Edit(bike(i), stage.town.place(), VALUE_BYTES, Change.Condition.NONE);
            assertThat(stage.client.writeNow(edit).error()).isNull();
        }
        stage.rest();
        watchMemory();
    }

    @Test
    void aNearestSearchThatMustSeeEveryRangeGoesThroughThemInTurn() {
        Area.Circle far = new Area.Circle(stage.town.whole().centre(), 3_000_000);
        Result result = reader.readNow(new Question(Kind.SEARCH, far, List.of("empty"), null, 1, true, true));
        assertThat(result.error()).isNull();
        assertThat(result.hits()).isEmpty();
        assertWithinBudget();
    }

    @Test
    void anAnswerLargerThanMemoryIsWhole() {
        Result result = reader.readNow(Question.search(stage.town.whole()));
        assertThat(result.error()).isNull();
        assertThat(result.hits()).hasSize(ITEMS);
        assertWithinBudget();
    }

    @Test
    void searchesAllOverTheGroundLeaveRoomForWrites() {
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            Question small = Question.search(new Area.Circle(stage.town.place(), 30));
            stage.world.after(2L * i * MILLIS, () -> reader.read(small, Pace.EAGER, results::add));
        }
        stage.world.runFor(SECONDS);
        for (int i = 0; i < 5; i++) {
            stage.put(bike(i), stage.town.place());
        }
        stage.cluster.await("the searches", 30, () -> results.size() == 2000);
        assertThat(results).filteredOn(result -> result.error() == null).hasSizeGreaterThan(1000);
        assertWithinBudget();
    }

    private void assertWithinBudget() {
        // Rows are estimated before they are loaded, and counted exactly only afterwards.
        assertThat(mostBytes).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES * 11 / 10);
    }

    private void watchMemory() {
        for (Machine machine : stage.cluster.running()) {
            long bytes = machine.node().groundReplicas().stream()
                    .mapToLong(replica -> replica.state().memoryBytes())
                    .sum();
            mostBytes = Math.max(mostBytes, bytes);
        }
        stage.world.after(MILLIS, this::watchMemory);
    }
}
