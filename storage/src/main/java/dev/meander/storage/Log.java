package dev.meander.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Group commit: one thread writes all that has queued up since its last sync, and syncs once. */
final class Log {
    private static final int MAX_GROUP_BYTES = 16 << 20;

    private sealed interface Entry {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Batch(byte[] bytes, Runnable ifFirst, Runnable synced) implements Entry {}

    private record Mark(long checkpoint, Runnable synced) implements Entry {}

    private record Barrier(CompletableFuture<Long> position) implements Entry {}

    private final Segments segments;
    private final Space space;
    private final Reporter reporter;
    private final GroupWriter writer;
    private final BlockingQueue<Entry> queue = new LinkedBlockingQueue<>();
    private final Thread thread;
    private volatile long end;
    private volatile SyncMonitor monitor = SyncMonitor.NONE;

    Log(Segments segments, long end, Space space, Reporter reporter) {
        this.segments = segments;
        this.space = space;
        this.reporter = reporter;
        this.writer = new GroupWriter(segments::write, end);
        this.end = end;
        this.thread = Thread.ofPlatform().name("disk-log").daemon().unstarted(() -> reporter.guard(this::run));
    }

    void start() {
        thread.start();
    }

    void setMonitor(SyncMonitor monitor) {
        this.monitor = monitor;
    }

    /** The position after the last synced group. */
    long end() {
        return end;
    }

    /** @param ifFirst runs before the group's other callbacks, if no batch comes before this one in its group */
    void append(byte[] batch, Runnable ifFirst, Runnable synced) {
        queue.add(new Batch(batch, ifFirst, synced));
    }

    /** Records that a checkpoint is durable, so that recovery notices if the store loses it. */
    void mark(long checkpoint, Runnable synced) {
        queue.add(new Mark(checkpoint, synced));
    }

    /** Gives the position between the batches appended so far and later ones, once the former are synced. */
    CompletableFuture<Long> barrier() {
        Barrier barrier = new Barrier(new CompletableFuture<>());
        queue.add(barrier);
        return barrier.position;
    }

    /** Waits for the thread to notice that the reporter has stopped. */
    void join() throws InterruptedException {
        queue.add(new Barrier(new CompletableFuture<>()));
        thread.join();
    }

    private void run() throws IOException, InterruptedException {
        while (!reporter.stopped()) {
            List<Entry> group = new ArrayList<>();
            int bytes = 0;
            Entry entry = queue.take();
            while (entry != null && !(entry instanceof Barrier)) {
                group.add(entry);
                int size = entry instanceof Batch batch ? GroupWriter.entryBytes(batch.bytes) : GroupWriter.MARK_BYTES;
                bytes = Math.addExact(bytes, size);
                entry = bytes < MAX_GROUP_BYTES ? queue.poll() : null;
            }
            if (!group.isEmpty()) {
                commit(group, bytes);
            }
            if (entry instanceof Barrier barrier) {
                barrier.position.complete(end);
            }
        }
    }

    private void commit(List<Entry> group, int bytes) throws IOException {
        space.retryWhileFull(() -> segments.extendTo(writer.endOfGroup(bytes)));
        List<Runnable> callbacks = new ArrayList<>(group.size() + 1);
        boolean first = true;
        SyncMonitor told = monitor;
        told.syncBegan();
        writer.begin(bytes);
        for (Entry entry : group) {
            if (entry instanceof Batch batch) {
                writer.batch(batch.bytes);
                if (first) {
                    callbacks.addFirst(batch.ifFirst);
                }
                first = false;
                callbacks.add(batch.synced);
            } else if (entry instanceof Mark mark) {
                writer.mark(mark.checkpoint);
                callbacks.add(mark.synced);
            }
        }
        writer.end();
        segments.sync();
        told.syncEnded();
        end = writer.position();
        reporter.deliver(callbacks);
    }
}
