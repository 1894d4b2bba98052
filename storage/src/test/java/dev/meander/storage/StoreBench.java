package dev.meander.storage;

import com.sun.management.OperatingSystemMXBean;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * What checkpoints cost the whole process, on Linux. Arguments: an empty folder, items, moves, moves per checkpoint.
 * An item is two rows, and a move three changes: its old ground row goes, and its new one and its home are written.
 */
final class StoreBench {
    private static final byte[] GROUND_VALUE = new byte[156];
    private static final byte[] HOME_VALUE = new byte[32];

    private final SplittableRandom random = new SplittableRandom(1);
    private final Path dir;
    private final long[] cells;
    private final int perCheckpoint;

    private StoreBench(Path dir, int items, int perCheckpoint) {
        this.dir = dir;
        this.cells = new long[items];
        this.perCheckpoint = perCheckpoint;
    }

    public static void main(String[] args) throws Exception {
        new StoreBench(Path.of(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[3]))
                .run(Integer.parseInt(args[2]));
    }

    private void run(int moves) throws Exception {
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            measure("insert, per row", 2L * cells.length, () -> write(driver, cells.length, false));
            measure("move, per row", 3L * moves, () -> write(driver, moves, true));
            for (int i = 0; i < 3; i++) {
                long start = i * (1L << 57);
                long width = (1L << 60) / cells.length * 100_000;
                load(driver, "load a range", new Span(new Key(start, 0), new Key(start + width, 0)));
            }
        }
        long start = System.nanoTime();
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD);
                Stream<Path> files = Files.walk(dir)) {
            System.out.printf("open: %.0f ms%n", (System.nanoTime() - start) / 1e6);
            System.out.printf(
                    "on disk: %d MB%n",
                    files.mapToLong(file -> file.toFile().length()).sum() / 1_000_000);
            load(driver, "load all", Span.ALL);
        }
    }

    private void write(Driver driver, int count, boolean move) throws InterruptedException {
        long slowest = 0;
        for (int done = 0; done < count; ) {
            Changes changes = new Changes();
            for (int end = Math.min(count, done + perCheckpoint); done < end; done++) {
                change(changes, move ? random.nextInt(cells.length) : done, move);
            }
            long items = move ? cells.length : done;
            changes.estimateLive(2 * items, items * (2 * 18 + GROUND_VALUE.length + HOME_VALUE.length - 2 * 24));
            long start = System.nanoTime();
            driver.checkpoint(changes);
            slowest = Math.max(slowest, System.nanoTime() - start);
        }
        System.out.printf("slowest checkpoint: %.0f ms%n", slowest / 1e6);
        // Merges that these writes started belong to their cost.
        for (long before = 0; cpuNanos() - before > 50_000_000; Thread.sleep(500)) {
            before = cpuNanos();
        }
    }

    private void change(Changes changes, int item, boolean move) {
        long hash = (item * 0x9E3779B97F4A7C15L) >>> 1;
        byte[] name = ByteBuffer.allocate(18).putInt(14, item).array();
        if (move) {
            changes.deleteRow(new Key(cells[item], hash), name);
        }
        cells[item] = move ? cells[item] + 1 + random.nextLong(1L << 40) : random.nextLong(1L << 60);
        changes.putRow(new Key(cells[item], hash), name, GROUND_VALUE);
        changes.putRow(Key.home(hash), name, HOME_VALUE);
    }

    private static void load(Driver driver, String title, Span span) {
        long[] rows = {0};
        long start = System.nanoTime();
        driver.await(
                done -> driver.disk.read(span, (key, name, value) -> rows[0]++, reader -> done.run(), Driver::damaged));
        System.out.printf("%s: %d rows in %.0f ms%n", title, rows[0], (System.nanoTime() - start) / 1e6);
    }

    private static void measure(String title, long rows, Reporter.Work work) throws Exception {
        long cpu = cpuNanos();
        long written = writtenBytes();
        long start = System.nanoTime();
        work.run();
        System.out.printf(
                "%s: %.2f us CPU, %d bytes written (%.1f s)%n",
                title,
                (cpuNanos() - cpu) / 1e3 / rows,
                (writtenBytes() - written) / rows,
                (System.nanoTime() - start) / 1e9);
    }

    private static long cpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    private static long writtenBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith("wchar: "))
                .mapToLong(line -> Long.parseLong(line.substring(7)))
                .sum();
    }
}
