package dev.meander.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Closer;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Disk} in a folder. One thread writes the log. Another applies checkpoints and begins reads in the order
 * asked, which is all the isolation that reads need; reads and merges then run on threads of their own. The queues are
 * bounded by their caller, who sees what is pending.
 */
public final class FileDisk implements Disk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
    private static final long UPKEEP_MILLIS = 250;

    /** A spare segment of the log is deleted every so many upkeeps. A busy log makes it again, which costs little. */
    private static final int UPKEEPS_PER_SPARE = 40;

    private final Closer resources;
    private final boolean readOnly;
    private final Reporter reporter;
    private final Space space;
    private final Store store;
    private final HistoryFile history;
    private final Segments segments;
    private final Log log;
    private final Workers workers;
    private long upkeeps;

    /** The writes that must come before any other. Null once they are done, since it holds all that was read. */
    private volatile @Nullable Settling settling;

    private interface Settling {
        void run(Space.Patience patience) throws IOException;
    }

    // The loop's own.
    private @Nullable Recovered recovered;
    private long checkpoints;
    private long appendedBatches;
    private long syncedBatches;

    private FileDisk(Closer resources, DataFolder folder, Reporter reporter, Segments.Medium medium, boolean readOnly)
            throws IOException {
        this.resources = resources;
        this.readOnly = readOnly;
        this.reporter = reporter;
        space = new Space(folder.root().resolve("ballast"), reporter);
        workers = new Workers(reporter);
        history = new HistoryFile(folder.data(), space);
        folder.createIfAbsent(medium);
        // All is read before anything is changed, so a folder that is refused stays as it was.
        StoredData stored = new StoredData(folder.data(), medium, readOnly);
        RunFiles files = new RunFiles(folder.data().resolve(DataFolder.RUNS), stored.runs, space, reporter, workers);
        resources.register(files::close);
        segments = stored.segments;
        resources.register(segments::close);
        Recovered found = stored.recovered();
        recovered = new Recovered(found.records(), found.batches(), found.doubtfulTail(), readOnly);
        LogReader.Contents contents = stored.log;
        Manifest manifest = new Manifest(folder.data(), stored.manifest);
        Checkpoint checkpoint = manifest.latest().checkpoint();
        if (!readOnly && contents.doubtful()) {
            LOG.warn("the log fails its checksum at its end, sector {}, and is cut there", contents.end());
        }
        settling = patience -> {
            patience.run(() -> folder.migrate(stored.manifest));

            // What was read may be in the page cache alone. And the doubt must be on record before its cause is erased.
            Commit again =
                    new Commit(manifest.latest().sequence() + 1, checkpoint, found.doubtfulTail(), stored.runs.ids());
            patience.run(() -> manifest.write(again, Map.of()));
            files.deleteStrays();
            history.mend();
            segments.settle(contents, patience);
        };
        store = new Store(files, stored.runs, manifest, medium.leastSliceBytes(), space, reporter, workers);
        checkpoints = checkpoint.number();
        appendedBatches = checkpoint.batches() + contents.batches().size();
        syncedBatches = appendedBatches;
        log = new Log(segments, readOnly ? contents.end() : Segments.settledEnd(contents), space, reporter);
        if (contents.markedCheckpoint() < checkpoints) {
            log.mark(checkpoints, () -> {});
        }
    }

    /**
     * Locks the folder, making it if need be, and reads it back. See {@link #awaitsRoom} for a disk that is full.
     *
     * @param onFailure called at most once, on a disk thread, if a file cannot be read or written
     * @throws IOException if the folder is in use, of another format version, or cannot be reached
     * @throws DamagedDiskException if the manifest is lost, or a part of the log before its last group
     */
    public static FileDisk open(Path dir, Executor loop, Consumer<Throwable> onFailure) throws IOException {
        return open(dir, loop, onFailure, Segments.Medium.STANDARD);
    }

    /**
     * Opens a folder that {@link #open} has found damaged, with what is left of it, so that its server can answer for it
     * until its ranges are whole elsewhere. Its data is never changed: checkpoints are dropped, and nothing may be logged.
     *
     * @throws DamagedDiskException if the manifest is lost, so that nothing is left
     */
    public static FileDisk openDamaged(Path dir, Executor loop, Consumer<Throwable> onFailure) throws IOException {
        return open(dir, loop, onFailure, Segments.Medium.STANDARD, true);
    }

    static FileDisk open(Path dir, Executor loop, Consumer<Throwable> onFailure, Segments.Medium medium)
            throws IOException {
        return open(dir, loop, onFailure, medium, false);
    }

    private static FileDisk open(
            Path dir, Executor loop, Consumer<Throwable> onFailure, Segments.Medium medium, boolean readOnly)
            throws IOException {
        DataFolder folder = DataFolder.lock(dir);
        Closer resources = Closer.create();
        resources.register(folder::close);
        try {
            FileDisk disk = new FileDisk(resources, folder, new Reporter(loop, onFailure), medium, readOnly);
            if (readOnly) {
                disk.settling = null;
                disk.space.check(disk.store.storedBytes());
            } else {
                disk.start();
            }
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

    public void setSyncMonitor(SyncMonitor monitor) {
        log.setMonitor(monitor);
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
        checkState(!readOnly, "a disk that has lost writes must promise nothing more");
        if (!reporter.stopped()) {
            long number = ++appendedBatches;
            log.append(batch, () -> syncedBatches = number, synced);
        }
    }

    @Override
    public void checkpoint(Changes changes, Runnable durable) {
        if (readOnly) {
            reporter.deliver(List.of(durable));
            return;
        }
        long number = ++checkpoints;
        long batches = appendedBatches;
        CompletableFuture<Long> position = log.barrier();
        workers.onStoreThread(() -> {
            Checkpoint checkpoint = new Checkpoint(number, batches, reporter.await(position, this::whileLogIsBusy));
            history.write(changes.historyEdits(), () -> store.write(changes, checkpoint));
            space.measure();
            log.mark(number, durable);
            space.unlessFull(() -> segments.recycle(checkpoint.logPosition(), log.end()));
            store.startMerges();
        });
    }

    private void whileLogIsBusy() throws IOException {
        if (space.isAwaited()) {
            store.makeRoom();
        }
    }

    @Override
    public void giveUp(BiPredicate<Key, byte[]> rows, long ageNanos) {
        store.giveUp(rows, ageNanos);
    }

    @Override
    public <T extends RowReader> void read(Span span, T reader, Consumer<T> done, Runnable damaged) {
        workers.onStoreThread(() -> store.read(span, reader, () -> done.accept(reader), damaged));
    }

    @Override
    public <T extends RowReader> void readStored(List<Span> spans, T reader, Consumer<T> done, Runnable damaged) {
        store.readStored(spans, reader, () -> done.accept(reader), damaged);
    }

    @Override
    public <T extends RowReader> void readDurable(Span span, T reader, Consumer<T> done, Runnable damaged) {
        store.readDurable(span, reader, () -> done.accept(reader), damaged);
    }

    @Override
    public void readHistory(long offset, int length, Consumer<byte[]> done) {
        workers.readBlocks(() -> {
            byte[] bytes = history.read(offset, length);
            reporter.deliver(List.of(() -> done.accept(bytes)));
        });
    }

    @Override
    public View view(Span span) {
        return store.view();
    }

    @Override
    public Stage stage(Span span) {
        return store.stage(span);
    }

    @Override
    public long bytesIn(Span span) {
        return store.latest().bytesIn(span);
    }

    @Override
    public Span blocksAround(Span span) {
        return store.latest().blocksAround(span);
    }

    @Override
    public Predicate<Span> mayHoldLayers(List<byte[]> prefixes) {
        int[] layers = prefixes.stream()
                .mapToInt(prefix -> LayerBits.of(prefix, 0, prefix.length))
                .toArray();
        return span -> store.latest().mayHoldLayer(span, layers);
    }

    @Override
    public long indexBytes() {
        return store.latest().indexBytes();
    }

    @Override
    public void onDamage(Consumer<Span> listener) {
        workers.onStoreThread(() -> store.onDamage(listener));
    }

    @Override
    public long scrubRead() {
        return store.scrubRead();
    }

    @Override
    public boolean hasRoom() {
        return space.hasRoom() && !awaitsRoom();
    }

    @Override
    public boolean hasRoomToSpare() {
        return space.hasRoomToSpare();
    }

    @Override
    public long freeBytes() {
        return space.freeBytes();
    }

    @Override
    public long bytesForNewReplicas() {
        return space.bytesForNewReplicas();
    }

    @Override
    public boolean hasRoomToCatchUp() {
        return space.hasHalfTheReserve() && !awaitsRoom();
    }

    @Override
    public boolean waitsForRoom() {
        return space.isAwaited();
    }

    @Override
    public boolean awaitsRoom() {
        return settling != null;
    }

    /** Finishes the work in hand and drops the rest, as a crash would. No callback starts afterwards. */
    @Override
    public void close() {
        reporter.stop();
        try {
            workers.close();
            log.join();
            resources.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void start() throws IOException {
        try {
            settleAndStart(space::failIfFull);
        } catch (Space.NoRoomException e) {
            // Checkpoints queue behind it, and the log has no thread yet.
            workers.onStoreThread(() -> settleAndStart(space::retryWhileFull));
        }
    }

    private void settleAndStart(Space.Patience patience) throws IOException {
        Objects.requireNonNull(settling).run(patience);
        space.check(store.storedBytes());
        settling = null;
        log.start();
        workers.repeatOnStoreThread(UPKEEP_MILLIS, this::upkeep);
    }

    private void upkeep() throws IOException {
        space.check(store.storedBytes());
        store.startMerges();
        store.scrub();
        if (!space.hasRoomToSpare()) {
            segments.dropSpares(log.end());
        } else if (++upkeeps % UPKEEPS_PER_SPARE == 0) {
            segments.dropSpare(log.end());
        }
        space.unlessFull(() -> segments.prepare(log.end()));
    }
}
