package dev.meander.storage;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The store's own thread, and those to which it gives all that takes long. A failure on any stops the disk. */
final class Workers {
    /** Each has one small read at the device, and an SSD needs many at once to reach its speed. */
    private static final int BLOCK_THREADS = 32;

    interface Outcome<T> {
        void accept(T result) throws IOException;
    }

    private final Reporter reporter;
    private final ScheduledExecutorService store = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("disk-store").daemon().factory());
    private final ExecutorService reads = Executors.newFixedThreadPool(
            Disk.MOST_READS, Thread.ofPlatform().name("disk-read-", 1).daemon().factory());

    /** This kind of pool wakes the thread that slept last, so a light load keeps to a few warm ones. */
    private final ExecutorService blockReads = new ForkJoinPool(
            BLOCK_THREADS,
            pool -> {
                ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
                thread.setName("disk-block");
                return thread;
            },
            null,
            true);

    /** Its callers bound it: one merge for each level, one slice, one thinning, one step of the scrub, one file being freed. */
    private final ExecutorService upkeep = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("disk-merge-", 1).daemon().factory());

    private final Queue<Reporter.Work> chores = new ConcurrentLinkedQueue<>();

    Workers(Reporter reporter) {
        this.reporter = reporter;
    }

    /** In the order asked. */
    void onStoreThread(Reporter.Work work) {
        try {
            store.execute(() -> reporter.guard(work));
        } catch (RejectedExecutionException closed) {
            reporter.stop();
        }
    }

    /** On the store's thread too, but also in the middle of work that waits for space. */
    void chore(Reporter.Work work) {
        chores.add(work);
        onStoreThread(this::runChores);
    }

    /** Only for the store's thread. */
    void runChores() {
        for (Reporter.Work work = chores.poll(); work != null; work = chores.poll()) {
            reporter.guard(work);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The reporter takes failures.
    void repeatOnStoreThread(long millis, Reporter.Work work) {
        store.scheduleWithFixedDelay(() -> reporter.guard(work), millis, millis, TimeUnit.MILLISECONDS);
    }

    /** The outcome is a {@link #chore}. */
    <T> void read(Callable<T> work, Outcome<T> outcome) {
        run(reads, work, outcome);
    }

    /** From any thread. */
    void read(Reporter.Work work) {
        if (!reporter.stopped()) {
            reads.execute(() -> reporter.guard(work));
        }
    }

    /** The outcome is a {@link #chore}. */
    <T> void inBackground(Callable<T> work, Outcome<T> outcome) {
        run(upkeep, work, outcome);
    }

    /** For short reads, which must not wait behind those of whole ranges. */
    void readBlocks(Reporter.Work work) {
        if (!reporter.stopped()) {
            blockReads.execute(() -> reporter.guard(work));
        }
    }

    /** Waits for the work in hand. The reporter has stopped by now, so no more begins. */
    void close() {
        store.close();
        reads.close();
        blockReads.close();
        upkeep.close();
    }

    private <T> void run(ExecutorService threads, Callable<T> work, Outcome<T> outcome) {
        threads.execute(() -> reporter.guard(() -> {
            T result = work.call();
            chore(() -> outcome.accept(result));
        }));
    }
}
