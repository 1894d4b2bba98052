package dev.meander.client;

import static dev.meander.wire.Message.BodyCase.FETCH;
import static dev.meander.wire.Message.BodyCase.LOCATE;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static dev.meander.wire.Message.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TracingTest {
    private static final Search HERE = Search.circle(10, 10, 1000);

    private final FakeCluster cluster = new FakeCluster(3, 1);

    @Test
    void everyRequestOfACallNamesItsId() {
        callInEveryWay(cluster.client().forRequest("r-1"));

        assertThat(requests())
                .hasSizeGreaterThan(5)
                .allMatch(request -> request.getRequestIdsList().equals(List.of("r-1")));
    }

    @Test
    void anIdThatALogOrAFrameCouldNotHoldIsRefused() {
        AsyncClient client = cluster.client();
        for (String id : List.of("", "a b", "a\n", "é", "x".repeat(129))) {
            assertThatIllegalArgumentException().isThrownBy(() -> client.forRequest(id));
        }
    }

    @Test
    void theStagesOfASearchAddUpToItsTime() {
        AsyncClient client = cluster.client();
        for (FakeServer server : servers().toList()) {
            server.replyDelayNanos = 900_000;
            server.once(
                    QUERY, (request, serve) -> serve.get().setWaitedMicros(300).setSearchMicros(500));
        }
        long began = cluster.loop.nanos();

        Explain explain = cluster.loop.await(client.search(HERE)).explain();

        SearchStages stages = explain.stages();
        assertThat(stages.total()).isEqualTo(Duration.ofNanos(cluster.loop.nanos() - began));
        assertThat(stages.server()).isEqualTo(explain.servers().get(0));
        assertThat(stages.serverQueue()).isEqualTo(Duration.ofNanos(300_000));
        assertThat(stages.search()).isEqualTo(Duration.ofNanos(500_000));
        assertThat(stages.network()).isPositive();
    }

    private void callInEveryWay(AsyncClient client) {
        cluster.loop.await(client.put("a", "b", 10, 10, new byte[0]));
        cluster.loop.await(client.batch(List.of(Write.delete("a", "c"))));
        cluster.loop.await(client.get("a", "b"));
        cluster.server(1).refuse(QUERY, Failure.Code.OVERLOADED, 1);
        cluster.loop.await(client.search(HERE));
        cluster.loop.await(client.stream(HERE).next());
    }

    private Stream<FakeServer> servers() {
        return Stream.of(1, 2, 3).map(cluster::server);
    }

    private List<Message> requests() {
        return Stream.of(WRITE, LOCATE, FETCH, QUERY)
                .flatMap(kind -> cluster.received(kind).stream())
                .toList();
    }
}
