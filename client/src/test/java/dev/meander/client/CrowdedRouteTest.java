package dev.meander.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Checks;
import dev.meander.geo.Position;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrowdedRouteTest {
    private static final int ITEMS = 600;

    /** The replies are one or many, and the server or the client applies any limit. */
    @ParameterizedTest
    @CsvSource({"0, 100000", "0, 1000", "600, 100000", "20000, 100000", "20000, 1000"})
    void rowsBesideThousandsOfEdgesAreMeasuredBetweenTheLoopsOtherWork(int limit, int pageBytes) {
        FakeCluster cluster = new FakeCluster(3, 1);
        List<String> ids = IntStream.range(0, ITEMS).mapToObj(i -> "p" + i).toList();
        for (int i = 0; i < ITEMS; i++) {
            cluster.store.put(
                    Checks.name("a", ids.get(i)),
                    1e-8 * Math.sin((i + 0.5) / 100),
                    10 + 1e-8 * Math.cos((i + 0.5) / 100),
                    ByteString.EMPTY);
        }
        AsyncClient client = cluster.client(options -> options.withPageBytes(pageBytes));
        // The items go round its centre, from where all its edges are about as near.
        Search ring = Search.along(
                IntStream.range(0, 12_500)
                        .mapToObj(i -> new Position(0.001 * Math.sin(i / 2000.0), 10 + 0.001 * Math.cos(i / 2000.0)))
                        .toList(),
                200);

        Answer answer = cluster.loop.await(client.search(limit == 0 ? ring : ring.limit(limit)));

        assertThat(cluster.loop.tasksRun).isGreaterThan(ITEMS);
        assertThat(answer.items()).map(Item::id).isEqualTo(ids);
    }
}
