package dev.meander.storage;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;

/** The wait for one synced batch, and the log thread's CPU for it. The argument is an empty folder. */
final class LogBench {
    private LogBench() {}

    public static void main(String[] args) throws Exception {
        long start = System.nanoTime();
        try (Driver driver = new Driver(Path.of(args[0]), Segments.Medium.STANDARD)) {
            System.out.printf("first open: %.0f ms%n", (System.nanoTime() - start) / 1e6);
            long thread = Thread.getAllStackTraces().keySet().stream()
                    .filter(candidate -> candidate.getName().equals("disk-log"))
                    .findAny()
                    .orElseThrow()
                    .threadId();
            for (int bytes : new int[] {300, 300, 4000, 64_000, 300, 4000, 64_000}) {
                long[] micros = new long[4000];
                long cpu = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread);
                for (int i = 0; i < micros.length; i++) {
                    start = System.nanoTime();
                    driver.append(new byte[bytes]);
                    micros[i] = (System.nanoTime() - start) / 1000;
                    if (i % 400 == 0) {
                        driver.checkpoint(new Changes());
                    }
                }
                cpu = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread) - cpu;
                Arrays.sort(micros);
                System.out.printf(
                        "%6d B: p50 %d us, p99 %d us, CPU %d us%n",
                        bytes, micros[2000], micros[3960], cpu / 1000 / micros.length);
            }
        }
    }
}
