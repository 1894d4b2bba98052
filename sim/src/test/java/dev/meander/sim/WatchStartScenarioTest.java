package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.client.Write;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WatchStartScenarioTest {
    private static final Watch STOLEN =
            Watch.of(Search.circle(1, 1, 1000).layers("bikes").where("state", "=", "stolen"));

    private final Stage stage = new Stage(1, 3, Map.of());
    private final AsyncClient client = stage.client.client;

    @Test
    void watchesThatWereClosedBeforeTheirTurnDelayNoOther() {
        for (int round = 0; round < 3; round++) {
            List<Pages<WatchPage>> gone =
                    Stream.generate(() -> client.watch(STOLEN)).limit(3000).toList();
            var _ = gone.stream().map(Pages::next).toList();
            stage.world.runFor(10 * MILLIS);
            gone.forEach(Pages::close);
        }

        var first = client.watch(STOLEN).next();
        stage.world.runFor(SECONDS);

        assertThat(first).isCompleted();
    }

    @Test
    void aWatchThatCatchesUpForLongGivesCursorsFromWhichAnotherGoesOn() {
        String cursor;
        try (Pages<WatchPage> pages = client.watch(STOLEN)) {
            cursor = stage.await(pages.next()).orElseThrow().cursor();
        }
        stage.await(client.batch(
                IntStream.range(0, 600).mapToObj(WatchStartScenarioTest::bike).toList()));
        stage.await(client.write(bike(600).fields(Map.of("state", "stolen"))));
        stage.cluster.network.lag(stage.client.computer, 50 * MILLIS);

        // Each call is given up after its first page.
        for (int call = 1; call < 50; call++) {
            try (Pages<WatchPage> pages = client.watch(STOLEN.after(cursor))) {
                var next = pages.next();
                stage.cluster.await("a page", 7, next::isDone);
                WatchPage page = next.join().orElseThrow();
                if (!page.events().isEmpty()) {
                    assertThat(page.events().getFirst())
                            .returns(WatchEvent.Type.ENTER, WatchEvent::type)
                            .returns("b600", WatchEvent::id);
                    assertThat(call).isGreaterThan(1);
                    return;
                }
                cursor = page.cursor();
            }
        }
        throw new AssertionError("the watch never catches up");
    }

    private static Write bike(int number) {
        return Write.put("bikes", "b" + number, 1, 1, new byte[0]);
    }
}
