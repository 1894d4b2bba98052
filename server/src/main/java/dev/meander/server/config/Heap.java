package dev.meander.server.config;

/**
 * How a server divides its heap. Ranges get {@code memory.mb}: their rows, their logs, and copies on their way to or
 * from other servers. The rest is for the collector, and for queues that each take a {@link #share} at most.
 */
public final class Heap {
    private static final long BYTES = Runtime.getRuntime().maxMemory();

    /** What all queues together may hold, with room for the collector to move it. */
    private static final long QUEUE_BYTES = 512 << 20;

    private Heap() {}

    /** The limit of a queue: {@code most} bytes, or one of so many parts of a heap that is too small for that. */
    public static long share(long most, int parts) {
        return Math.min(most, BYTES / parts);
    }

    /** Half the heap if {@code wanted} is 0, and never more than the heap can spare. */
    static long forRanges(long wanted) {
        return wanted == 0 ? BYTES / 2 : Math.min(wanted, Math.max(BYTES / 2, BYTES / 4 * 3 - QUEUE_BYTES));
    }
}
