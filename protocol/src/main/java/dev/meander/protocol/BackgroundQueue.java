package dev.meander.protocol;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Does long work for a loop's callers on another thread, one job at a time. Callers take turns, so one with many jobs
 * delays only itself. From the loop only.
 */
public final class BackgroundQueue {
    /** Half of a call's usual timeout. */
    private static final long PATIENCE_NANOS = 5_000_000_000L;

    private record Job(long queuedNanos, Runnable start, Runnable refuse) {}

    private final Loop loop;

    /** The next caller first. */
    private final Map<Object, ArrayDeque<Job>> lanes = new LinkedHashMap<>();

    private boolean running;

    public BackgroundQueue(Loop loop) {
        this.loop = loop;
    }

    /**
     * Runs one of the last two on the loop. Whoever calls this bounds the memory of the jobs that wait.
     *
     * @param then is given the outcome, which returns or throws what the work did
     * @param refuse runs in place of the work, if that has waited too long by its turn
     */
    public <T> void submit(Object caller, Supplier<T> work, Consumer<Supplier<T>> then, Runnable refuse) {
        Runnable start = () -> loop.compute(() -> outcomeOf(work), outcome -> {
            running = false;
            startNext();
            then.accept(outcome);
        });
        lanes.computeIfAbsent(caller, key -> new ArrayDeque<>()).add(new Job(loop.nanos(), start, refuse));
        startNext();
    }

    private void startNext() {
        while (!running && !lanes.isEmpty()) {
            Map.Entry<Object, ArrayDeque<Job>> first =
                    lanes.entrySet().iterator().next();
            Object caller = first.getKey();
            ArrayDeque<Job> lane = first.getValue();
            lanes.remove(caller);
            Job job = lane.remove();
            if (!lane.isEmpty()) {
                lanes.put(caller, lane);
            }
            running = loop.nanos() - job.queuedNanos < PATIENCE_NANOS;
            (running ? job.start : job.refuse).run();
        }
    }

    private static <T> Supplier<T> outcomeOf(Supplier<T> work) {
        try {
            T result = work.get();
            return () -> result;
        } catch (RuntimeException | VirtualMachineError e) {
            return () -> {
                throw e;
            };
        }
    }
}
