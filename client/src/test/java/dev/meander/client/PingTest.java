package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.PING;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.Failure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client knows of which servers answer, and what it says of that. */
class PingTest {
    private static final Search HERE = Search.circle(10, 10, 1000);

    private final FakeCluster cluster = new FakeCluster(6, 1);
    private final AsyncClient client = cluster.client();

    @Test
    void aPingOfASoundClusterAsksOneServer() {
        int before = cluster.received(PING).size();

        cluster.loop.await(client.ping());

        assertThat(cluster.received(PING)).hasSize(before + 1);
    }

    @Test
    void aPingSoonFindsTheOnlyServerThatIsNotSilent() {
        IntStream.of(1, 2, 3, 4, 6).forEach(id -> cluster.server(id).frozen = true);
        long began = cluster.loop.nanos();

        cluster.loop.await(client.ping());

        assertThat(cluster.loop.nanos() - began).isLessThan(500 * MS);
    }

    @Test
    void aPingFailsIfNoServerAnswers() {
        IntStream.rangeClosed(1, 6).forEach(cluster::kill);

        assertThat(cluster.failure(client.ping())).hasMessageStartingWith("cannot reach the cluster");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aMajorityIsBlamedOnlyIfOneIsMissing(int second) {
        cluster.kill(1);
        IntStream.of(2, 3).forEach(id -> cluster.server(id).refuse(QUERY, Failure.Code.MISROUTED, 1000));
        assertThat(cluster.failure(client.search(HERE)))
                .hasMessageContaining("n1 is not answering")
                .hasMessageNotContaining("majority");

        cluster.kill(second);
        assertThat(cluster.failure(client.search(HERE))).hasMessageContaining("needs a majority");
    }
}
