package dev.meander.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallWatchTest {
    @Test
    void namesWhatHoldsTheLoopUp() throws InterruptedException {
        BlockingQueue<String> reports = new LinkedBlockingQueue<>();
        AtomicLong delayNanos = new AtomicLong();
        try (ExecutorService loop = Executors.newSingleThreadExecutor();
                var _ = new StallWatch(loop, delayNanos::addAndGet, reports::add)) {
            String report = null;
            // On a busy machine the watch itself may be held up, and then says that.
            for (int i = 0; i < 30 && (report == null || report.startsWith("the whole process")); i++) {
                loop.execute(StallWatchTest::dawdle);
                report = reports.poll(2, TimeUnit.SECONDS);
            }
            assertThat(report).contains("kept a task waiting", "StallWatchTest.dawdle");
            assertThat(Duration.ofNanos(delayNanos.get())).isGreaterThan(Duration.ofMillis(200));
        }
    }

    private static void dawdle() {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
}
