package dev.meander.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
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
    void tasksRunAtOnceAndHaveEndedOnReturn() {
        CountDownLatch started = new CountDownLatch(3);
        AtomicInteger met = new AtomicInteger();
        helpers.run(Collections.nCopies(3, () -> {
            started.countDown();
            met.addAndGet(Uninterruptibles.awaitUninterruptibly(started, Duration.ofSeconds(30)) ? 1 : 0);
        }));
        assertThat(met).hasValue(3);
    }

    @Test
    void aFailureReachesTheCaller() {
        Runnable failing = () -> {
            throw new IllegalStateException("broken");
        };
        assertThatThrownBy(() -> helpers.run(List.of(() -> {}, failing))).hasRootCauseMessage("broken");
    }
}
