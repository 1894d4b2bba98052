package dev.meander.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadWindowTest {
    private final ReadWindow window = new ReadWindow();
    private final Queue<CompletableFuture<Long>> inFlight = new ArrayDeque<>();

    private List<CompletableFuture<Long>> ask(int reads) {
        return ask("", reads);
    }

    private List<CompletableFuture<Long>> ask(String grant, int reads) {
        return Stream.generate(() -> window.run(
                        grant,
                        () -> {
                            CompletableFuture<Long> read = new CompletableFuture<>();
                            inFlight.add(read);
                            return read;
                        },
                        Long::longValue))
                .limit(reads)
                .toList();
    }

    /** Returns the most that were in flight. */
    private int answerAll(long bytes) {
        int most = 0;
        while (!inFlight.isEmpty()) {
            most = Math.max(most, inFlight.size());
            inFlight.remove().complete(bytes);
        }
        return most;
    }

    @Test
    void smallReadsRunManyAtOnceAndLargeOnesFew() {
        ask(3000);
        assertThat(answerAll(100)).isGreaterThan(1000);
        window.tick();
        window.tick();
        List<CompletableFuture<Long>> large = ask(3000);
        assertThat(answerAll(1 << 20)).isEqualTo(ReadWindow.MIN_READS);
        assertThat(large).allMatch(CompletableFuture::isDone);
    }

    @Test
    void readsThatHangDoNotStopTheOthers() {
        ask(1000);
        for (int tick = 0; tick < 6; tick++) {
            window.tick();
        }
        assertThat(inFlight).hasSize(1000);
    }

    @Test
    void anotherGrantIsNeitherRefusedNorBuriedByAFloodThatGoesOn() {
        assertThat(ask("flood", 20_000).getLast()).isCompletedExceptionally();
        CompletableFuture<Long> quiet = ask("quiet", 1).getFirst();
        for (int i = 0; i < ReadWindow.MIN_READS + 2; i++) {
            ask("flood", 10);
            inFlight.remove().complete(1L << 20);
        }
        assertThat(quiet).isCompleted();
    }

    @Test
    void aLatecomerPassesAFlood() {
        CompletableFuture<Long> last = ask(3000).getLast();
        for (int i = 0; i < ReadWindow.MIN_READS + 2; i++) {
            inFlight.remove().complete(1L << 20);
        }
        assertThat(last).isDone();
    }
}
