package dev.meander.server.range.schedule;

import static dev.meander.server.base.Counters.Event.APPLIES_BESIDE_LOOP;

import dev.meander.protocol.Loop;
import dev.meander.server.base.Counters;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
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

/**
 * Applies the committed entries of several ranges on helper threads, while the loop goes on. Applying is nearly all cache
 * misses and waits for searches, and no two ranges share any state.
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

    /** Of the changed rows of a job whose buffer is kept for another. */
    private static final long MAX_REUSED_BYTES = 8 << 10;

    /** Of the changed rows of all unfinished jobs. A patch of a few bytes changes a whole row. */
    private static final long MAX_HELD_BYTES = 4 << 20;

    /** One range's next entries. */
    public interface Job {
        /** On any thread. Touches nothing but the range's own state. */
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
    private final List<Task> unfinished = new ArrayList<>();
    private final ArrayDeque<Changes> spare = new ArrayDeque<>();
    private long minBytes;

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

    /** Queues the job. {@link #start} must follow. An {@code exclusive} job needs the loop to do nothing else meanwhile. */
    public Task add(Job job, boolean exclusive) {
        Task task = new Task(job, exclusive);
        unfinished.add(task);
        queue.add(task.work);
        return task;
    }

    /** Wakes enough helpers for jobs of this size in all, and finishes the exclusive ones. */
    public void start(long bytes) {
        wake((int) Math.min(Math.min(helpers, unfinished.size()), 1 + bytes / BYTES_PER_THREAD));
        finish(task -> task.exclusive);
    }

    /** Returns whether there were any. */
    public boolean finishDone() {
        return finish(task -> task.work.isDone());
    }

    public void finishAll() {
        finish(_ -> true);
    }

    private boolean finish(Predicate<Task> which) {
        if (unfinished.isEmpty()) {
            return false;
        }
        List<Task> due = new ArrayList<>();
        for (Task task : unfinished) {
            if (!task.finished && which.test(task)) {
                due.add(task);
            }
        }
        // The helpers begin with the oldest.
        due.reversed().forEach(Task::runHere);
        due.forEach(Task::finish);
        // One that has failed stays, so that no checkpoint can follow.
        unfinished.removeIf(task -> task.finished);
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

    /** A job that has been queued. */
    public final class Task {
        private final Job job;
        private final boolean exclusive;
        private final Changes rows = spare.isEmpty() ? new Changes() : spare.removeLast();
        private final FutureTask<?> work;
        /** The loop has turned to it, though a helper may have begun. */
        private volatile boolean wanted;

        private boolean finished;

        private Task(Job job, boolean exclusive) {
            this.job = job;
            this.exclusive = exclusive;
            this.work = new FutureTask<>(this::apply, null);
            rows.setNumber(checkpoint.get().number());
        }

        private void apply() {
            if (heldBytes.get() < MAX_HELD_BYTES) {
                job.apply(rows);
                heldBytes.addAndGet(rows.bytes());
                if (!wanted) {
                    counters.count(APPLIES_BESIDE_LOOP);
                }
            }
        }

        private void runHere() {
            wanted = true;
            work.run();
        }

        /** Runs the job here if no helper has begun it, and otherwise waits for it. */
        public void finish() {
            if (finished) {
                return;
            }
            runHere();
            loop.join(work);
            finished = true;
            heldBytes.addAndGet(-rows.bytes());
            if (rows.bytes() <= MAX_REUSED_BYTES) {
                spare.add(rows);
            }
            checkpoint.get().takeRows(rows);
            job.finish();
        }
    }
}
