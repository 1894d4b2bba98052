package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A search of the ground of n1, n2 and n3 leaves together with one of all the world, of which n1, n2 and n4 hold the rest. */
class SharedWitnessTest {
    private static final Search HERE = Search.circle(10, 10, 1000);
    private static final Search WORLD = Search.circle(10, 10, 20_100_000);
    private static final Key BORDER = new Key(FakeCluster.keyAt(10, 10).cell() + (1L << 50), 0);

    private final FakeCluster cluster = new FakeCluster(4, 1);
    private AsyncClient client;

    /** Whoever gets the searches answers at once, and every witness is late. */
    @BeforeEach
    void delayTheWitnesses() {
        cluster.leaseEndNanos = cluster.loop.nanos() + 60_000 * MS;
        cluster.place(new Span(BORDER, Key.FIRST_HOME), 1, 2, 4);
        client = cluster.client();
        IntStream.range(0, 50).forEach(i -> cluster.loop.await(client.search(WORLD)));
        for (int id = 1; id <= 3; id++) {
            FakeServer server = cluster.server(id);
            server.replyDelayNanos = id == 3 ? 2 * MS : 50 * MS;
            server.once(QUERY, (request, serve) -> {
                server.replyDelayNanos = 0;
                return serve.get();
            });
        }
        cluster.server(4).replyDelayNanos = 50 * MS;
    }

    private Answer searchHereBesideTheWorld() {
        List<CompletableFuture<Answer>> calls = List.of(client.search(WORLD), client.search(HERE));
        return cluster.loop.await(calls.get(1));
    }

    @Test
    void itNamesNoWitnessOfTheOthersGround() {
        assertThat(searchHereBesideTheWorld().explain().servers()).containsExactlyInAnyOrder("n1", "n2", "n3");
    }

    @Test
    void itWaitsForNoWitnessOfTheOthersGround() {
        long began = cluster.loop.nanos();

        searchHereBesideTheWorld();

        assertThat(cluster.loop.nanos() - began).isLessThan(4 * MS);
    }
}
