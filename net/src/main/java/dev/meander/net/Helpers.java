package dev.meander.net;

import com.google.common.util.concurrent.Futures;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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

    /** Does nothing once they are closed. */
    void fork(Runnable task) {
        if (!pool.isShutdown()) {
            pool.execute(task);
        }
    }

    void join(Future<?> work) {
        if (work.isDone()) {
            Futures.getUnchecked(work);
            return;
        }
        long began = System.nanoTime();
        while (!work.isDone() && System.nanoTime() - began < SPIN_NANOS) {
            Thread.onSpinWait();
        }
        long spun = System.nanoTime();
        Futures.getUnchecked(work);
        sleptNanos += System.nanoTime() - spun;
    }

    /** For how long the caller has waited for them in all. It was neither idle nor starved then. */
    long sleptNanos() {
        return sleptNanos;
    }

    void close() {
        pool.shutdown();
    }
}
