package dev.meander.server.cluster;

import dev.meander.protocol.Loop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Work that grows with the cluster, done a slice at a time so that the loop keeps up with Raft and reports. */
final class Slices {
    private static final long PAUSE_NANOS = 4 * Timing.MILLI;
    private static final int MAX_OWED = 4;

    private Slices() {}

    /** A list that fits in one slice is finished before this returns. The list must not change meanwhile. */
    static <T> void each(Loop loop, List<T> items, int perSlice, Consumer<T> action, Runnable then) {
        each(loop, items, perSlice, 1, action, then);
    }

    /** Tells {@code next} how many slices to take: more than one if a crowded loop has made the pause last longer. */
    private static void pause(Loop loop, IntConsumer next) {
        long start = loop.nanos();
        loop.schedule(PAUSE_NANOS, () -> next.accept(Math.clamp((loop.nanos() - start) / PAUSE_NANOS, 1, MAX_OWED)));
    }

    private static <T> void each(
            Loop loop, List<T> items, int perSlice, int slices, Consumer<T> action, Runnable then) {
        int count = Math.min(items.size(), slices * perSlice);
        items.subList(0, count).forEach(action);
        if (count == items.size()) {
            then.run();
        } else {
            pause(loop, owed -> each(loop, items.subList(count, items.size()), perSlice, owed, action, then));
        }
    }
}
