package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.files.Durable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Prints events, and keeps the cursor that stands for just those. A signal does not part the two. */
final class CursorPrinter implements AutoCloseable {
    /** A pipe takes so much whole, or not at all. */
    private static final int PIECE_BYTES = 4096;

    /** After a signal, a reader that takes nothing for so long is not waited for. */
    private static final Duration STALL = Duration.ofSeconds(3);

    private final Terminal terminal;
    private final @Nullable Path file;
    private final Lock printing = new ReentrantLock(true);
    private final Thread onSignal = new Thread(this::stop);
    private volatile @Nullable String cursor;
    private volatile long printedNanos;

    CursorPrinter(Terminal terminal, @Nullable Path file, @Nullable String cursor) {
        this.terminal = terminal;
        this.file = file;
        this.cursor = cursor;
        Runtime.getRuntime().addShutdownHook(onSignal);
    }

    @Nullable
    String cursor() {
        return cursor;
    }

    /** @param next the cursor after these lines */
    void print(byte[] lines, String next) {
        printing.lock();
        try {
            for (int at = 0; at < lines.length; at += PIECE_BYTES) {
                terminal.write(Arrays.copyOfRange(lines, at, Math.min(lines.length, at + PIECE_BYTES)));
                terminal.flush();
                printedNanos = System.nanoTime();
            }
            cursor = next;
        } finally {
            printing.unlock();
        }
    }

    /** No event before this cursor is left to print. A crash repeats those that are printed after it. */
    void save(String reached) {
        cursor = reached;
        writeFile();
    }

    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(onSignal);
        } catch (IllegalStateException stopping) {
            return;
        }
        sayCursor();
    }

    /** Keeps the lock, so that nothing more is printed. */
    private void stop() {
        long before;
        do {
            before = printedNanos;
        } while (!Uninterruptibles.tryLockUninterruptibly(printing, STALL) && before != printedNanos);
        writeFile();
        sayCursor();
    }

    private synchronized void writeFile() {
        if (file != null && cursor != null) {
            try {
                if (terminal.out() instanceof Terminal.Syncable printed) {
                    printed.sync();
                }
                Durable.replace(file, (cursor + "\n").getBytes(UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void sayCursor() {
        if (file == null && cursor != null) {
            terminal.say("To go on: --cursor " + cursor);
        }
    }
}
