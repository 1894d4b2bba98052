package dev.meander.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HelpersTest {
    private final Helpers helpers = new Helpers(Thread::new);

    @AfterEach
    void close() {
        helpers.close();
    }

    @Test
    void tasksRunAtOnceAndHaveEndedWhenJoined() {
        CountDownLatch started = new CountDownLatch(3);
        AtomicInteger met = new AtomicInteger();
        Runnable meet = () -> {
            started.countDown();
            met.addAndGet(Uninterruptibles.awaitUninterruptibly(started, Duration.ofSeconds(30)) ? 1 : 0);
        };
        List.of(fork(meet), fork(meet), fork(meet)).forEach(helpers::join);
        assertThat(met).hasValue(3);
    }

    @Test
    void aFailureReachesTheCaller() {
        Runnable failing = () -> {
            throw new IllegalStateException("broken");
        };
        assertThatThrownBy(() -> helpers.join(fork(failing))).hasRootCauseMessage("broken");
    }

    private FutureTask<Void> fork(Runnable task) {
        FutureTask<Void> work = new FutureTask<>(task, null);
        helpers.fork(work);
        return work;
    }
}
