package dev.meander.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadTurnsTest {
    private static final long LARGE = 100_000;

    private final ReadTurns turns = new ReadTurns();
    private final Queue<CompletableFuture<Long>> inFlight = new ArrayDeque<>();

    @Test
    void fewLargeReadsAreAheadOfAnotherGrantsSmallOne() {
        ask("flood", 16, LARGE);
        ask("quiet", 1, 100);

        assertThat(ask("flood", 16, LARGE)).isEqualTo(ReadTurns.FEW_READS);
        assertThat(ask("quiet", 16, 100)).isEqualTo(16);
    }

    @Test
    void aGrantThatIsLeftAloneIsNotHeldBack() {
        ask("quiet", 1, 100);
        turns.tick();
        turns.tick();
        ask("flood", 16, LARGE);

        assertThat(ask("flood", 16, LARGE)).isEqualTo(16);
    }

    /** Returns the most that were in flight. */
    private int ask(String grant, int reads, long bytes) {
        for (int i = 0; i < reads; i++) {
            var _ = turns.run(
                    grant,
                    () -> {
                        CompletableFuture<Long> read = new CompletableFuture<>();
                        inFlight.add(read);
                        return read;
                    },
                    Long::longValue);
        }
        int most = 0;
        while (!inFlight.isEmpty()) {
            most = Math.max(most, inFlight.size());
            inFlight.remove().complete(bytes);
        }
        return most;
    }
}
