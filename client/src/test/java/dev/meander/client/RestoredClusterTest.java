package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredClusterTest {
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
