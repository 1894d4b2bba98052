package dev.meander.storage;

import com.google.common.io.Closer;
import dev.meander.geo.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Disk} in a folder. One thread writes the log, and one merges runs. A third applies checkpoints and reads
 * spans in the order asked, which is all the isolation that reads need. Both queues are bounded by their caller, who
 * sees what is pending.
 */
public final class FileDisk implements Disk, AutoCloseable {
    private static final long UPKEEP_MILLIS = 250;

    private final Closer resources;
    private final Reporter reporter;
    private final Space space;
    private final Store store;
    private final Segments segments;
    private final Log log;
    private final ScheduledExecutorService storeThread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("disk-store").daemon().factory());

    // The loop's own.
    private @Nullable Recovered recovered;
    private long checkpoints;
    private long appendedBatches;
    private long syncedBatches;

    private FileDisk(Closer resources, DataFolder folder, Reporter reporter, Segments.Medium medium)
            throws IOException {
        this.resources = resources;
        this.reporter = reporter;
        space = new Space(folder.root().resolve("ballast"), reporter);
        space.retryWhileFull(() -> Catalog.loadLibrary(folder.root()));
        folder.createIfAbsent(data -> {
            Catalog.create(data.resolve(DataFolder.CATALOG));
            new Segments(data.resolve(DataFolder.LOG), medium, 0).extendTo(0);
        });
        folder.verify();

        Catalog catalog = new Catalog(folder.data().resolve(DataFolder.CATALOG));
        resources.register(catalog::close);
        space.retryWhileFull(catalog::open);
        Checkpoint checkpoint = catalog.latest().checkpoint();
        segments = new Segments(folder.data().resolve(DataFolder.LOG), medium, checkpoint.logPosition());
        resources.register(segments::close);
        LogReader.Contents contents = LogReader.read(segments::sector, checkpoint.logPosition());
        if (contents.markedCheckpoint() > checkpoint.number()) {
            throw new DamagedDiskException("RocksDB holds checkpoint " + checkpoint.number() + ", but checkpoint "
                    + contents.markedCheckpoint() + " was durable");
        }
        store = new Store(folder.data().resolve(DataFolder.RUNS), catalog, space, reporter);
        resources.register(store::close);
        store.open();
        segments.settle(contents);
        recovered = new Recovered(catalog.records(), contents.batches());
        checkpoints = checkpoint.number();
        appendedBatches = checkpoint.batches() + contents.batches().size();
        syncedBatches = appendedBatches;
        space.check(0);
        log = new Log(segments, contents.end(), space, reporter);
        if (contents.markedCheckpoint() < checkpoints) {
            log.mark(checkpoints, () -> {});
        }
    }

    /**
     * Locks the folder, making it if need be, and reads it back. Waits if the disk is too full for that.
     *
     * @param onFailure called at most once, on a disk thread; given a {@link DamagedDiskException} only if stored bytes
     *     have failed their checksum
     * @throws IOException if the folder is in use, of another format version, or cannot be reached
     * @throws DamagedDiskException if it has lost anything that was safe
     */
    public static FileDisk open(Path dir, Executor loop, Consumer<Throwable> onFailure) throws IOException {
        return open(dir, loop, onFailure, Segments.Medium.STANDARD);
    }

    static FileDisk open(Path dir, Executor loop, Consumer<Throwable> onFailure, Segments.Medium medium)
            throws IOException {
        DataFolder folder = DataFolder.lock(dir);
        Closer resources = Closer.create();
        resources.register(folder::close);
        try {
            FileDisk disk = new FileDisk(resources, folder, new Reporter(loop, onFailure), medium);
            disk.start();
            return disk;
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Moves the data of a folder that is not open to a new subfolder, which it returns. The next open is empty. */
    public static Path setAside(Path dir) throws IOException {
        try (DataFolder folder = DataFolder.lock(dir)) {
            return folder.setAside();
        }
    }

    @Override
    public Recovered recover() {
        Recovered once = Objects.requireNonNull(recovered, "recover() was called before");
        recovered = null;
        return once;
    }

    @Override
    public long syncedBatches() {
        return syncedBatches;
    }

    @Override
    public void append(byte[] batch, Runnable synced) {
        if (!reporter.stopped()) {
            long number = ++appendedBatches;
            log.append(batch, () -> {
                syncedBatches = number;
                synced.run();
            });
        }
    }

    @Override
    public void checkpoint(Changes changes, Runnable durable) {
        long number = ++checkpoints;
        long batches = appendedBatches;
        CompletableFuture<Long> position = log.barrier();
        onStoreThread(() -> {
            Checkpoint checkpoint = new Checkpoint(number, batches, reporter.await(position));
            store.write(changes, checkpoint);
            log.mark(number, durable);
            space.unlessFull(() -> segments.recycle(checkpoint.logPosition(), log.end()));
            store.tendMerges();
        });
    }

    @Override
    public <T extends RowReader> void read(Span span, T reader, Consumer<T> done) {
        onStoreThread(() -> {
            store.read(span, reader);
            reporter.deliver(List.of(() -> done.accept(reader)));
        });
    }

    @Override
    public boolean hasRoom() {
        return space.hasRoom();
    }

    /** Finishes the work in hand and drops the rest, as a crash would. No callback starts afterwards. */
    @Override
    public void close() {
        reporter.stop();
        try {
            storeThread.close();
            log.join();
            resources.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The reporter takes failures.
    private void start() {
        log.start();
        storeThread.scheduleWithFixedDelay(
                () -> reporter.guard(this::upkeep), UPKEEP_MILLIS, UPKEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void upkeep() throws IOException {
        space.check(store.storedBytes());
        store.tendMerges();
        space.unlessFull(() -> segments.prepare(log.end()));
    }

    private void onStoreThread(Reporter.Work work) {
        if (!reporter.stopped()) {
            storeThread.execute(() -> reporter.guard(work));
        }
    }
}
