package dev.meander.server.range.schedule;

import static dev.meander.server.base.Counters.Event.APPLIES_BESIDE_LOOP;

import dev.meander.protocol.Loop;
import dev.meander.server.base.Counters;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.server.range.state.Lookahead;
import dev.meander.storage.Changes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the committed entries of several ranges on helper threads, while the loop goes on. Applying is nearly all cache
 * misses and waits for searches, and no two ranges share any state.
 *
 * <p>A round's jobs form a <em>batch</em>, or several if they are large. One thread applies a batch, so that the cache misses
 * of its jobs overlap, and the loop pays for one hand-over.
 *
 * <p>A range's state belongs to its job until the loop has {@linkplain Task#finish finished} that. The loop does so when it
 * finds the job done, or earlier if it needs the state.
 */
public final class ParallelApply {
    /** Some four writes. For fewer, waking a thread costs the loop as much as applying them. */
    private static final long MIN_BYTES = 1 << 10;

    /** Some hundred writes, where a helper would take its core from the searches. */
    private static final long MIN_BYTES_ON_FEW_CORES = 48 << 10;

    /** One each for the loop and a helper, and two for searches. */
    private static final int AMPLE_CORES = 4;

    /** About half a millisecond of work, for which a further thread is woken. */
    private static final long BYTES_PER_THREAD = 12 << 10;

    /** Some thirty writes. More overlap no better, and the loop may have to wait for a whole batch. */
    private static final long BATCH_BYTES = 6 << 10;

    /** Of the changed rows of a batch whose buffer is kept for another. */
    private static final long MAX_REUSED_BYTES = 32 << 10;

    /** Of the changed rows of all unfinished jobs. A patch of a few bytes changes a whole row. */
    private static final long MAX_HELD_BYTES = 4 << 20;

    /** One range's next entries. */
    public interface Job {
        /** Of the entries. */
        long bytes();

        /** On any thread, first. Reads a few lines that {@link #prefetch} will need, and returns something that depends on them. */
        int touch();

        /** On the same thread, next. */
        void prefetch(Lookahead lookahead);

        /** On the same thread, last. Touches nothing but the range's own state. */
        void apply(Changes changes);

        /** On the loop, afterwards. Also if {@link #apply} was left out for lack of room. */
        void finish();
    }

    private final Loop loop;
    private final Settings settings;
    private final Counters counters;
    private final int helpers;
    private final Supplier<Changes> checkpoint;
    private final Queue<FutureTask<?>> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger awake = new AtomicInteger();
    private final AtomicLong heldBytes = new AtomicLong();
    private final List<Batch> unfinished = new ArrayList<>();
    private final ArrayDeque<Changes> spare = new ArrayDeque<>();
    private long minBytes;

    // The batches that still take jobs.
    private @Nullable Batch shared;
    private @Nullable Batch exclusive;

    /** The changed rows go to the changes of the next {@code checkpoint}. */
    public ParallelApply(Loop loop, Settings settings, Counters counters, Supplier<Changes> checkpoint) {
        this.loop = loop;
        this.settings = settings;
        this.counters = counters;
        this.helpers = settings.applyThreads(loop.processors()) - 1;
        this.checkpoint = checkpoint;
        setCores(1);
    }

    /** This server's share of its machine's. */
    public void setCores(double cores) {
        long chosen = settings.get(Setting.APPLY_SHARE_BYTES);
        minBytes = chosen > 0 ? chosen : cores >= AMPLE_CORES ? MIN_BYTES : MIN_BYTES_ON_FEW_CORES;
    }

    public boolean hasThreads() {
        return helpers > 0;
    }

    /** If entries of this size in all are not, each range applies its own in its turn. */
    public boolean isWorthSharing(long bytes) {
        return bytes >= minBytes || (bytes > 0 && awake.get() > 0);
    }

    /** Queues the job. {@link #start} must follow. An exclusive job needs the loop to do nothing else meanwhile. */
    public Task add(Job job, boolean isExclusive) {
        Batch batch = isExclusive ? exclusive : shared;
        if (batch == null || batch.closed) {
            batch = new Batch(isExclusive);
            unfinished.add(batch);
            shared = isExclusive ? shared : batch;
            exclusive = isExclusive ? batch : exclusive;
        }
        return batch.add(job);
    }

    /** Wakes enough helpers for jobs of this size in all, and finishes the exclusive ones. */
    public void start(long bytes) {
        for (int i = 0; i < unfinished.size(); i++) {
            unfinished.get(i).close();
        }
        shared = null;
        exclusive = null;
        wake((int) Math.min(Math.min(helpers, unfinished.size()), 1 + bytes / BYTES_PER_THREAD));
        finish(batch -> batch.isExclusive);
    }

    /** Returns whether there were any. */
    public boolean finishDone() {
        return finish(batch -> batch.work.isDone());
    }

    public void finishAll() {
        finish(_ -> true);
    }

    private boolean finish(Predicate<Batch> which) {
        if (unfinished.isEmpty()) {
            return false;
        }
        List<Batch> due = new ArrayList<>();
        for (Batch batch : unfinished) {
            if (batch.unfinishedTasks > 0 && which.test(batch)) {
                due.add(batch);
            }
        }
        // The helpers begin with the oldest.
        due.reversed().forEach(Batch::runHere);
        due.forEach(batch -> batch.tasks.forEach(Task::finish));
        // One that has failed stays, so that no checkpoint can follow.
        unfinished.removeIf(batch -> batch.unfinishedTasks == 0);
        return !due.isEmpty();
    }

    private void wake(int wanted) {
        for (int more = wanted - awake.get(); more > 0; more--) {
            awake.incrementAndGet();
            loop.fork(this::help);
        }
    }

    private void help() {
        for (FutureTask<?> work = queue.poll(); work != null; work = queue.poll()) {
            work.run();
        }
        awake.decrementAndGet();
        loop.execute(() -> {
            finishDone();
            // A job may have come between its last look and its end.
            wake(queue.isEmpty() ? 0 : 1);
        });
    }

    /** Jobs that one thread applies together. */
    private final class Batch {
        final boolean isExclusive;
        final List<Task> tasks = new ArrayList<>();
        final FutureTask<?> work = new FutureTask<>(this::apply, null);
        int unfinishedTasks;

        /** It takes no more jobs, and any thread may begin it. */
        boolean closed;

        private final Changes rows = spare.isEmpty() ? new Changes() : spare.removeLast();
        private long bytes;
        private boolean rowsTaken;

        /** The loop has turned to it, though a helper may have begun. */
        private volatile boolean wanted;

        @SuppressWarnings("UnusedVariable") // keeps the reads from being optimised away
        private int sink;

        Batch(boolean isExclusive) {
            this.isExclusive = isExclusive;
            rows.setNumber(checkpoint.get().number());
        }

        Task add(Job job) {
            Task task = new Task(job, this);
            tasks.add(task);
            unfinishedTasks++;
            bytes += job.bytes();
            if (bytes >= BATCH_BYTES) {
                close();
            }
            return task;
        }

        void close() {
            if (!closed) {
                closed = true;
                queue.add(work);
            }
        }

        private void apply() {
            for (int i = 0; i < tasks.size(); i++) {
                sink += tasks.get(i).job.touch();
            }
            Lookahead lookahead = new Lookahead();
            tasks.forEach(task -> task.job.prefetch(lookahead));
            lookahead.run();
            int applied = 0;
            while (applied < tasks.size() && heldBytes.get() + rows.bytes() < MAX_HELD_BYTES) {
                tasks.get(applied++).job.apply(rows);
            }
            heldBytes.addAndGet(rows.bytes());
            if (!wanted) {
                counters.add(APPLIES_BESIDE_LOOP, applied);
            }
        }

        void runHere() {
            closed = true;
            wanted = true;
            work.run();
        }

        /** Runs it here if no helper has begun it, and otherwise waits for it. */
        void takeRows() {
            if (rowsTaken) {
                return;
            }
            runHere();
            loop.join(work);
            rowsTaken = true;
            heldBytes.addAndGet(-rows.bytes());
            if (rows.bytes() <= MAX_REUSED_BYTES) {
                spare.add(rows);
                checkpoint.get().takeRows(rows);
            } else {
                checkpoint.get().addAll(rows);
            }
        }
    }

    /** A job that has been queued. */
    public static final class Task {
        private final Job job;
        private final Batch batch;
        private boolean finished;

        private Task(Job job, Batch batch) {
            this.job = job;
            this.batch = batch;
        }

        /** Has its whole batch applied first. */
        public void finish() {
            if (!finished) {
                batch.takeRows();
                finished = true;
                batch.unfinishedTasks--;
                job.finish();
            }
        }
    }
}
