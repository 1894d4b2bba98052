package dev.meander.protocol;

import com.google.common.util.concurrent.Futures;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The one thread that owns a server's or a client's state, with its clocks and randomness. Code that takes nothing else
 * from the world runs unchanged in the simulator. Only {@link #execute}, {@link #nanos} and {@link #inLoop} may be called from other
 * threads.
 */
public interface Loop extends Executor {
    /**
     * Monotonic, never negative, and the same on all loops of a process, so its readings may pass between them. It runs while
     * the process is paused, but may stop while the whole machine is.
     */
    long nanos();

    /** Equal for all loops on one machine, and never 0. */
    default int machine() {
        return 1;
    }

    /** For how long the machine has been up, asleep or not, and a number for this boot of it; 0 if it cannot tell. */
    record Uptime(long boot, long millis) {}

    /** Unlike {@link #nanos}, it goes on over a restart of the process. */
    default Uptime uptime() {
        return new Uptime(0, 0);
    }

    /** Of the whole machine, also where this process may use only some. */
    default int machineCores() {
        return 1;
    }

    /** May jump either way: nothing's safety may rest on it. */
    long wallMicros();

    RandomGenerator random();

    /** Runs the task after the input that has already been read, which is what lets work form batches. */
    @Override
    void execute(Runnable task);

    /**
     * For the next part of long work, from the loop only. It gives way to the input that has come meanwhile, to the
     * tasks that this input starts, and to their replies.
     */
    default void executeLast(Runnable task) {
        execute(task);
    }

    /** Whether other threads answer the searches, so that long work here keeps none waiting. */
    default boolean hasReadThreads() {
        return false;
    }

    /** How many threads could run at once. */
    default int processors() {
        return 1;
    }

    /** From any thread: whether it is this one. */
    default boolean inLoop() {
        return true;
    }

    /** From the loop only. Runs a short task on another thread, if it has one. The task must not throw. */
    default void fork(Runnable task) {
        execute(task);
    }

    /** From the loop only. Waits for work that a {@link #fork} has begun, and throws if that has. */
    default void join(Future<?> work) {
        Futures.getUnchecked(work);
    }

    /**
     * From the loop only. Does long work on another thread, if it has one, and gives the result to a later task here. The
     * work must read nothing that the loop changes.
     */
    default <T> void compute(Supplier<T> work, Consumer<T> then) {
        T result = work.get();
        execute(() -> then.accept(result));
    }

    void schedule(long delayNanos, Runnable task);

    /** Returns what says that the task is no longer needed, to spare the loop a wake-up. The task may run all the same. */
    default Runnable scheduleCancellable(long delayNanos, Runnable task) {
        schedule(delayNanos, task);
        return () -> {};
    }

    /**
     * Each reading is the share of the time since the last one, 0 to 1, in which the loop had no processor to spare.
     */
    default DoubleSupplier busyMeter() {
        return () -> 0;
    }

    /** A clock that runs only while this loop has a processor. One that cannot tell says that it always has. */
    default long processorNanos() {
        return nanos();
    }

    /** The processor time of its whole process, for each core that the process has. It may be coarse. One that cannot tell stands still. */
    default long processNanosPerCore() {
        return 0;
    }
}
