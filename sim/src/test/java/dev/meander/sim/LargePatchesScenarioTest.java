package dev.meander.sim;

import static dev.meander.sim.DropScenarios.withoutPlanner;
import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One small batch patches more megabytes of items than the disks can save within its timeout. */
class LargePatchesScenarioTest {
    private static final int ITEMS = 300;

    @Test
    void patchesOfSmallItemsAreSaved() {
        assertThat(errorsOfPatches(100)).containsOnly("null");
    }

    @Test
    void patchesOfLargeItemsAreSavedOrRefused() {
        List<String> errors = errorsOfPatches(300_000);
        KnownIssue.shows(
                "may or may not happen", () -> assertThat(errors).noneMatch(error -> error.contains("may or may not")));
    }

    private static List<String> errorsOfPatches(int valueBytes) {
        Stage stage = new Stage(1, 3, new Settings(Map.of("range.max-items", "7"), new Heap(64 << 20)));
        for (int i = 0; i < ITEMS; i++) {
            assertThat(stage.client
                            .writeNow(new Edit(bike(i), stage.town.place(), valueBytes, Condition.NONE))
                            .saved())
                    .isTrue();
        }
        stage.rest();
        stage.world.runFor(30 * SECONDS);
        withoutPlanner(stage);
        stage.cluster.machines.forEach(machine -> machine.drive.checkpointNanos = SECONDS);
        Details field = new Details(new Details.Patch(true, false), Map.of("s", Optional.of("red")), 0, List.of());
        List<String> errors = new ArrayList<>();

        stage.client.write(
                IntStream.range(0, ITEMS)
                        .mapToObj(i -> new Edit(bike(i), stage.town.place(), 0, Condition.NONE, field))
                        .toList(),
                outcomes -> outcomes.forEach(outcome -> errors.add(String.valueOf(outcome.error()))));
        stage.cluster.await("the batch", 60, () -> errors.size() == ITEMS);

        return errors;
    }
}
