package dev.meander.server.home.admission;

import dev.meander.server.config.Heap;

/**
 * Bounds the memory of one server's writes in progress. Writes for a queue that is late may fill only half of it, so
 * that ranges in trouble leave room for the others.
 */
public final class WriteBudget {
    /** The objects that follow one write. */
    private static final int OVERHEAD_BYTES = 512;

    private final long maxWrites;
    private final long maxBytes;
    private final long maxPendingBytes;
    private long writes;
    private long bytes;
    private long pendingBytes;
    private long requestBytes;

    public WriteBudget(long maxWrites, Heap heap) {
        this.maxBytes = heap.writesInProgress();
        this.maxPendingBytes = heap.pendingChanges();
        this.maxWrites = maxWrites;
    }

    /** Of all homes on this server. A logged change stays until the ground follows it, even if its write has been answered. */
    public void setPendingBytes(long pendingBytes) {
        this.pendingBytes = pendingBytes;
    }

    public boolean isFull() {
        return writes >= maxWrites
                || bytes >= maxBytes
                || requestBytes >= 2 * maxBytes
                || pendingBytes >= maxPendingBytes;
    }

    public boolean isHalfFull() {
        return 2 * writes > maxWrites || 2 * bytes > maxBytes;
    }

    /** Negative once it is answered. A write shares its bytes with its request, so one that waits keeps all of that. */
    public void addRequest(long bytesOfRequest) {
        requestBytes += bytesOfRequest;
    }

    public void enter(int writeBytes) {
        writes++;
        bytes += writeBytes + OVERHEAD_BYTES;
    }

    public void leave(int writeBytes) {
        writes--;
        bytes -= writeBytes + OVERHEAD_BYTES;
    }
}
