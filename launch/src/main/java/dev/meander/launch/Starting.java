package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.server.cluster.Refusals;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A process that has just been started.
 *
 * @param logStart how long its log was before
 */
record Starting(String name, Process process, Path log, long logStart) {
    /** What a server or gateway logs once it has bound all its ports. */
    static final String LISTENING = " listens on ";

    /** Whether it has ended because its cluster no longer has this server. */
    boolean hasLeft() {
        return !process.isAlive() && logged().contains(Refusals.DRAINED);
    }

    /** Throws with the process's last words if it has ended, unless it has left. */
    void requireAlive() {
        if (!process.isAlive() && !hasLeft()) {
            List<String> lines = logged().lines().toList();
            throw new LaunchException(name + " ended with status " + process.exitValue() + ". From " + log + ":\n  "
                    + String.join("\n  ", lines.subList(Math.max(0, lines.size() - 12), lines.size())));
        }
    }

    void awaitListening(Duration patience) {
        boolean listening = poll(patience, () -> {
            requireAlive();
            return logged().contains(LISTENING) || hasLeft();
        });
        if (!listening) {
            throw new LaunchException(name + " is not listening after " + patience.toSeconds() + " s; see " + log);
        }
    }

    /** False if the time ran out first. */
    static boolean poll(Duration patience, BooleanSupplier done) {
        long start = System.nanoTime();
        while (!done.getAsBoolean()) {
            if (System.nanoTime() - start > patience.toNanos()) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
        return true;
    }

    private String logged() {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(logStart);
            return new String(in.readNBytes(1 << 20), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
