package dev.meander.gateway.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.RequestSource;
import dev.meander.net.TlsHandler;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A caller's connection, in either protocol. It reads little further while input is waiting its turn, counts the memory
 * that it holds, answers what was asked before the caller closed its side, and drops a caller that stalls.
 */
public abstract class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    /** Longer than the minute for which load balancers tend to keep an idle connection. */
    private static final int IDLE_SECONDS = 75;
    /** The same, while the gateway is near its limit of connections. */
    private static final int CROWDED_IDLE_SECONDS = 3;
    /** How many times its bytes the densest input takes once it is decoded. */
    private static final int DECODED_GROWTH = 16;
    /** So that a close is seen behind requests that wait their turn. */
    private static final int READ_AHEAD_BYTES = 4 << 10;

    public final Worker worker;
    public final Channel channel;

    private final Queue<Object> waiting = new ArrayDeque<>();
    private final Pace pace = new Pace();
    private final Valve valve;
    private final InputAge age;

    /** Names it to the servers. */
    private final long number;

    /** One write can fail by itself, for want of direct memory. What follows the gap must not be sent. */
    private final ChannelFutureListener resetOnFailure = write -> {
        if (!write.isSuccess()) {
            reset();
        }
    };

    private long heldBytes;
    /** The part of {@link #heldBytes} that is input waiting behind an earlier request. */
    private long waitingBytes;

    /** The part that waits in the {@link CallerLine}. */
    private long bytesInLine;

    /** The part that is an unfinished record of TLS. */
    private int tlsBytes;

    private int lastSipBytes;
    private long decoded;
    private boolean listedAsStalled;
    private boolean sipping;
    private boolean surplus;
    private boolean inputEnded;
    private boolean closing;
    private boolean removed;
    private boolean advancing;
    private boolean inLine;
    private boolean flushing;

    protected Connection(Worker worker, Channel channel) {
        this.worker = worker;
        this.channel = channel;
        this.age = new InputAge(worker.polls(), channel);
        this.valve = new Valve(pace, age, this::received, this::hold, resetOnFailure);
        this.number = worker.loop().random().nextLong(1, Long.MAX_VALUE);
    }

    /** Starts on a decoded message, or returns false to be offered it again later. */
    protected abstract boolean offer(Object message);

    /** Whether some reply is still to be written. */
    protected abstract boolean busy();

    /** Whether calls to the cluster are in progress for it. When the last ends, {@link #advance} must be called. */
    protected boolean working() {
        return busy();
    }

    /** Whether a long silence is no reason to close. */
    protected abstract boolean mayIdle();

    /** Called when the connection has become writable, is finishing, or has closed. */
    protected abstract void wake();

    /** Called after the decoder has taken these bytes, with whether they completed any message. */
    protected void fed(int bytes, boolean anyMessage) {}

    /** Joins the channel's pipeline, behind the protocol's codec. */
    protected final void install(ChannelHandler... codec) {
        channel.pipeline().addFirst(age).addLast(valve).addLast(codec).addLast(this);
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        worker.connections().add(this);
        surplus = worker.limits().connections.incrementAndGet() > worker.limits().maxConnections;
        if (surplus) {
            worker.limits().surplus.enter(channel);
        }
    }

    @Override
    public final void handlerRemoved(ChannelHandlerContext context) {
        removed = true;
        age.end();
        closing = true;
        waiting.forEach(ReferenceCountUtil::release);
        waiting.clear();
        worker.connections().remove(this);
        worker.limits().clearStalled(this);
        worker.limits().connections.decrementAndGet();
        wake();
        releaseAllOnceIdle();
    }

    /** A caller that hangs up frees nothing while its calls go on. */
    private void releaseAllOnceIdle() {
        if (!working()) {
            release(heldBytes);
            heldBytes = -1;
        }
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        decoded++;
        waiting.add(message);
        advance();
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext context) {
        int before = tlsBytes;
        tlsBytes = TlsHandler.heldBytes(channel);
        if (tlsBytes != before) {
            holdInput((long) tlsBytes - before);
        }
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
        } else if (event instanceof SslCloseCompletionEvent) {
            // Some clients keep their socket open until this has been answered.
            age.end();
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
            LOG.warn("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        close();
    }

    private void received(int bytes) {
        if (bytes == 0) {
            age.end();
        }
        advance();
    }

    /** The request that the message being {@linkplain #offer offered} completes. All changes of items are made on behalf of one. */
    public final RequestSource request() {
        InputAge.Sent sent = valve.sipSent();
        return new Request(number, sent.afterNanos(), sent.beforeNanos(), age);
    }

    /** Answers what has been read, then closes. */
    public final void finish() {
        inputEnded = true;
        if (channel.isWritable()) {
            wake();
        }
        advance();
    }

    /** A reply without an end must then stop. */
    public final boolean isFinishing() {
        return inputEnded;
    }

    /** Offers the waiting messages. To be called whenever one might now be taken. */
    public final void advance() {
        if (removed) {
            releaseAllOnceIdle();
            return;
        }
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            while (!closing && !waiting.isEmpty() && channel.isWritable() && offer(waiting.peek())) {
                ReferenceCountUtil.release(waiting.poll());
            }
        } catch (RuntimeException | Error e) {
            // A reply may be missing, and the caller would take the next for it.
            reset();
            throw e;
        } finally {
            advancing = false;
        }
        if (sipping) {
            return;
        }
        decodeMore();
        boolean drained = waiting.isEmpty() && !valve.hasInput();
        boolean reading = valve.inputBytes() <= READ_AHEAD_BYTES && !inputEnded;
        age.setReading(reading);
        channel.config().setAutoRead(reading);
        if (working()) {
            age.working();
        }
        if (inputEnded && drained && !busy()) {
            closeWhenSent();
        }
    }

    /** Input that there is no room to keep goes at once, since a request can be refused only when it has been decoded. */
    private boolean waitsForTurn() {
        if (!valve.hasInput() || !worker.limits().mayWait(valve.inputBytes())) {
            return false;
        }
        if (!inLine && !worker.line().hasTime()) {
            inLine = true;
            worker.line().add(() -> {
                inLine = false;
                advance();
            });
        }
        return inLine;
    }

    /** Feeds the decoder until a message or the input has to wait, and counts the input that is left. */
    private void decodeMore() {
        if (bytesInLine != 0) {
            // It would count against its own request.
            release(bytesInLine);
            bytesInLine = 0;
        }
        sipping = true;
        try {
            while (!closing && waiting.isEmpty()) {
                if (waitsForTurn()) {
                    bytesInLine = valve.inputBytes();
                    hold(bytesInLine);
                    break;
                }
                long before = decoded;
                lastSipBytes = valve.sip();
                if (lastSipBytes < 0) {
                    break;
                }
                fed(lastSipBytes, decoded > before);
            }
        } finally {
            sipping = false;
        }
        long bytes = valve.inputBytes()
                - bytesInLine
                + (waiting.isEmpty() ? 0 : (long) DECODED_GROWTH * Math.max(0, lastSipBytes));
        if (bytes != waitingBytes) {
            holdInput(bytes - waitingBytes);
            waitingBytes = bytes;
        }
    }

    /** Counts a change in the input that is held. What has been read cannot be refused, so without room it resets. */
    public final void holdInput(long bytes) {
        if (bytes > 0 && !worker.limits().makeRoom(bytes, Math.min(heldBytes + bytes, Limits.SMALL_BYTES))) {
            reset();
        }
        hold(bytes);
    }

    /** Drops a silent caller, and offers a stalled one for eviction. */
    final void tick() {
        age.tick();
        if (inLine) {
            // The silence is the gateway's.
            return;
        }
        pace.tick(valve.hasOutput() || (holdsMemory() && !busy()));
        boolean crowded = surplus || worker.limits().isCrowded();
        if (pace.isSilentFor(crowded ? CROWDED_IDLE_SECONDS : IDLE_SECONDS)
                && (!mayIdle() || (crowded && decoded == 0))) {
            if (valve.hasOutput()) {
                reset();
            } else {
                close();
            }
        } else if (pace.isStalled()) {
            worker.limits().setStalled(this, heldBytes);
            listedAsStalled = true;
        } else if (listedAsStalled) {
            worker.limits().clearStalled(this);
            listedAsStalled = false;
        }
    }

    /** Gives up its memory to others, unless the caller has just gone on. */
    final void evict() {
        if (pace.isStalled() && channel.isActive()) {
            worker.limits().evictions.incrementAndGet();
            reset();
        }
    }

    /** Writes now and flushes later, so that the replies of one turn of the loop share a system call. */
    @CanIgnoreReturnValue
    public final ChannelFuture send(Object message) {
        age.answered();
        if (!flushing) {
            flushing = true;
            worker.loop().execute(() -> {
                flushing = false;
                channel.flush();
            });
        }
        return channel.write(message).addListener(resetOnFailure);
    }

    /** For a reply that is kept back only because the caller is not reading. */
    public final void answered() {
        age.answered();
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

    /** Closes at once, drops what is unsent even from the kernel, and so that no caller takes it for a clean end. */
    public final void reset() {
        closing = true;
        if (channel.isActive()) {
            setResetOnClose(true);
            // From the first handler on, since TLS would wait to say goodbye.
            var _ = channel.pipeline().firstContext().close();
        }
    }

    /** While this is set, any close is a reset, also the kernel's when the process has died. */
    public final void setResetOnClose(boolean reset) {
        if (channel.isActive()) {
            channel.config().setOption(ChannelOption.SO_LINGER, reset ? 0 : -1);
        }
    }

    /** Throws if this connection is one too many. It is then closed, once it has been told. */
    public final void admit() {
        if (surplus) {
            inputEnded = true;
            throw new MeanderException(
                    ErrorCode.OVERLOADED,
                    "the gateway is at its limit of " + worker.limits().maxConnections + " connections");
        }
    }

    /** Counts memory that is about to be held, or throws if the gateway has none to spare. */
    public final void reserve(long bytes) {
        requireRoom(bytes);
        hold(bytes);
    }

    public final boolean findsRoom(long bytes) {
        return worker.limits().makeRoom(bytes, heldBytes + bytes);
    }

    /** Throws unless there is memory for so many more bytes. What is sent is counted by itself. */
    public final void requireRoom(long bytes) {
        if (!findsRoom(bytes)) {
            throw new MeanderException(
                    ErrorCode.OVERLOADED,
                    "requests and answers in progress fill the gateway's " + (worker.limits().maxHeldBytes >> 20)
                            + " MiB for them; try again, or ask for less");
        }
    }

    /** Counts memory that is held already. All of it is released once the connection has closed and its calls have ended. */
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
