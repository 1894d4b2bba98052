package dev.meander.launch;

import dev.meander.wire.Footprint;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;

/** Asks the system what a server's process and folder take, on a thread of its own, since a disk may hang. */
final class FootprintWatch implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    private final Thread watcher;
    private volatile Optional<Footprint> latest = Optional.empty();

    FootprintWatch(Path dir) {
        watcher = Thread.ofPlatform().name("footprint").daemon().unstarted(() -> watch(dir.toFile()));
        watcher.start();
    }

    Optional<Footprint> latest() {
        return latest;
    }

    private void watch(File folder) {
        try {
            while (true) {
                latest = Optional.of(Footprint.newBuilder()
                        .setProcess(residentBytes())
                        .setDisk(sizeOf(folder))
                        .setDiskFree(folder.getUsableSpace())
                        .build());
                Thread.sleep(PERIOD);
            }
        } catch (InterruptedException closed) {
            // Its work is over.
        }
    }

    /** Files come and go meanwhile, and one that has gone counts as empty. */
    private static long sizeOf(File file) {
        File[] inside = file.listFiles();
        return inside == null
                ? file.length()
                : Arrays.stream(inside).mapToLong(FootprintWatch::sizeOf).sum();
    }

    /** 0 except on Linux. */
    private static long residentBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                    .sum();
        } catch (IOException e) {
            return 0;
        }
    }

    @Override
    public void close() {
        watcher.interrupt();
    }
}
