package dev.meander.launch;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Notices when a loop keeps a task waiting, and says where it was. The processor time tells a long turn or a long
 * queue, which use it, from a wait for a core or for the collector, which do not.
 */
final class StallWatch implements AutoCloseable {
    private static final Duration STALL = Duration.ofMillis(200);
    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(1);
    private static final int FRAMES = 6;

    private final Executor loop;
    private final LongConsumer delays;
    private final Consumer<String> report;
    private final Thread watcher;
    private volatile Thread looper = Thread.currentThread();

    /**
     * @param loop runs its tasks on one thread
     * @param delays is told, in nanoseconds, how late each probe ran
     */
    StallWatch(Executor loop, LongConsumer delays, Consumer<String> report) {
        this.delays = delays;
        this.loop = loop;
        this.report = report;
        loop.execute(() -> looper = Thread.currentThread());
        watcher = Thread.ofPlatform().name("stall-watch").daemon().unstarted(this::watch);
        watcher.start();
    }

    private void watch() {
        long quietUntilNanos = System.nanoTime();
        try {
            while (true) {
                long dueNanos = System.nanoTime() + PERIOD.toNanos();
                Thread.sleep(PERIOD);
                String stall = probe(dueNanos);
                long nowNanos = System.nanoTime();
                delays.accept(nowNanos - dueNanos);
                if (stall != null && nowNanos - quietUntilNanos >= 0) {
                    quietUntilNanos = nowNanos + BETWEEN_REPORTS.toNanos();
                    report.accept(stall);
                }
            }
        } catch (InterruptedException | RejectedExecutionException closed) {
            // The loop has ended.
        }
    }

    /** Describes the stall, if there was one since the probe was due to start. */
    private @Nullable String probe(long startNanos) throws InterruptedException {
        long ownDelay = System.nanoTime() - startNanos;
        if (ownDelay > STALL.toNanos()) {
            return "the whole process stood still for %d ms; %s".formatted(ownDelay / 1_000_000, memory());
        }
        CountDownLatch ran = new CountDownLatch(1);
        loop.execute(ran::countDown);
        if (ran.await(STALL.toNanos(), TimeUnit.NANOSECONDS)) {
            return null;
        }
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long seenNanos = System.nanoTime();
        long cpuNanos = threads.getThreadCpuTime(looper.threadId());
        List<String> place = place(looper.getStackTrace());
        ran.await();
        long endNanos = System.nanoTime();
        return "the loop kept a task waiting for %d ms, and ran for %d of the last %d; it was in %s; %s"
                .formatted(
                        (endNanos - startNanos) / 1_000_000,
                        (threads.getThreadCpuTime(looper.threadId()) - cpuNanos) / 1_000_000,
                        (endNanos - seenNanos) / 1_000_000,
                        String.join(" < ", place),
                        memory());
    }

    /** The innermost frame, and then Meander's own. */
    private static List<String> place(StackTraceElement[] stack) {
        return Arrays.stream(stack)
                .filter(frame -> frame.equals(stack[0]) || frame.getClassName().startsWith("dev.meander."))
                .limit(FRAMES)
                .map(frame -> frame.getClassName()
                                .substring(frame.getClassName().lastIndexOf('.') + 1) + "." + frame.getMethodName())
                .toList();
    }

    private static String memory() {
        Runtime runtime = Runtime.getRuntime();
        return "heap %d of %d MB, %d ms of collections since the start"
                .formatted(
                        (runtime.totalMemory() - runtime.freeMemory()) >> 20,
                        runtime.maxMemory() >> 20,
                        ManagementFactory.getGarbageCollectorMXBeans().stream()
                                // A concurrent collector's cycles stop nothing.
                                .filter(collector -> !collector.getName().endsWith("Cycles"))
                                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                                .sum());
    }

    @Override
    public void close() {
        watcher.interrupt();
    }
}
