package dev.meander.server.home;

import dev.meander.server.config.Heap;

/**
 * Bounds the memory of one server's writes in progress. Writes for a queue that is late may fill only half of it, so
 * that ranges in trouble leave room for the others.
 */
final class WriteRoom {
    private static final long MAX_BYTES = Heap.share(128 << 20, 16);
    /** The objects that follow one write. */
    private static final int OVERHEAD_BYTES = 512;

    private final long maxWrites;
    private long writes;
    private long bytes;

    WriteRoom(long maxWrites) {
        this.maxWrites = maxWrites;
    }

    boolean isFull() {
        return writes >= maxWrites || bytes >= MAX_BYTES;
    }

    boolean isHalfFull() {
        return 2 * writes > maxWrites || 2 * bytes > MAX_BYTES;
    }

    void enter(int writeBytes) {
        writes++;
        bytes += writeBytes + OVERHEAD_BYTES;
    }

    void leave(int writeBytes) {
        writes--;
        bytes -= writeBytes + OVERHEAD_BYTES;
    }
}
