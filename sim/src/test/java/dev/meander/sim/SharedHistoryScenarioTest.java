package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Feed;
import dev.meander.testkit.KnownIssue;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** All layers share {@code history.mb}. */
class SharedHistoryScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of("history.mb", "1"));

    @Test
    void aReaderOfABusyLayerDoesNotEndAQuietOnesCursor() {
        Feed lockers = Feed.of("lockers");
        Feed resumed = lockers.after(
                call(stage, client -> client.changes(lockers)).join().cursor());
        call(stage, client -> client.put("lockers", "l", 1, 2, new byte[0])).join();
        keepBikesBusy();
        assertThat(call(stage, client -> client.changes(resumed)).join().changes())
                .hasSize(1);

        call(stage, client -> client.changes(Feed.of("bikes"))).join();
        keepBikesBusy();
        KnownIssue.shows(
                "the cursor has expired",
                () -> assertThat(call(stage, client -> client.changes(resumed))
                                .join()
                                .changes())
                        .hasSize(1));
    }

    private void keepBikesBusy() {
        for (int i = 0; i < 100; i++) {
            call(stage, client -> client.put("bikes", "b", 1, 2, new byte[20_000]))
                    .join();
        }
        stage.world.runFor(2 * SECONDS);
    }
}
