package dev.meander.gateway.common;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A caller's connection, in either protocol. It reads no further while input is waiting its turn, counts the memory
 * that it holds, answers what was asked before the caller closed its side, and drops a caller that stalls.
 */
public abstract class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    /** Longer than the minute for which load balancers tend to keep an idle connection. */
    private static final int IDLE_SECONDS = 75;
    /** Never refused, so that small requests go on while large ones have used up the gateway's memory. */
    private static final int GRANTED_BYTES = 16 << 10;

    public final Worker worker;
    public final Channel channel;

    private final Queue<Object> waiting = new ArrayDeque<>();
    private long heldBytes;
    private boolean surplus;
    private boolean inputEnded;
    private boolean closing;
    private boolean advancing;
    private boolean flushing;

    protected Connection(Worker worker, Channel channel) {
        this.worker = worker;
        this.channel = channel;
    }

    /** Starts on a decoded message, or returns false to be offered it again later. */
    protected abstract boolean offer(Object message);

    /** Whether some reply is still to be written. */
    protected abstract boolean busy();

    /** Whether a long silence is no reason to close. */
    protected abstract boolean mayIdle();

    /** Called when the connection has become writable or has closed. */
    protected abstract void wake();

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addFirst(new IdleStateHandler(true, 0, 0, IDLE_SECONDS, TimeUnit.SECONDS));
        worker.connections().add(this);
        surplus = worker.limits().connections.incrementAndGet() > Limits.MAX_CONNECTIONS;
    }

    @Override
    public final void handlerRemoved(ChannelHandlerContext context) {
        release(heldBytes);
        heldBytes = -1;
        closing = true;
        waiting.forEach(ReferenceCountUtil::release);
        waiting.clear();
        worker.connections().remove(this);
        worker.limits().connections.decrementAndGet();
        wake();
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        waiting.add(message);
        advance();
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            // This event can come from inside a write.
            worker.loop().execute(() -> {
                wake();
                advance();
            });
        }
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            finish();
        } else if (event instanceof IdleStateEvent && (surplus || !mayIdle())) {
            close();
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
            LOG.warn("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        close();
    }

    /** Answers what has been read, then closes. */
    public final void finish() {
        inputEnded = true;
        advance();
    }

    /** Offers the waiting messages. To be called whenever one might now be taken. */
    public final void advance() {
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            while (!closing && !waiting.isEmpty() && channel.isWritable() && offer(waiting.peek())) {
                ReferenceCountUtil.release(waiting.poll());
            }
        } finally {
            advancing = false;
        }
        channel.config().setAutoRead(waiting.isEmpty() && !inputEnded);
        if (inputEnded && waiting.isEmpty() && !busy()) {
            closeWhenSent();
        }
    }

    /** Writes now and flushes later, so that the replies of one turn of the loop share a system call. */
    public final ChannelFuture send(Object message) {
        if (!flushing) {
            flushing = true;
            worker.loop().execute(() -> {
                flushing = false;
                channel.flush();
            });
        }
        return channel.write(message);
    }

    /** Sends a message and counts its bytes as held until they have left. */
    public final void send(Object message, int bytes) {
        hold(bytes);
        send(message).addListener(sent -> release(bytes));
    }

    public final void closeWhenSent() {
        if (!closing) {
            closing = true;
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    public final void close() {
        closing = true;
        var _ = channel.close();
    }

    /** Throws if this connection is one too many. It is then closed, once it has been told. */
    public final void admit() {
        if (surplus) {
            inputEnded = true;
            throw new MeanderException(
                    ErrorCode.OVERLOADED, "the gateway is at its limit of " + Limits.MAX_CONNECTIONS + " connections");
        }
    }

    /** Counts memory that is about to be held, or throws if the gateway has none to spare. */
    public final void reserve(long bytes) {
        Limits limits = worker.limits();
        if (heldBytes + bytes > GRANTED_BYTES && limits.heldBytes.get() + bytes > limits.maxHeldBytes) {
            throw new MeanderException(
                    ErrorCode.OVERLOADED,
                    "requests and answers in progress fill the gateway's " + (limits.maxHeldBytes >> 20)
                            + " MiB for them; try again, or ask for less");
        }
        hold(bytes);
    }

    /** Counts memory that is held already. Closing releases all of it. */
    public final void hold(long bytes) {
        if (heldBytes >= 0) {
            heldBytes += bytes;
            worker.limits().heldBytes.addAndGet(bytes);
        }
    }

    public final void release(long bytes) {
        hold(-bytes);
    }

    protected final boolean holdsMemory() {
        return heldBytes > 0;
    }
}
