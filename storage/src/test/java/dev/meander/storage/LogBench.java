package dev.meander.storage;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/** The wait for a sync, and the log thread's CPU, at steady rates of small batches. Takes an empty folder. */
final class LogBench {
    private static final int SECONDS = 3;

    private LogBench() {}

    public static void main(String[] args) throws Exception {
        long opening = System.nanoTime();
        try (FileDisk disk = FileDisk.open(Path.of(args[0]), Runnable::run, failure -> System.exit(1))) {
            System.out.printf("first open: %.0f ms%n", (System.nanoTime() - opening) / 1e6);
            for (int perSecond : new int[] {10_000, 300, 3000, 10_000}) {
                run(disk, perSecond);
            }
        }
    }

    private static void run(FileDisk disk, int perSecond) throws InterruptedException {
        long[] waits = new long[SECONDS * perSecond];
        CountDownLatch synced = new CountDownLatch(waits.length);
        long cpu = logCpuNanos();
        long start = System.nanoTime();
        for (int i = 0; i < waits.length; i++) {
            LockSupport.parkNanos(start + i * 1_000_000_000L / perSecond - System.nanoTime());
            int number = i;
            long asked = System.nanoTime();
            disk.append(new byte[400], () -> {
                waits[number] = (System.nanoTime() - asked) / 1000;
                synced.countDown();
            });
            if (i % (perSecond / 2) == 0) {
                disk.checkpoint(new Changes(), () -> {});
            }
        }
        synced.await();
        long[] sorted = LongStream.of(waits).sorted().toArray();
        System.out.printf(
                "%6d batches/s: p50 %d us, p99 %d us, %.1f%% of a core%n",
                perSecond,
                sorted[waits.length / 2],
                sorted[waits.length * 99 / 100],
                (logCpuNanos() - cpu) / 1e7 / SECONDS);
    }

    private static long logCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("disk-log"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }
}
