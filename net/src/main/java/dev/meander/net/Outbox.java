package dev.meander.net;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import org.jspecify.annotations.Nullable;

/** Gathers one link's frames in pooled buffers until the end of the loop's pass. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches the link's exceptionCaught.
final class Outbox {
    private static final int FLUSH_BYTES = WarmBuffers.BYTES * 2 / 3;
    private static final int MIN_BUFFER_BYTES = 512;
    private static final int MIN_BORROWED_BYTES = 4 << 10;
    private static final int MAX_SPARE_BYTES = 32 << 10;

    private final PassLoop loop;
    private final Channel channel;
    private @Nullable ByteBuf open;

    /** The buffer that the loop has lent for this flush. */
    private @Nullable ByteBuf borrowed;

    private int gatheredBytes;
    private int lastFlushBytes;
    private boolean queued;

    private Runnable onChange = () -> {};
    private boolean awaitsDrain;

    /** The capacity of all the buffers that the socket has been given, and of those that are known to be sent. */
    private long handedBytes;

    private long sentBytes;

    Outbox(PassLoop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
    }

    /** A buffer for a frame with this payload. Call {@link #written} next. */
    ByteBuf reserve(int payloadBytes) {
        int bytes = FrameWriter.HEADER_BYTES + payloadBytes;
        ByteBuf buffer = open;
        if (buffer == null || buffer.writableBytes() < bytes) {
            handOver();
            // Back-pressure counts bytes, not capacity, so spare room stays in proportion to what is sent.
            int spare = Math.min(MAX_SPARE_BYTES, Math.max(3 * gatheredBytes, lastFlushBytes));
            buffer = borrow(bytes + spare);
            if (buffer == null) {
                buffer = channel.alloc().ioBuffer(Math.max(MIN_BUFFER_BYTES, bytes + spare));
            }
            open = buffer;
        }
        gatheredBytes += bytes;
        return buffer;
    }

    /** Not while the socket is behind, so that a slow reader keeps at most one. */
    private @Nullable ByteBuf borrow(int bytes) {
        if (borrowed != null || bytes < MIN_BORROWED_BYTES || bytes > WarmBuffers.BYTES || !isDrained()) {
            return null;
        }
        borrowed = loop.warmBuffers().lend();
        return borrowed;
    }

    private boolean isDrained() {
        ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
        return waiting == null || waiting.totalPendingWriteBytes() == 0;
    }

    /** The buffer that {@link #reserve} has just given. */
    ByteBuf reserved() {
        return requireNonNull(open);
    }

    void written() {
        if (gatheredBytes >= FLUSH_BYTES) {
            flush();
        } else if (!queued) {
            queued = true;
            loop.flushLater(this);
        }
    }

    boolean awaitsFlush() {
        return queued && open != null;
    }

    void flushQueued() {
        queued = false;
        flush();
    }

    void flush() {
        if (open != null) {
            handOver();
            lastFlushBytes = gatheredBytes;
            gatheredBytes = 0;
            ByteBuf lent = borrowed;
            borrowed = null;
            channel.flush();
            if (lent != null) {
                loop.warmBuffers().takeBack(lent);
            }
            onChange.run();
        }
    }

    /** The task runs after each flush, and when what {@link #unsentBytes} has counted is sent. */
    void watch(Runnable onChange) {
        this.onChange = onChange;
    }

    /**
     * The memory of what the socket has been given and has not taken, or a little more. The channel's own count is too low:
     * under TLS it falls with each record, while the last of them keeps its whole buffer.
     */
    long unsentBytes() {
        if (isDrained()) {
            sentBytes = handedBytes;
        } else if (!awaitsDrain) {
            awaitsDrain = true;
            long before = handedBytes;
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(sent -> {
                // At once, since this pass may yet send more and count it.
                sentBytes = Math.max(sentBytes, before);
                loop.defer(() -> {
                    awaitsDrain = false;
                    onChange.run();
                });
            });
        }
        return handedBytes - sentBytes;
    }

    private void handOver() {
        ByteBuf buffer = open;
        open = null;
        if (buffer != null) {
            handedBytes += buffer.capacity();
            channel.write(buffer, channel.voidPromise());
        }
    }
}
