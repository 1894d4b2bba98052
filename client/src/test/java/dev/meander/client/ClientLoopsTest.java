package dev.meander.client;

import static dev.meander.wire.Message.BodyCase.QUERY;
import com.google.protobuf.ByteString;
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
        for (int i = 0; i < 50; i++) {
            burst(4);
        }
        assertThat(threads).isOne();

        burst(32);
        assertThat(threads).isEqualTo(4);
    }

    @Test
    void smallReadsAvoidAThreadWhileItPagesThroughALargeAnswer() {
        for (int i = 0; i < 100; i++) {
            cluster.store.put(FakeStore.name("a", "id" + i), 20, 20, ByteString.copyFrom(new byte[100_000]));
        }
        CompletableFuture<Answer> large = client.search(Search.circle(20, 20, 1000));
        while (cluster.received(QUERY).size() < 2) {
            cluster.loop.runFor(MS / 10);
        }

        burst(1);

        assertThat(threads).isEqualTo(2);
        assertThat(cluster.loop.await(large).size()).isEqualTo(100);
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
