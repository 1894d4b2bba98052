package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Read;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Result;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ColdLayerScenarioTest {
    private static final int ITEMS = 600;

    private final Stage stage = new Stage(1, 3, Map.of("memory.mb", "8"));

    @Test
    void namingTheOnlyLayerDoesNotSlowASearchOfLargeColdItems() {
        for (int i = 0; i < ITEMS; i++) {
            Edit edit = new Edit(Stage.bike(i), stage.town.place(), 8000, Condition.NONE);
            assertThat(stage.client.writeNow(edit).error()).isNull();
        }
        stage.rest();
        stage.cluster.machines.forEach(machine -> machine.drive.indexBytes = 8_000_000);
        stage.world.runFor(10 * SECONDS);

        long ofAll = requestsFor(List.of());

        assertThat(requestsFor(List.of(Stage.bike(0).layer()))).isLessThan(2 * ofAll);
    }

    private long requestsFor(List<String> layers) {
        long before = stage.cluster.total("queries");
        Result result = stage.cluster
                .addClient(UnaryOperator.identity())
                .readNow(new Question(Read.Kind.SEARCH, stage.town.whole(), layers, null, 0, false, true));
        assertThat(result.error()).isNull();
        assertThat(result.hits()).hasSize(ITEMS);
        return stage.cluster.total("queries") - before;
    }
}
