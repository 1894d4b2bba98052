package dev.meander.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.internal.ClientLoop;
import dev.meander.client.internal.ClientLoops;
import dev.meander.client.internal.call.Usage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The names that searches remember have one bound. Here a count needs 70 KB for them. */
class NameMemoryTest {
    private static final Search ALL = Search.circle(10, 10, 50_000);
    private static final int ITEMS = 1000;

    private final FakeCluster cluster = new FakeCluster(3, 1);

    @BeforeEach
    void fill() {
        for (int i = 0; i < ITEMS; i++) {
            cluster.store.put("a", "id" + i, 10 + i % 50 * 1e-3, 10 + i * 1e-5);
        }
    }

    @Test
    void countsShareAQuarterOfTheHeapAndGiveItBack() {
        AsyncClient client = withHeap(400_000);
        List<CompletableFuture<Long>> both = List.of(client.count(ALL), client.count(ALL));

        assertThat(both.stream().map(cluster::failure).map(error -> error == null ? null : error.code()))
                .containsExactlyInAnyOrder(null, ErrorCode.OVERLOADED);
        assertThat(cluster.loop.await(client.count(ALL))).isEqualTo(ITEMS);
    }

    @Test
    void namesThatCannotFitAreTooLarge() {
        assertThat(cluster.failure(withHeap(100_000).count(ALL)).code()).isEqualTo(ErrorCode.TOO_LARGE);
    }

    private AsyncClient withHeap(long bytes) {
        ClientOptions options =
                ClientOptions.of("n:1").withThreads(1).withPageBytes(1000).withMaxAnswerBytes(1);
        return new AsyncClient(
                options,
                new ClientLoops(
                        1, number -> new ClientLoop(cluster.loop, cluster, () -> true, options, new Usage(bytes))));
    }
}
