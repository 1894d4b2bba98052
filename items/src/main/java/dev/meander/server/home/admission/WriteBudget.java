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
    private final long maxReceiptBytes;
    private long writes;
    private long bytes;
    private long pendingBytes;
    private long requestBytes;
    private long receiptBytes;
    private long reservedReceiptBytes;

    public WriteBudget(long maxWrites, Heap heap) {
        this.maxBytes = heap.writesInProgress();
        this.maxPendingBytes = heap.pendingChanges();
        this.maxReceiptBytes = heap.bulkyReceipts();
        this.maxWrites = maxWrites;
    }

    /** Of all homes on this server. A logged change stays until the ground follows it, even if its write has been answered. */
    public void setPendingBytes(long pendingBytes) {
        this.pendingBytes = pendingBytes;
    }

    /** Of the bulky rows of all homes on this server. */
    public void setReceiptBytes(long receiptBytes) {
        this.receiptBytes = receiptBytes;
    }

    /** False if there is no room for so many more. */
    public boolean reserveReceipts(long more) {
        boolean fits = more == 0 || receiptBytes + reservedReceiptBytes + more <= maxReceiptBytes;
        reservedReceiptBytes += fits ? more : 0;
        return fits;
    }

    /** They count as stored until the homes are next counted. */
    public void releaseReceipts(long reserved) {
        reservedReceiptBytes -= reserved;
        receiptBytes += reserved;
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
