package dev.meander.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Collection;

/** Counts what one accepted link of a client holds against the two kinds of {@link LinkMemory}. */
final class ClientShares {
    private final PassLoop loop;
    private final Channel socket;
    private final Outbox outbox;
    private final LinkMemory.Share frames;
    private final LinkMemory.Share buffers;

    /** The tasks drop the link when either memory is full. They run on its loop. */
    ClientShares(
            PassLoop loop,
            Channel socket,
            Outbox outbox,
            Occupancy occupancy,
            Runnable dropForFrames,
            Runnable dropForBuffers) {
        this.loop = loop;
        this.socket = socket;
        this.outbox = outbox;
        frames = occupancy.frames.share(() -> onLoop(dropForFrames));
        buffers = occupancy.buffers.share(() -> onLoop(dropForBuffers));
    }

    /** Of the frame that has begun to arrive. */
    void countFrame(int bytes) {
        frames.set(bytes);
    }

    /** What has yet to be sent, and this input. */
    void countBuffers(Collection<ByteBuf> unread) {
        long bytes = socket.isActive() ? outbox.unsentBytes() + TlsHandler.heldBytes(socket) : 0;
        if (!unread.isEmpty()) {
            bytes += unread.stream().mapToLong(ByteBuf::capacity).sum();
        }
        buffers.set(bytes);
    }

    /** At once if it can be, since one pass of the loop may read from thousands of links. */
    private void onLoop(Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
        } else if (!loop.isShuttingDown()) {
            loop.handIn(task);
        }
    }
}
