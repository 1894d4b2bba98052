package dev.meander.client.internal.call;

import dev.meander.protocol.Loop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Runs the slices of a loop's long jobs in turn, between its other work. However many jobs there are, that work waits for
 * one slice, or for a quarter of the time that it took itself. So the jobs together keep a fifth of a busy loop. From the loop only.
 */
public final class SliceQueue implements Executor {
    private static final int OTHER_TIME_PER_OWN = 4;

    private final Loop loop;
    private final ArrayDeque<Runnable> slices = new ArrayDeque<>();
    private boolean scheduled;

    public SliceQueue(Loop loop) {
        this.loop = loop;
    }

    /** A slice should take a fraction of a millisecond, and then queue its job's next. */
    @Override
    public void execute(Runnable slice) {
        slices.add(slice);
        runSoon();
    }

    private void runSoon() {
        if (!scheduled && !slices.isEmpty()) {
            long since = loop.nanos();
            loop.executeLast(() -> runFor((loop.nanos() - since) / OTHER_TIME_PER_OWN));
            scheduled = true;
        }
    }

    private void runFor(long nanos) {
        long start = loop.nanos();
        try {
            do {
                slices.remove().run();
            } while (!slices.isEmpty() && loop.nanos() - start < nanos);
        } finally {
            scheduled = false;
            runSoon();
        }
    }
}
