package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Point;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Under load, the leaders of a large cluster sync before they send, but only while that costs a write little. */
class ThinLoadScenarioTest {
    private static final int WRITES = 1000;

    private final Stage stage = new Stage(1, 9, Map.of());
    private final Point place = stage.town.place();
    private final AtomicInteger appends = new AtomicInteger();
    private final AtomicInteger syncedAppends = new AtomicInteger();

    @BeforeEach
    void settle() {
        stage.world.runFor(15 * SECONDS);
        stage.cluster.network.tap((_, _, message) -> message.getPeer().getRaftList().stream()
                .filter(part -> part.getEntriesCount() > 0)
                .forEach(append -> {
                    appends.incrementAndGet();
                    syncedAppends.addAndGet(append.getSynced() > append.getIndex() ? 1 : 0);
                }));
    }

    @Test
    void writesThatOverlapTakeTheLeadersSyncAlong() {
        medianWriteNanos(MILLIS / 5);

        assertThat(syncedAppends.get()).isGreaterThan(appends.get() * 9 / 10);
        stage.finish();
    }

    @Test
    void loneWritesLeaveAtOnce() {
        medianWriteNanos(20 * MILLIS);

        assertThat(syncedAppends.get()).isLessThan(appends.get() / 10);
    }

    @Test
    void writesThatOverlapLeaveAtOnceIfASyncTakesManyRoundTrips() {
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 3 * MILLIS);
        medianWriteNanos(MILLIS);

        assertThat(syncedAppends.get()).isLessThan(appends.get() / 5);
    }

    @Test
    void aGroundFollowerAcknowledgesWithItsReportThoughTheOfferComesLate() {
        long ground = stage.cluster.rangeOf(Stage.key(bike(0), place)).getId();
        stage.leader(Stage.key(bike(0), place)).drive.syncNanos = 3 * MILLIS;
        AtomicInteger bareAcknowledgements = new AtomicInteger();
        stage.cluster.network.tap((_, _, message) -> {
            boolean acknowledges = message.getPeer().getRaftList().stream()
                    .anyMatch(part -> part.getRange() == ground && part.getType() == RaftMessage.Type.APPEND_REPLY);
            bareAcknowledgements.addAndGet(acknowledges && message.getPeer().getReportsCount() == 0 ? 1 : 0);
        });
        medianWriteNanos(20 * MILLIS);

        assertThat(bareAcknowledgements.get()).isLessThan(WRITES / 2);
    }

    @Test
    void writesDoNotWaitForALeadersDiskThatStalls() {
        medianWriteNanos(MILLIS);
        stage.leader(Stage.key(bike(0), place)).drive.syncNanos = 1500 * MILLIS;

        assertThat(medianWriteNanos(MILLIS)).isLessThan(15 * MILLIS);
    }

    private long medianWriteNanos(long apartNanos) {
        List<Long> times = new ArrayList<>();
        for (int number = 0; number < WRITES; number++) {
            long began = stage.world.now();
            stage.client.write(List.of(Edit.put(bike(number), place)), outcomes -> {
                assertThat(outcomes.getFirst().error()).isNull();
                times.add(stage.world.now() - began);
            });
            stage.world.runFor(apartNanos);
        }
        stage.cluster.await("the writes", 60, () -> times.size() == WRITES);
        return times.stream().sorted().toList().get(WRITES / 2);
    }
}
