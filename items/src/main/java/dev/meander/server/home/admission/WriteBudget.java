package dev.meander.server.home.admission;

import dev.meander.server.config.Heap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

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
    private Map<String, Long> receiptBytesByLayer = new HashMap<>();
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
    public void setReceiptBytes(Map<String, Long> byLayer) {
        receiptBytesByLayer = byLayer;
        receiptBytes = byLayer.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Of the room for those. */
    public double receiptShare() {
        return (double) receiptBytes / maxReceiptBytes;
    }

    public boolean hasTooManyPending() {
        return pendingBytes >= maxPendingBytes;
    }

    /**
     * False if there is no room for so many more, here or where the home's {@code fullest} other replica has that share taken. The last
     * eighth is only for layers that together have a 256th at most.
     */
    public boolean reserveReceipts(String layer, Set<String> sharing, long more, double fullest) {
        long held = sharing.stream()
                .mapToLong(each -> receiptBytesByLayer.getOrDefault(each, 0L))
                .sum();
        boolean hasLittle = held + more <= maxReceiptBytes / 256;
        long taken = Math.max(receiptBytes, (long) (fullest * maxReceiptBytes));
        if (taken + reservedReceiptBytes + more > (hasLittle ? maxReceiptBytes : maxReceiptBytes / 8 * 7)) {
            return false;
        }
        reservedReceiptBytes += more;
        receiptBytesByLayer.merge(layer, more, Long::sum);
        return true;
    }

    /** They count as stored until the homes are next counted. */
    public void releaseReceipts(long reserved) {
        reservedReceiptBytes -= reserved;
        receiptBytes += reserved;
    }

    public boolean isFull() {
        return writes >= maxWrites || bytes >= maxBytes || requestBytes >= 2 * maxBytes || hasTooManyPending();
    }

    /** Whether no more writes are to wait for this window. */
    public boolean refuses(Window window) {
        return window.isStuck() || (window.isLate() && isHalfFull());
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
