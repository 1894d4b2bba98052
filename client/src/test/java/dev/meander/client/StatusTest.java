package dev.meander.client;

import static dev.meander.wire.Message.BodyCase.CONTROL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlReply;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusTest {
    private final FakeCluster cluster = new FakeCluster(3, 1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aServerThatCannotReachTheControlRangeIsNotAskedAgain(boolean silent) {
        AsyncClient client = cluster.client(options -> options.withTimeout(Duration.ofSeconds(2)));
        Message.Builder stale = Message.newBuilder()
                .setControlReply(ControlReply.newBuilder().setStatus(ClusterStatus.getDefaultInstance()));
        for (int id = 1; id <= 3; id++) {
            cluster.server(id).once(CONTROL, (request, serve) -> silent ? null : stale);
            cluster.server(id).once(CONTROL, (request, serve) -> silent ? null : stale);
        }

        cluster.loop.await(client.status().exceptionally(failure -> null));
        cluster.loop.await(client.status().exceptionally(failure -> null));

        assertThat(IntStream.rangeClosed(1, 3)
                        .map(id -> cluster.server(id).received(CONTROL).size()))
                .containsExactlyInAnyOrder(0, 1, 1);
    }
}
