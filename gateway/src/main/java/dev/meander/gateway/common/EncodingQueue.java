package dev.meander.gateway.common;

import dev.meander.protocol.Loop;
import java.util.concurrent.Executor;

/**
 * Runs the encoding of one loop's answers, which is most of its work. Grants take turns, and the loop looks at its sockets
 * between slices. Otherwise a caller would wait, at each step of its request, for all the answers of a flood. For the loop only.
 */
public final class EncodingQueue {
    /** A slice is as long as the loop's other work since the last, and no shorter than this. */
    private static final long MIN_SLICE_NANOS = 250_000;

    private final Loop loop;
    private final RoundRobin tasks = new RoundRobin(false);
    private boolean scheduled;

    EncodingQueue(Loop loop) {
        this.loop = loop;
    }

    /** A task should take a fraction of a millisecond. */
    public Executor forGrant(String grant) {
        return task -> {
            tasks.add(grant, task);
            if (!scheduled) {
                loop.execute(() -> runSlice(MIN_SLICE_NANOS));
                scheduled = true;
            }
        };
    }

    private void runSlice(long nanos) {
        long start = loop.nanos();
        try {
            do {
                tasks.remove().run();
            } while (!tasks.isEmpty() && loop.nanos() - start < nanos);
        } finally {
            scheduled = false;
            if (!tasks.isEmpty()) {
                long end = loop.nanos();
                loop.executeLast(() -> runSlice(Math.max(MIN_SLICE_NANOS, loop.nanos() - end)));
                scheduled = true;
            }
        }
    }
}
