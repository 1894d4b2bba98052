package dev.meander.client.internal.write;

/**
 * How many bytes of batches may be in flight to one server. Any beyond those that keep it busy only wait there, where
 * they are copied by each collection and each checkpoint, and in the end are refused and sent again. So the window
 * follows the delay.
 */
final class BulkWindow {
    private static final int LEAST_BYTES = 128 << 10;

    /** A server starts to refuse writes when none takes less than 300 ms. */
    private static final long QUEUE_NANOS = 200_000_000;

    private final int mostBytes;
    private int bytes = 4 * LEAST_BYTES;
    private long quickestNanos = Long.MAX_VALUE;

    BulkWindow(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    int bytes() {
        return bytes;
    }

    /** Moves the window by a quarter for each window's worth of replies. */
    void replied(int requestBytes, long tookNanos, boolean overloaded) {
        quickestNanos = Math.min(quickestNanos, tookNanos);
        int step = overloaded || tookNanos - quickestNanos > QUEUE_NANOS ? -requestBytes / 4 : requestBytes / 4;
        bytes = Math.max(LEAST_BYTES, Math.min(mostBytes, bytes + step));
    }
}
