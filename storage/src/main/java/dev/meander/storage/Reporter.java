package dev.meander.storage;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Carries results from the disk's threads to the loop, until the first failure or the close. */
final class Reporter {
    interface Work {
        void run() throws Exception;
    }

    private final Executor loop;
    private final Consumer<Throwable> onFailure;
    private final AtomicBoolean stopped = new AtomicBoolean();

    Reporter(Executor loop, Consumer<Throwable> onFailure) {
        this.loop = loop;
        this.onFailure = onFailure;
    }

    void deliver(List<Runnable> callbacks) {
        try {
            loop.execute(() -> {
                for (Runnable callback : callbacks) {
                    if (!stopped()) {
                        callback.run();
                    }
                }
            });
        } catch (RejectedExecutionException loopHasEnded) {
            stop();
        }
    }

    /** Runs the work unless the disk has stopped, and stops the disk if it throws. */
    void guard(Work work) {
        try {
            if (!stopped()) {
                work.run();
            }
        } catch (Throwable failure) {
            if (!stopped.getAndSet(true)) {
                onFailure.accept(failure);
            }
        }
    }

    /** Waits for another disk thread's result, and throws if the disk stops first. */
    <T> T await(CompletableFuture<T> result, Space.Attempt meanwhile) throws IOException {
        while (true) {
            try {
                return result.get(50, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                checkRunning();
                meanwhile.run();
            } catch (InterruptedException | ExecutionException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    void checkRunning() {
        if (stopped()) {
            throw new IllegalStateException("the disk has stopped");
        }
    }

    boolean stopped() {
        return stopped.get();
    }

    void stop() {
        stopped.set(true);
    }
}
