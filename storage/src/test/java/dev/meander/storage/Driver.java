package dev.meander.storage;

import dev.meander.geo.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A disk whose loop is the test's own thread. */
final class Driver implements AutoCloseable {
    /** Tiny segments, so that a few batches cross and recycle them, and tiny slices. */
    static final Segments.Medium SMALL = new Segments.Medium(16, 64 << 10, Sync.DATA);

    final FileDisk disk;
    final Disk.Recovered recovered;
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    final List<Span> damage = new ArrayList<>();
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    Driver(Path dir, Segments.Medium medium) throws IOException {
        disk = FileDisk.open(dir, tasks::add, failures::add, medium);
        recovered = disk.recover();
        disk.onDamage(damage::add);
    }

    void append(byte[] batch) {
        await(done -> disk.append(batch, done));
    }

    void checkpoint(Changes changes) {
        await(done -> disk.checkpoint(changes, done));
    }

    List<String> read(Span span) {
        List<String> rows = new ArrayList<>();
        await(done -> disk.read(
                span,
                (key, name, value) -> rows.add(Model.describe(key, name, value)),
                r -> done.run(),
                Driver::damaged));
        return rows;
    }

    @SuppressWarnings("DoNotCallSuggester") // It is the callback of a read that must not fail.
    static void damaged() {
        throw new DamagedDiskException("a read met a bad block");
    }

    /** Throws the disk's failure, if that comes first. */
    void await(Consumer<Runnable> call) {
        AtomicBoolean done = new AtomicBoolean();
        call.accept(() -> done.set(true));
        if (!runUntil(() -> done.get() || !failures.isEmpty(), Duration.ofSeconds(60))) {
            throw new AssertionError("no callback");
        }
        if (!done.get()) {
            throw failures.element() instanceof RuntimeException e ? e : new IllegalStateException(failures.element());
        }
    }

    boolean runUntil(BooleanSupplier condition, Duration limit) {
        long start = System.nanoTime();
        try {
            while (!condition.getAsBoolean() && System.nanoTime() - start < limit.toNanos()) {
                Runnable task = tasks.poll(10, TimeUnit.MILLISECONDS);
                if (task != null) {
                    task.run();
                }
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        return condition.getAsBoolean();
    }

    @Override
    public void close() {
        disk.close();
    }
}
