package dev.meander.server.cluster;

import dev.meander.protocol.Loop;
import java.util.List;
import java.util.function.Consumer;

/** Work that grows with the cluster, done a slice at a time so that the loop keeps up with Raft and reports. */
final class Slices {
    static final long PAUSE_NANOS = 4 * Timing.MILLI;

    private Slices() {}

    /** A list that fits in one slice is finished before this returns. The list must not change meanwhile. */
    static <T> void each(Loop loop, List<T> items, int perSlice, Consumer<T> action, Runnable then) {
        if (items.size() <= perSlice) {
            items.forEach(action);
            then.run();
        } else {
            items.subList(0, perSlice).forEach(action);
            loop.schedule(PAUSE_NANOS, () -> each(loop, items.subList(perSlice, items.size()), perSlice, action, then));
        }
    }
}
