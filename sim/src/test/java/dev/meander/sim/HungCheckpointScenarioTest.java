package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk syncs its log, and writes no checkpoint. */
class HungCheckpointScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderHandsOverBeforeItsChangedRowsFillTheirRoom(long seed) {
        assertThat(refusals(seed, 20 * MILLIS)).isEmpty();
    }

    @Test
    void aLoadThatFillsTheRoomBeforeTheHandoverFailsNoWrite() {
        List<String> refusals = refusals(1, 4 * MILLIS);
        assertThat(refusals).allMatch(message -> message.matches(".* \\([a-z_]+\\)"), "ends with its counter's name");
        KnownIssue.shows(
                "failed writes", () -> assertThat(refusals).as("failed writes").isEmpty());
    }

    private static List<String> refusals(long seed, long gapNanos) {
        Stage stage = new Stage(seed, 3, new Settings(Map.of(), new Heap(200 << 20)));
        stage.put(bike(0), PLACE);
        stage.leader(key(bike(0), PLACE)).drive.checkpointsHang = true;

        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            stage.client.write(
                    List.of(new Edit(bike(i % 200), PLACE, 100_000, Change.Condition.NONE)), outcomes::addAll);
            stage.world.runFor(gapNanos);
        }
        stage.cluster.await("every outcome", 15, () -> outcomes.size() == 600);
        return outcomes.stream()
                .filter(outcome -> !outcome.saved())
                .map(outcome -> outcome.error().getMessage())
                .toList();
    }

    @Test
    void aLeaderWithRoomToSpareSitsOutASlowCheckpoint() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), PLACE);
        Machine leader = stage.leader(key(bike(0), PLACE));
        leader.drive.checkpointsHang = true;
        stage.put(bike(0), PLACE);
        stage.world.runFor(6 * SECONDS);
        assertThat(stage.leader(key(bike(0), PLACE))).isSameAs(leader);
    }
}
