package dev.meander.client;

import dev.meander.protocol.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;

/** A loop whose time passes only as its tasks say. */
final class VirtualLoop implements Loop {
    static final long MS = 1_000_000;

    private record Task(long at, long order, Runnable body) {}

    /** As a real loop does. */
    boolean carriesOnAfterErrors;

    /** A measure of work that is the same on every machine. */
    long clockReads;

    long tasksRun;

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
    private final RandomGenerator random;
    private long now;
    private long order;

    VirtualLoop(long seed) {
        random = new SplittableRandom(seed);
    }

    @Override
    public long nanos() {
        clockReads++;
        return now;
    }

    @Override
    public long wallMicros() {
        throw new AssertionError("the client has no use for the wall clock");
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        tasks.add(new Task(now + Math.max(0, delayNanos), order++, task));
    }

    /** The running task takes this long, and all others wait. */
    void spend(long nanos) {
        now += nanos;
    }

    void runFor(long nanos) {
        CompletableFuture<Boolean> over = new CompletableFuture<>();
        schedule(nanos, () -> over.complete(true));
        runUntil(over, Long.MAX_VALUE);
    }

    <T> T await(CompletableFuture<T> future) {
        runUntil(future, now + 120_000 * MS);
        try {
            return future.join();
        } catch (CompletionException e) {
            throw (RuntimeException) e.getCause();
        }
    }

    private void runUntil(CompletableFuture<?> future, long limit) {
        while (!future.isDone()) {
            Task task = tasks.poll();
            if (task == null || task.at > limit) {
                throw new AssertionError("the call never ended");
            }
            now = Math.max(now, task.at);
            tasksRun++;
            try {
                task.body.run();
            } catch (OutOfMemoryError | LinkageError e) {
                if (!carriesOnAfterErrors) {
                    throw e;
                }
            }
        }
    }
}
