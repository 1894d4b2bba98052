package dev.meander.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
    private static final Path SCHEDULING = Path.of("/proc/thread-self/sched");

    @Test
    void onlyTheThreadThatAsksGetsAShortSlice() throws Exception {
        assumeTrue(Files.exists(SCHEDULING));
        assumeTrue(Version.parse(System.getProperty("os.version")).compareTo(Version.parse("6.12")) >= 0);
        assumeFalse(TimeSlice.mayHaveSystemCallFilter());
        long usual = sliceNanos();

        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            TimeSlice.shorten(thread).join();

            assertThat(thread.submit(TimeSliceTest::sliceNanos).get()).isEqualTo(TimeSlice.SHORT_NANOS);
            assertThat(thread.submit(() -> onNewThread(TimeSliceTest::sliceNanos))
                            .get())
                    .isEqualTo(usual);
        }
        assertThat(sliceNanos()).isEqualTo(usual).isGreaterThan(TimeSlice.SHORT_NANOS);
    }

    private static <T> T onNewThread(Callable<T> work) throws Exception {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofPlatform().start(task);
        return task.get();
    }

    private static long sliceNanos() throws IOException {
        return Long.parseLong(Files.readString(SCHEDULING).replaceAll("(?s).*\nse\\.slice *: *(\\d+).*", "$1"));
    }
}
