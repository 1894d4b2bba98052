package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An export reads checkpoints, which lag behind the log. */
class ExportScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of("checkpoint.ms", "60000"));

    @Test
    void itHasWhatWasWrittenSinceTheLastCheckpoint() {
        stage.populate(50);
        stage.world.runFor(2000 * MILLIS);

        assertThat(stage.client.readNow(Question.export(List.of())).hits()).hasSize(50);
    }

    /** A table's header needs this. Cold ground can take longer to read than a search may run. */
    @Test
    void theLookForFieldsMayOutlastTheNotes() {
        Stage cold = new Stage(1, 3, Map.of("memory.mb", "1", "notes.retention-ms", "1000"));
        for (int i = 0; i < 400; i++) {
            cold.client.writeNow(new Edit(bike(i), cold.town.place(), 20_000, Condition.NONE));
        }
        cold.rest();
        cold.cluster.machines.forEach(machine -> machine.drive.readNanos = 30 * MILLIS);
        assertThat(anyHasFields(cold)).isFalse();

        Details expiring = new Details(null, Map.of(), 1_000_000, List.of());
        cold.client.writeNow(new Edit(bike(7), cold.town.place(), 0, Condition.NONE, expiring));
        assertThat(anyHasFields(cold)).isTrue();
    }

    private static boolean anyHasFields(Stage stage) {
        CompletableFuture<Boolean> any = stage.client.client.anyHasFields(List.of());
        stage.cluster.await("an answer", 120, any::isDone);
        return any.join();
    }

    @Test
    void itGetsOnBesideWritesThoughEveryCheckpointTakesSeconds() {
        Stage slow = new Stage(1, 3, Map.of());
        slow.populate(50);
        slow.cluster.machines.forEach(machine -> machine.drive.checkpointNanos = 4000 * MILLIS);
        for (int i = 0; i < 600; i++) {
            Edit edit = Edit.put(bike(i % 50), slow.town.place());
            slow.world.after(i * 100L * MILLIS, () -> slow.client.write(List.of(edit), _ -> {}));
        }
        slow.world.runFor(5000 * MILLIS);

        for (int i = 0; i < 3; i++) {
            SimClient.Result export = slow.client.readNow(Question.export(List.of()));
            assertThat(export.error()).isNull();
            assertThat(export.hits()).hasSize(50);
        }
    }

    @Test
    void itPassesOverAServerThatCannotCheckpoint() {
        stage.populate(50);
        for (Machine stuck : stage.cluster.machines) {
            stage.put(bike(0), stage.town.place());
            stuck.drive.full++;
            SimClient.Result export = stage.client.readNow(Question.export(List.of()));
            assertThat(export.error()).isNull();
            assertThat(export.hits()).hasSize(50);
            stuck.drive.full--;
            stage.rest();
        }
    }
}
