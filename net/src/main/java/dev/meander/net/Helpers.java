package dev.meander.net;

import com.google.common.util.concurrent.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;

/** Threads that share a loop's work for a moment. They are made when first needed, and end after a minute unused. */
final class Helpers {
    /** About as long as it takes to sleep and be woken. */
    private static final long SPIN_NANOS = 100_000;

    private final ExecutorService pool;
    private long sleptNanos;

    Helpers(ThreadFactory threads) {
        this.pool = Executors.newCachedThreadPool(threads);
    }

    /** The caller runs the first task, and then any that no helper has started, so a busy machine costs it no wait. */
    void run(List<Runnable> tasks) {
        List<FutureTask<Void>> futures = new ArrayList<>(tasks.size());
        for (Runnable task : tasks) {
            futures.add(new FutureTask<>(task, null));
        }
        if (!pool.isShutdown()) {
            futures.subList(1, futures.size()).forEach(pool::execute);
        }
        futures.forEach(FutureTask::run);
        long began = System.nanoTime();
        for (FutureTask<Void> future : futures) {
            while (!future.isDone() && System.nanoTime() - began < SPIN_NANOS) {
                Thread.onSpinWait();
            }
            long spun = System.nanoTime();
            Futures.getUnchecked(future);
            sleptNanos += System.nanoTime() - spun;
        }
    }

    /** For how long the caller has waited for them in all. It was neither idle nor starved then. */
    long sleptNanos() {
        return sleptNanos;
    }

    void close() {
        pool.shutdown();
    }
}
