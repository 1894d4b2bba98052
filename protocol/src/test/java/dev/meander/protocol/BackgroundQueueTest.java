package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.testkit.StillLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackgroundQueueTest extends StillLoop implements Loop {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final BackgroundQueue queue = new BackgroundQueue(this);
    private final List<String> events = new ArrayList<>();
    private long now;

    @Test
    void callersTakeTurns() {
        List.of("a1", "a2", "a3", "a4", "b1", "b2").forEach(this::submit);
        run(0);
        assertThat(events).containsExactly("a1", "a2", "b1", "a3", "b2", "a4");
    }

    @Test
    void whatHasWaitedTooLongIsRefused() {
        List.of("a1", "a2", "a3", "a4").forEach(this::submit);
        run(3_000_000_000L);
        submit("a5");
        run(0);
        assertThat(events).containsExactlyInAnyOrder("a1", "a2", "refused a3", "refused a4", "a5");
    }

    @Test
    void aFailureGoesToItsCallerAndTheNextJobRuns() {
        queue.submit(
                'a',
                () -> Integer.parseInt("x"),
                outcome -> {
                    assertThatThrownBy(outcome::get).isInstanceOf(NumberFormatException.class);
                    events.add("failed");
                },
                () -> {});
        submit("a2");
        run(0);
        assertThat(events).containsExactly("failed", "a2");
    }

    private void submit(String job) {
        queue.submit(
                job.charAt(0), () -> job, outcome -> events.add(outcome.get()), () -> events.add("refused " + job));
    }

    private void run(long nanosEach) {
        while (!tasks.isEmpty()) {
            now += nanosEach;
            tasks.remove().run();
        }
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        throw new UnsupportedOperationException();
    }
}
