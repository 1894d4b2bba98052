package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ManyServers.Trouble;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client of 400 servers, all of whose replies are late though no server is. */
class SharedQueueTest {
    private static final int RATE = 4000;

    private final ManyServers servers = new ManyServers(RATE);

    @Test
    void theQueueOfANarrowNetworkStaysShortAndTheNetworkInUse() {
        search(RATE, 2);
        servers.trouble = Trouble.NARROW;
        search(2 * RATE, 20);

        List<CompletableFuture<Answer>> calls = new ArrayList<>();
        for (int second = 0; second < 10; second++) {
            calls.addAll(search(2 * RATE, 1));
            assertThat(servers.queuedUntilNanos - servers.loop.nanos()).isLessThan(200 * MS);
        }
        servers.trouble = Trouble.NONE;
        search(RATE, 2);
        List<CompletableFuture<Answer>> after = search(RATE, 1);
        servers.loop.runFor(20 * MS);

        // It carries three quarters of the usual rate.
        assertThat(succeeded(calls)).isGreaterThan(10 * RATE * 3 / 4 * 8 / 10);
        assertThat(succeeded(after)).isEqualTo(after.size());
    }

    @ParameterizedTest
    @CsvSource({"FAR, 100", "FAR, 150", "FAR, 250", "FAR, 400", "UNEVEN, 180", "UNEVEN, 400"})
    void aDelayThatIsTheSameAtAnyLoadFailsNoCall(Trouble trouble, int millis) {
        search(RATE, 2);
        servers.trouble = trouble;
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
