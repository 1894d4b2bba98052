package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.MAP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeMapTest {
    private static final int RANGES = 37_000;
    private static final int SERVERS = 40;

    private final FakeCluster cluster = new FakeCluster(SERVERS, 1);

    LargeMapTest() {
        long width = Key.FIRST_HOME.cell() / RANGES;
        for (int i = 0; i < RANGES; i++) {
            cluster.place(new Span(new Key(i * width, 0), new Key((i + 1) * width, 0)), 1, 2, 3);
        }
        for (int id = 1; id <= SERVERS; id++) {
            cluster.server(id).delayNanos = 10 * MS;
        }
    }

    @Test
    void aNewClientsFirstSearchWaitsOnlyForItsOwnRanges() {
        cluster.loop.await(newClient().search(Search.circle(-80, 10, 1000)));

        assertThat(cluster.received(MAP)).hasSizeLessThan(10);
    }

    @Test
    void theThreadsOfAClientFetchTheMapOnce() {
        cluster.loop.await(newClient().ready());
        int alone = cluster.received(MAP).size();

        AsyncClient first = newClient();
        List<CompletableFuture<Void>> ready = Stream.generate(
                        () -> first.sibling(cluster.loop, cluster).ready())
                .limit(8)
                .toList();
        ready.forEach(cluster.loop::await);

        assertThat(alone).isGreaterThan(50);
        assertThat(cluster.received(MAP).size() - alone).isLessThan(3 * alone / 2);
    }

    private AsyncClient newClient() {
        return AsyncClient.on(cluster.loop, cluster, ClientOptions.of("n:1"));
    }
}
