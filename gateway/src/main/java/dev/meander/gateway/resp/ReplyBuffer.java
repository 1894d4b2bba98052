package dev.meander.gateway.resp;

import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.common.Connection;
import io.netty.channel.ChannelFuture;
import io.netty.channel.WriteBufferWaterMark;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's replies. A buffer that waits costs a few hundred bytes, and most replies have four, so those
 * that the caller is not reading are gathered into large buffers.
 */
final class ReplyBuffer {
    /** Many clients send a whole pipeline before they read, and would deadlock if the gateway stopped reading early. */
    private static final WriteBufferWaterMark UNREAD_REPLIES = new WriteBufferWaterMark(16 << 20, 32 << 20);

    private static final int BUFFER_BYTES = 64 << 10;

    private final Connection connection;
    private ChannelFuture lastWrite;
    private @Nullable Bytes gathered;

    ReplyBuffer(Connection connection) {
        this.connection = connection;
        this.lastWrite = connection.channel.newSucceededFuture();
        connection.channel.config().setWriteBufferWaterMark(UNREAD_REPLIES);
    }

    /** Takes the content. */
    void send(Bytes replies) {
        boolean behind = !lastWrite.isDone()
                && UNREAD_REPLIES.high() - connection.channel.bytesBeforeUnwritable() > BUFFER_BYTES;
        if (!behind || replies.size() + (gathered == null ? 0 : gathered.size()) > BUFFER_BYTES) {
            sendGathered();
            lastWrite = connection.send(replies.take(connection.channel.alloc()));
            return;
        }
        if (gathered == null) {
            gathered = new Bytes();
            // The write may end inside another.
            lastWrite.addListener(_ -> connection.worker.loop().execute(() -> {
                sendGathered();
                connection.advance();
            }));
        }
        connection.answered();
        connection.hold(replies.size());
        gathered.add(replies.take());
    }

    boolean isEmpty() {
        return gathered == null;
    }

    void sendGathered() {
        Bytes replies = gathered;
        if (replies != null) {
            gathered = null;
            connection.release(replies.size());
            try {
                lastWrite = connection.send(replies.take(connection.channel.alloc()));
            } catch (OutOfMemoryError e) {
                // The caller would take the next reply for these.
                connection.reset();
                throw e;
            }
        }
    }
}
