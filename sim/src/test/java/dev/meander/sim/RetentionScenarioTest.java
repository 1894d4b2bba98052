package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.server.config.Settings;
import dev.meander.sim.cluster.Machine;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetentionScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of("notes.retention-ms", "3000"));

    @Test
    void aHigherSettingTakesEffectOnceNotesHaveBeenKeptForThatLong() {
        stage.populate(20);
        restartWith(30_000);
        stage.populate(20);
        stage.world.runFor(10 * SECONDS);
        assertThat(retentions()).containsOnly(3000);

        stage.world.runFor(60 * SECONDS);

        assertThat(retentions()).containsOnly(30_000);
        stage.finish();
    }

    /** A client with an old map would rely on notes that are gone. */
    @Test
    void aLowerSettingDoesNot() {
        restartWith(1000);
        stage.world.runFor(20 * SECONDS);
        assertThat(retentions()).containsOnly(3000);
        CompletableFuture<ClusterStatus> status = stage.client.client.status();
        stage.cluster.await("a status", 11, status::isDone);
        assertThat(status.join().getNoticesList())
                .extracting(ClusterStatus.Problem::getWhat)
                .contains("The servers have notes.retention-ms=1000, and some ranges have 3000.");
    }

    private void restartWith(int millis) {
        for (Machine machine : stage.cluster.machines) {
            machine.stop(false);
            machine.configure(new Settings(Map.of("notes.retention-ms", Integer.toString(millis))));
        }
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
    }

    private List<Integer> retentions() {
        return stage.cluster.ranges(Span.ALL).stream()
                .map(RangeDescriptor::getRetentionMs)
                .toList();
    }
}
