package dev.meander.server.range.schedule;

import dev.meander.protocol.Loop;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Does the work of a server's tick in slices, between which the loop reads its input. A full server's tick takes milliseconds, and a
 * write visits some loop a dozen times, so every other write would wait for one.
 */
public final class TickWork {
    private static final long SLICE_NANOS = 200_000;

    private final Loop loop;
    private final BooleanSupplier mayRun;
    private final ArrayDeque<LongConsumer> tasks = new ArrayDeque<>();
    private boolean scheduled;

    /** While it may not run, what is left of a tick waits for {@link #finish}. */
    public TickWork(Loop loop, BooleanSupplier mayRun) {
        this.loop = loop;
        this.mayRun = mayRun;
    }

    /** The tasks run in order, and each is given the time. */
    public void add(LongConsumer task) {
        tasks.add(task);
    }

    public void start() {
        run(SLICE_NANOS);
    }

    /** Does what is left of the last tick. */
    public void finish() {
        run(Long.MAX_VALUE);
    }

    private void run(long sliceNanos) {
        if (tasks.isEmpty() || !mayRun.getAsBoolean()) {
            return;
        }
        long began = loop.nanos();
        long now = began;
        while (!tasks.isEmpty() && now - began <= sliceNanos) {
            tasks.remove().accept(now);
            now = loop.nanos();
        }
        if (!tasks.isEmpty() && !scheduled) {
            scheduled = true;
            long readyNanos = now;
            loop.executeLast(() -> {
                scheduled = false;
                // On a busy loop it gets half of the time, so that timers are hardly later than without slices.
                run(Math.max(SLICE_NANOS, loop.nanos() - readyNanos));
            });
        }
    }
}
