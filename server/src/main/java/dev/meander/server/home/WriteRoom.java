package dev.meander.server.home;

import dev.meander.server.config.Heap;

/**
 * Bounds the memory of one server's writes in progress. Writes for a queue that is late may fill only half of it, so
 * that ranges in trouble leave room for the others.
 */
final class WriteRoom {
    /** The objects that follow one write. */
    private static final int OVERHEAD_BYTES = 512;

    private final long maxWrites;
    private final long maxBytes;
    private final long maxPendingBytes;
    private long writes;
    private long bytes;
    private long pendingBytes;
    private long requestBytes;

    WriteRoom(long maxWrites, Heap heap) {
        this.maxBytes = heap.writesInProgress();
        this.maxPendingBytes = heap.pendingChanges();
        this.maxWrites = maxWrites;
    }

    /** Of all homes on this server. A logged change stays until the ground follows it, even if its write has been answered. */
    void setPendingBytes(long pendingBytes) {
        this.pendingBytes = pendingBytes;
    }

    boolean isFull() {
        return writes >= maxWrites
                || bytes >= maxBytes
                || requestBytes >= 2 * maxBytes
                || pendingBytes >= maxPendingBytes;
    }

    boolean isHalfFull() {
        return 2 * writes > maxWrites || 2 * bytes > maxBytes;
    }

    /** Negative once it is answered. A write shares its bytes with its request, so one that waits keeps all of that. */
    void addRequest(long bytesOfRequest) {
        requestBytes += bytesOfRequest;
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
