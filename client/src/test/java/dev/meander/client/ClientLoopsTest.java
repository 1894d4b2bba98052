package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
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
    private final ClientLoops loops = new ClientLoops(options.threads(), number -> {
        threads++;
        return new ClientLoop(cluster.loop, cluster, () -> false, options, usage);
    });
    private final AsyncClient client = new AsyncClient(options, loops);

    @Test
    void aLightLoadStaysOnOneThreadAndABurstSpreads() {
        burst(50);
        assertThat(threads).isOne();

        burst(300);
        assertThat(threads).isEqualTo(4);
    }

    @Test
    void smallBurstsSpreadOnlyIfTheyAreFrequent() {
        for (int i = 0; i < 100; i++) {
            burst(8);
            cluster.loop.runFor(50 * MS);
        }
        assertThat(threads).isOne();

        for (int i = 0; i < 1000; i++) {
            burst(8);
        }
        assertThat(threads).isEqualTo(4);
    }

    @Test
    void smallReadsAvoidAThreadWhileItPagesThroughALargeAnswer() {
        for (int i = 0; i < 100; i++) {
            cluster.store.put(FakeStore.name("a", "id" + i), 20, 20, ByteString.copyFrom(new byte[100_000]));
        }
        burst(100);
        ClientLoop usual = loops.forRead();
        CompletableFuture<Answer> large = client.search(Search.circle(20, 20, 1000));
        while (cluster.received(QUERY).size() < 102) {
            cluster.loop.runFor(MS / 10);
        }

        assertThat(loops.forRead()).isNotSameAs(usual);
        assertThat(cluster.loop.await(large).size()).isEqualTo(100);
        cluster.loop.runFor(2 * MS);
        assertThat(loops.forRead()).isSameAs(usual);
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
