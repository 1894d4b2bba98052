package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.wire.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredClusterTest {
    @Test
    void aClientForgetsARangeOnServersThatJoinedAfterTheCopiesWereMade() {
        FakeCluster cluster = new FakeCluster(7, 1);
        cluster.store.put("a", "bike", 10, 10);
        cluster.place(Span.GROUND, 4, 5, 6);
        AsyncClient client = cluster.client();

        List<Server> before = cluster.published.servers().stream()
                .filter(server -> server.getId() < 4 || server.getId() == 7)
                .toList();
        cluster.published = new ClusterMap(5);
        before.forEach(cluster.published::learn);
        List.of(4, 5, 6).forEach(cluster::kill);
        cluster.restore();
        cluster.loop.runFor(5000 * MS);

        assertThat(cluster.loop.await(client.count(Search.circle(10, 10, 1)))).isOne();
    }

    /** Until then their silence may hide that they have the range. */
    @Test
    void aClientForgetsARangeWhoseVotersStayAwayOnceTheyAreGivenUp() {
        FakeCluster cluster = new FakeCluster(6, 1);
        cluster.store.put("a", "bike", 10, 10);
        cluster.place(Span.GROUND, 4, 5, 6);
        AsyncClient client = cluster.client();

        List.of(5, 6).forEach(cluster::kill);
        cluster.restore();
        cluster.loop.runFor(10_000 * MS);
        for (Server away : List.of(cluster.published.server(5), cluster.published.server(6))) {
            cluster.published.learn(away.toBuilder()
                    .setState(Server.State.GONE)
                    .setRevision(away.getRevision() + 1)
                    .build());
        }
        cluster.loop.runFor(5000 * MS);

        assertThat(cluster.loop.await(client.count(Search.circle(10, 10, 1)))).isOne();
    }

    @Test
    void aClientForgetsTheRangesThatARestoreHasUndone() {
        FakeCluster cluster = new FakeCluster(6, 1);
        cluster.store.put("a", "bike", 10, 10);
        Key border =
                new Key((Span.HOMES.start().cell() >>> 1) + (Span.HOMES.end().cell() >>> 1), 0);
        cluster.place(Span.GROUND, 4, 5, 6);
        cluster.place(new Span(Span.HOMES.start(), border), 4, 5, 6);
        cluster.place(new Span(border, Span.HOMES.end()), 4, 5, 6);
        AsyncClient client = cluster.client();

        cluster.restore();
        cluster.loop.runFor(5000 * MS);

        assertThat(cluster.loop.await(client.count(Search.circle(10, 10, 1)))).isOne();
        assertThat(cluster.read(client.export(List.of()))).flatMap(page -> page).hasSize(1);
    }
}
