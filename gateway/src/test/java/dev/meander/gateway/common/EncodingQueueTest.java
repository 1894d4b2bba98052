package dev.meander.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.protocol.Loop;
import dev.meander.testkit.StillLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** The test is the loop. Each of its tasks stands for a pass, between which the sockets would be read. */
class EncodingQueueTest extends StillLoop implements Loop {
    private final Queue<Runnable> passes = new ArrayDeque<>();
    private final EncodingQueue queue = new EncodingQueue(this);
    private final List<String> encoded = new ArrayList<>();
    private long nanos;

    @Test
    void aQuietGrantWaitsForOneAnswerOfAFloodAndNotForAll() {
        encode("flood", 100);
        passes.remove().run();
        assertThat(encoded).hasSize(3);

        encode("quiet", 1);
        passes.remove().run();

        assertThat(encoded.indexOf("quiet")).isEqualTo(4);
    }

    @Test
    void encodingKeepsHalfOfALoopThatOtherWorkFills() {
        encode("flood", 100);
        passes.remove().run();
        encoded.clear();

        nanos += 5_000_000;
        passes.remove().run();

        assertThat(encoded).hasSize(50);
    }

    @Test
    void aThrowStopsNoOtherAnswer() {
        queue.forGrant("a").execute(() -> {
            throw new IllegalStateException();
        });
        encode("b", 1);

        assertThatThrownBy(passes.remove()::run).isInstanceOf(IllegalStateException.class);
        passes.remove().run();

        assertThat(encoded).containsExactly("b");
        assertThat(passes).isEmpty();
    }

    private void encode(String grant, int answers) {
        for (int i = 0; i < answers; i++) {
            queue.forGrant(grant).execute(() -> {
                nanos += 100_000;
                encoded.add(grant);
            });
        }
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public void execute(Runnable task) {
        passes.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        throw new UnsupportedOperationException();
    }
}
