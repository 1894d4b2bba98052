package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Feed;
import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CopiedHistoryScenarioTest {
    private static final int PARTS = 12;
    private static final int ROUNDS = 4;
    private static final int RECORD_BYTES = 64;

    @Test
    void movesDoNotMultiplyTheRecordOfADrop() {
        Stage stage = new Stage(1, 15, Map.of("merge.after-ms", "3600000"));
        var _ = stage.await(stage.client.client.changes(Feed.of("bikes")));
        stage.put(bike(0), new Point(48.85, 2.35));
        assertThat(stage.await(stage.client.client.dropLayer("bikes"))).isNotNull();
        List<Key> parts = LongStream.rangeClosed(1, PARTS)
                .mapToObj(part -> new Key(part << 58, 0))
                .toList();
        parts.forEach(stage::split);
        long before = historyBytes(stage);

        for (int round = 0; round < ROUNDS; round++) {
            for (Key part : parts) {
                stage.place(part, stage.cluster.machines.subList(3 * round + 3, 3 * round + 6));
                stage.world.runFor(SECONDS);
            }
        }

        // Three replicas go in each move, and the planner may undo it. Each may copy the drop, and the start of the
        // history.
        assertThat(historyBytes(stage) - before).isBetween(1L, ROUNDS * PARTS * 3L * 2 * 2 * RECORD_BYTES);
    }

    private static long historyBytes(Stage stage) {
        return stage.cluster.machines.stream()
                .mapToLong(machine -> machine.node().historyUse().bytes())
                .sum();
    }
}
