package dev.meander.server;

import dev.meander.wire.Message;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of the reads that wait on all threads of a server. Their queues count them, which is enough for the
 * usual few bytes, but not for polygons and long lists of names or spans. Any thread may ask.
 */
final class LargeReads {
    private static final int SMALL_BYTES = 1024;

    /** What a request takes once it is parsed, and its area made, for each of its bytes. */
    private static final int GROWTH = 8;

    private final long maxBytes;
    private final AtomicLong bytes = new AtomicLong();

    LargeReads(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** 0 unless it is a large read. */
    static long bytesOf(Message request) {
        boolean read = request.hasQuery() || request.hasFetch() || request.hasLocate();
        return read && request.getSerializedSize() > SMALL_BYTES ? (long) GROWTH * request.getSerializedSize() : 0;
    }

    /** False if there is no room for it. Either way it must {@link #leave} when it is answered. */
    boolean enter(long readBytes) {
        return readBytes == 0 || bytes.getAndAdd(readBytes) < maxBytes;
    }

    void leave(long readBytes) {
        if (readBytes != 0) {
            bytes.addAndGet(-readBytes);
        }
    }
}
