package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.meander.client.AsyncClient;
import dev.meander.client.Outcome;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.client.Write;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.World;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a watch may cost the other calls of its client. */
class WatchNeighbourScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of());

    /** Work is measured by what it allocates, which does not depend on the machine. */
    @Test
    void manyFirstItemsAreNotMadeIntoEventsInOneTurn() {
        int items = 20_000;
        AsyncClient client = stage.cluster.addClient(options -> options).client;
        for (int first = 0; first < items; first += 1000) {
            assertThat(await(client.batch(IntStream.range(first, first + 1000)
                            .mapToObj(id -> Write.put("many", "" + id, 1 + id * 1e-6, 2, new byte[0]))
                            .toList())))
                    .allMatch(Outcome::saved);
        }
        CompletableFuture<Optional<WatchPage>> page =
                client.watch(Watch.of(Search.circle(1, 2, 5000))).next();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        AtomicLong atLastTurn = new AtomicLong();
        CompletableFuture<Long> inItsTurn =
                page.thenApply(_ -> threads.getCurrentThreadAllocatedBytes() - atLastTurn.get());

        for (int step = 0; step < 1_000_000 && !page.isDone(); step++) {
            atLastTurn.set(threads.getCurrentThreadAllocatedBytes());
            stage.world.runFor(10_000);
        }

        assertThat(page).isCompleted();
        assertThat(inItsTurn.join()).isLessThan(200L * items);
    }

    @Test
    void watchesThatHaveOnlyJustStalledLeaveMemoryForASearch() {
        AsyncClient small = stage.cluster.addClient(options -> options.withMaxAnswerBytes(16_000_000)).client;
        for (int id = 0; id < 12; id++) {
            var _ = await(small.put("large", "" + id, 1, 2, new byte[200_000]));
        }
        Search all = Search.circle(1, 2, 5);
        for (int watch = 0; watch < 7; watch++) {
            assertThat(await(small.watch(Watch.of(all)).next())).isPresent();
        }

        assertThat(await(small.search(all)).size()).isEqualTo(12);
    }

    /** Each set of layers has a reader of its own, and so a copy of the value on the one link. */
    @Test
    void aValueForManyReadersEndsNoWatch() {
        AsyncClient client = stage.cluster.addClient(options -> options).client;
        List<Pages<WatchPage>> watches = IntStream.range(0, 100)
                .mapToObj(i -> client.watch(Watch.of(Search.circle(1, 2, 5).layers("shared", "own" + i))))
                .toList();
        watches.forEach(watch -> assertThat(await(watch.next())).isPresent());

        stage.cluster.network.setWeather(new SimNetwork.Weather(3 * World.MILLIS, 0, 0));
        // A server takes no request from a full link, so some must be waiting there when the link fills.
        List<String> ids = IntStream.range(0, 20).mapToObj(id -> "" + id).toList();
        for (String id : ids) {
            var _ = client.put("shared", id, 1, 2, new byte[id.equals("15") ? 1_000_000 : 0]);
            stage.world.runFor(10 * World.MILLIS);
        }

        for (Pages<WatchPage> watch : watches) {
            assertThat(Stream.generate(() -> await(watch.next()).orElseThrow().events())
                            .limit(2L * ids.size())
                            .flatMap(List::stream)
                            .limit(ids.size()))
                    .extracting(WatchEvent::id)
                    .containsExactlyInAnyOrderElementsOf(ids);
        }
    }

    private <T> T await(CompletableFuture<T> call) {
        assertThat(stage.world.runUntil(call::isDone, 30 * SECONDS)).isTrue();
        return call.join();
    }
}
