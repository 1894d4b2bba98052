package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ManyServers.Trouble;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of 400 servers, all of whose replies are late though no server is. */
class SharedQueueTest {
    private static final int RATE = 4000;

    private final ManyServers servers = new ManyServers(RATE);

    @ParameterizedTest
    @ValueSource(ints = {100, 150, 250, 400})
    void aLongerRouteFailsNoCall(int millis) {
        search(RATE, 2);
        servers.trouble = Trouble.FAR;
        servers.farNanos = millis * MS;

        List<CompletableFuture<Answer>> calls = search(RATE, 12);
        servers.loop.runFor(2000 * MS);

        assertThat(succeeded(calls)).isEqualTo(calls.size());
    }

    private static long succeeded(List<CompletableFuture<Answer>> calls) {
        return calls.stream()
                .filter(call -> call.isDone() && !call.isCompletedExceptionally())
                .count();
    }

    private List<CompletableFuture<Answer>> search(int rate, int seconds) {
        List<CompletableFuture<Answer>> calls = new ArrayList<>();
        for (int i = 0; i < seconds * rate; i++) {
            calls.add(servers.search());
            servers.loop.runFor(1000 * MS / rate);
        }
        return calls;
    }
}
