package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * One client makes 2,000 gets a second of idle servers. A fixed delay, which the homes' replies report as a wait at the gate, stands for
 * the pass of the loop that another client's bulk writes fill. Sending less does not shorten it.
 */
class NeighbourLoadScenarioTest {
    private static final int BIKES = 200;
    private static final int PASS_MILLIS = 40;

    @Test
    void getsThatAreAsSlowForTheNetworkAllSucceed() {
        assertThat(errorsOfGets(0)).isEmpty();
    }

    @Test
    void getsThatWaitBehindAnothersWritesAllSucceed() {
        Set<String> errors = errorsOfGets(PASS_MILLIS);
        KnownIssue.shows(
                "more reads than they can answer", () -> assertThat(errors).isEmpty());
    }

    private static Set<String> errorsOfGets(int queuedMillis) {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(BIKES);
        stage.cluster.network.lag(stage.client.computer, PASS_MILLIS / 2 * MILLIS);
        stage.cluster.network.setCensor(message -> message.hasLocateReply()
                ? message.toBuilder().setQueuedMs(queuedMillis).build()
                : message);
        Set<String> errors = new TreeSet<>();
        List<CompletableFuture<?>> gets = new ArrayList<>();
        for (int i = 0; i < 20_000; i++) {
            gets.add(stage.client
                    .client
                    .get("bikes", bike(i % BIKES).id())
                    .handle((_, thrown) -> thrown != null && errors.add(thrown.getMessage())));
            stage.world.runFor(MILLIS / 2);
        }
        stage.await(CompletableFuture.allOf(gets.toArray(CompletableFuture[]::new)));
        return errors;
    }
}
