package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.meander.client.Feed;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.sim.cluster.Machine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A drop changes next to no rows, and leaves a record for each item of a layer that a feed follows. */
class UnsavedHistoryScenarioTest {
    private static final Heap HEAP = new Heap(32 << 20);
    private static final int ITEMS = 20_000;

    @Test
    void aDropHoldsNoMoreRecordsInMemoryThanThereIsRoomForChanges() {
        Stage stage = new Stage(1, 3, new Settings(Map.of("range.max-items", "1000"), HEAP));
        List<Write> puts = IntStream.range(0, ITEMS)
                .mapToObj(number -> Write.put("bikes", "%0200d".formatted(number), 48 + number * 1e-5, 2, new byte[0]))
                .toList();
        for (List<Write> batch : Lists.partition(puts, 200)) {
            assertThat(stage.await(stage.client.client.batch(batch))).allMatch(Outcome::saved);
        }
        stage.rest();
        var _ = stage.await(stage.client.client.changes(Feed.of("bikes")));
        Machine slow = stage.cluster.machines.getLast();
        slow.drive.checkpointNanos = 20 * SECONDS;

        assertThat(stage.await(stage.client.client.dropLayer("bikes"))).isNotNull();
        stage.world.runFor(2 * SECONDS);
        long all = stage.cluster.machines.getFirst().node().historyUse().bytes();
        assertThat(all).isGreaterThan(2 * HEAP.changedRows());
        long ofOneRange = all / ITEMS * 1000;
        assertThat(slow.node().historyUse().bytes()).isLessThan(HEAP.changedRows() + ofOneRange);

        slow.drive.checkpointNanos = 0;
        stage.cluster.await(
                "the other records", 60, () -> slow.node().historyUse().bytes() >= all);
    }
}
