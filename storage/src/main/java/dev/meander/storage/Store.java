package dev.meander.storage;

import dev.meander.geo.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint's rows, as a stack of sorted {@link Run}s. Each checkpoint adds one, and a thread of its own merges
 * them. All else happens on the caller's one thread, so no run is deleted under a read.
 */
final class Store implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Store.class);

    /** With this many, checkpoints wait for the merge in hand. */
    private static final int MAX_RUNS = 12 * Merge.WIDTH;

    private static final long PAUSE_WHEN_FULL_NANOS = 10_000_000_000L;

    /** The result is empty if the disk was too full. */
    private record Merging(Merge merge, MergePace pace, CompletableFuture<Optional<Run>> result) {}

    private final Path dir;
    private final Catalog catalog;
    private final Space space;
    private final Reporter reporter;
    private final List<Run> runs = new ArrayList<>();
    private final ByteBuffer checkpointBuffer = RunWriter.newBuffer();
    private final ByteBuffer mergeBuffer = RunWriter.newBuffer();
    private final ExecutorService mergeThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("disk-merge").daemon().factory());
    private long lastRun;
    /** Unknown until the first checkpoint, which a server makes as it starts. */
    private long liveBytes = Long.MAX_VALUE;

    private @Nullable Merging merging;
    private long nextMergeNanos = System.nanoTime();

    Store(Path dir, Catalog catalog, Space space, Reporter reporter) {
        this.dir = dir;
        this.catalog = catalog;
        this.space = space;
        this.reporter = reporter;
    }

    /** Opens the catalog's runs, and only then deletes what a crash left beside them. */
    void open() throws IOException {
        List<Long> ids = catalog.latest().runs();
        for (long id : ids) {
            runs.add(Run.open(dir, id));
            lastRun = Math.max(lastRun, id);
        }
        List<Path> live = ids.stream().map(id -> Run.path(dir, id)).toList();
        try (Stream<Path> files = Files.list(dir)) {
            for (Path stray : files.filter(file -> !live.contains(file)).toList()) {
                Files.delete(stray);
            }
        }
    }

    long storedBytes() {
        return Merge.bytes(runs);
    }

    /** Atomic and durable. */
    void write(Changes changes, Checkpoint checkpoint) throws IOException {
        liveBytes = changes.liveBytes();
        NetChanges net = NetChanges.of(changes);
        if (net.touchesRows()) {
            long id = ++lastRun;
            space.retryWhileFull(() -> {
                try (RunWriter out = new RunWriter(dir, id, checkpointBuffer)) {
                    net.writeRows(out);
                    runs.add(out.finish(0, net.erased.spans()));
                }
            });
            if (merging != null) {
                merging.pace.runAdded(runs.getLast().bytes());
            }
        }
        commit(checkpoint, net.records);
    }

    void read(Span span, Disk.RowReader reader) {
        MergedRows rows = new MergedRows(runs, span);
        for (PackedRow row = rows.next(); row != null; row = rows.next()) {
            if (!row.isDeletion()) {
                reader.row(row.key(), row.name(), row.value());
            }
        }
        reader.end();
    }

    /** Commits a merge that has ended, and starts one that is due. */
    void tendMerges() throws IOException {
        Merging running = merging;
        if (running != null && (running.result.isDone() || runs.size() >= MAX_RUNS)) {
            Optional<Run> result = reporter.await(running.result);
            merging = null;
            if (result.isPresent()) {
                replace(running.merge.inputs(), result.get());
            } else {
                nextMergeNanos = System.nanoTime() + PAUSE_WHEN_FULL_NANOS;
            }
        }
        if (merging == null && System.nanoTime() - nextMergeNanos >= 0) {
            for (Merge merge : Merge.due(runs, liveBytes)) {
                if (space.fits(merge.bytes())) {
                    start(merge);
                    return;
                }
            }
        }
    }

    /** The reporter has stopped by now, which ends a merge. */
    @Override
    public void close() throws IOException {
        mergeThread.close();
        if (merging != null) {
            merging.result.getNow(Optional.empty()).ifPresent(runs::add);
        }
        for (Run run : runs) {
            run.close();
        }
    }

    private void start(Merge merge) {
        long id = ++lastRun;
        CompletableFuture<Optional<Run>> result = new CompletableFuture<>();
        MergePace pace = new MergePace(MAX_RUNS / 4 - runs.size(), System.nanoTime());
        merging = new Merging(merge, pace, result);
        mergeThread.execute(() -> reporter.guard(() -> {
            boolean written = space.unlessFull(() -> {
                try (RunWriter out = new RunWriter(dir, id, mergeBuffer)) {
                    result.complete(Optional.of(merge.run(out, read -> rest(pace, read))));
                }
            });
            if (!written) {
                result.complete(Optional.empty());
            }
        }));
    }

    private void rest(MergePace pace, long readBytes) {
        reporter.checkRunning();
        LockSupport.parkNanos(pace.restNanos(readBytes, System.nanoTime()));
    }

    private void replace(List<Run> inputs, Run result) throws IOException {
        int from = Collections.indexOfSubList(runs, inputs);
        List<Run> slot = runs.subList(from, from + inputs.size());
        slot.clear();
        slot.add(result);
        commit(catalog.latest().checkpoint(), Map.of());
        for (Run input : inputs) {
            DeletedFile deleted = input.delete();
            mergeThread.execute(() -> free(deleted));
        }
    }

    private void free(DeletedFile deleted) {
        MergePace pace = new MergePace(1, System.nanoTime());
        try (deleted) {
            reporter.guard(() -> space.unlessFull(() -> deleted.shrink(() -> rest(pace, 0))));
        } catch (IOException e) {
            LOG.warn("a deleted run could not be closed", e);
        }
    }

    private void commit(Checkpoint checkpoint, Map<Long, Optional<byte[]>> records) throws IOException {
        List<Long> ids = runs.stream().map(run -> run.id).toList();
        Catalog.Commit commit = new Catalog.Commit(catalog.latest().sequence() + 1, checkpoint, ids);
        space.retryWhileFull(() -> catalog.write(commit, records));
    }
}
