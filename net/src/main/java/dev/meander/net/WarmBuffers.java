package dev.meander.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A few large buffers that one loop lends to its links, each until its next flush. The one that came back last goes out
 * first, so rows are copied into memory that is still in the processor's cache. Netty's pool hands out its buffers in turn.
 */
final class WarmBuffers {
    static final int BYTES = 384 << 10;

    private static final int MOST = 4;

    private final ArrayDeque<ByteBuf> spare = new ArrayDeque<>(MOST);
    private int lent;
    private boolean closed;

    /** An empty buffer with one count for the socket to release, or null if all are out. */
    @Nullable
    ByteBuf lend() {
        if (lent == MOST) {
            return null;
        }
        ByteBuf buffer = spare.isEmpty() ? PooledByteBufAllocator.DEFAULT.ioBuffer(BYTES) : spare.pop();
        lent++;
        return buffer.clear().retain();
    }

    /** One that the socket has not finished with is left to it. */
    void takeBack(ByteBuf buffer) {
        lent--;
        if (buffer.refCnt() == 1 && !closed) {
            spare.push(buffer);
        } else {
            buffer.release();
        }
    }

    void close() {
        closed = true;
        spare.forEach(ByteBuf::release);
        spare.clear();
    }
}
