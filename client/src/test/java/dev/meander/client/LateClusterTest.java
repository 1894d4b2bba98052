package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.PING;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LateClusterTest {
    private static final Search HERE = Search.circle(10, 10, 1000);
    private static final int SEARCHES = 20_000;

    private final FakeCluster cluster = new FakeCluster(3, 1);
    private final AsyncClient client = cluster.client();

    @Test
    void serversThatAreLateByTurnsGetFewExtraRequests() {
        cluster.leaseEndNanos = Long.MAX_VALUE / 2;
        searchWhileLate();
        long before = requests();
        long began = cluster.loop.nanos();

        searchWhileLate();

        long trickle = (cluster.loop.nanos() - began) / (10 * MS);
        assertThat(requests() - before - 2 * SEARCHES).isBetween(1L, SEARCHES / 8 + trickle);
    }

    private long requests() {
        return cluster.received(QUERY).size() + (long) cluster.received(PING).size();
    }

    private void searchWhileLate() {
        for (int i = 0; i < SEARCHES; i++) {
            for (int id = 1; id <= 3; id++) {
                cluster.server(id).delayNanos = cluster.loop.random().nextInt(3) == 0 ? MS : 0;
            }
            cluster.loop.await(client.search(HERE));
        }
    }
}
