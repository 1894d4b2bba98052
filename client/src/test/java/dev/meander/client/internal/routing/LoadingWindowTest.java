package dev.meander.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadingWindowTest {
    private static final long MILLIS = 1_000_000;

    private final LoadingWindow window = new LoadingWindow();

    @Test
    void settlesWhereItsQueueTakesAFifthOfASecond() {
        answerAll(2 * MILLIS);
        assertThat(size()).isBetween(99, 102);

        answerAll(10 * MILLIS);
        assertThat(size()).isBetween(19, 22);

        answerAll(1000 * MILLIS);
        assertThat(size()).isEqualTo(8);
    }

    @Test
    void doesNotGrowUnused() {
        for (int i = 0; i < 1000; i++) {
            window.answered(MILLIS, 1);
        }
        assertThat(size()).isEqualTo(8);
    }

    /** With the window always full, at a server that takes so long for each read. */
    private void answerAll(long eachNanos) {
        for (int i = 0; i < 1000; i++) {
            window.answered(size() * eachNanos, size() - 1);
        }
    }

    private int size() {
        return (int) IntStream.range(0, 10_000).filter(window::hasRoom).count();
    }
}
