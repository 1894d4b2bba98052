package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.internal.ClientLoop;
import dev.meander.client.internal.ClientLoops;
import dev.meander.client.internal.call.Usage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How many threads a client starts. Here they all share one virtual loop. */
class ClientLoopsTest {
    private static final Search HERE = Search.circle(10, 10, 1000);

    private final FakeCluster cluster = new FakeCluster(3, 1);
    private final ClientOptions options = ClientOptions.of("n:1").withThreads(8);
    private final Usage usage = new Usage();
    private int threads;
    private final AsyncClient client = new AsyncClient(options, new ClientLoops(options.threads(), number -> {
        threads++;
        return new ClientLoop(cluster.loop, cluster, () -> false, options, usage);
    }));

    @Test
    void aLightLoadStaysOnOneThreadAndABurstSpreads() {
        burst(50);
        assertThat(threads).isOne();

        burst(300);
        assertThat(threads).isEqualTo(4);
    }

    @Test
    void aServerWhoseLinkIsBusyGetsMoreLinks() {
        List.of(1, 2, 3).forEach(id -> cluster.server(id).linkIsBusy = true);
        burst(50);
        assertThat(threads).isOne();

        burst(50);
        assertThat(threads).isEqualTo(2);
    }

    @Test
    void aLaterThreadFindsTheClusterThoughTheGivenServerHasGone() {
        burst(1);
        cluster.kill(1);
        cluster.loop.runFor(100 * MS);

        burst(300);

        assertThat(threads).isGreaterThan(1);
    }

    @Test
    void theCallsThatWaitAreBoundedOverAllThreads() {
        int bound = 8 * options.maxReads();
        List<CompletableFuture<Answer>> calls =
                Stream.generate(() -> client.search(HERE)).limit(bound + 10).toList();

        assertThat(threads).isEqualTo(8);
        assertThat(calls.stream().filter(CompletableFuture::isCompletedExceptionally))
                .hasSize(10);
    }

    private void burst(int reads) {
        List<CompletableFuture<Answer>> calls =
                Stream.generate(() -> client.search(HERE)).limit(reads).toList();
        calls.forEach(call -> assertThat(cluster.loop.await(call).size()).isZero());
    }
}
