package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OutageCostTest {
    private static final Search HERE = Search.circle(10, 10, 1000);

    @Test
    void aReadThatWaitsForFrozenServersAmongThousandsCostsAFractionOfOneAmongFew() {
        assertThat(workOfWaiting(5000)).isLessThan(workOfWaiting(100) / 4);
    }

    /** For each read, in the third second of a pause, after which all must be answered. */
    private static long workOfWaiting(int count) {
        FakeCluster cluster = new FakeCluster(3, 1);
        cluster.place(Span.GROUND, 1, 2, 3);
        AsyncClient client = cluster.client();
        cluster.loop.await(client.search(HERE));
        List.of(1, 2, 3).forEach(id -> cluster.server(id).frozen = true);
        List<CompletableFuture<Answer>> reads =
                Stream.generate(() -> client.search(HERE)).limit(count).toList();
        cluster.loop.runFor(2000 * MS);
        long before = cluster.loop.clockReads;
        cluster.loop.runFor(1000 * MS);
        long work = cluster.loop.clockReads - before;
        List.of(1, 2, 3).forEach(id -> cluster.server(id).frozen = false);
        reads.forEach(cluster.loop::await);
        return work / count;
    }
}
