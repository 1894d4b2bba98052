package dev.meander.gateway.common;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a socket and its protocol's codec, and counts the bytes that wait in each direction. Input stays
 * bytes until it is asked for, a sip at a time, since decoded it takes many times the memory.
 */
final class Valve extends ChannelDuplexHandler {
    private static final int SIP_BYTES = 4 << 10;
    /** Output leaves in slices, so that a slow reader of a large reply is seen to move. */
    private static final int SLICE_BYTES = 32 << 10;
    /** The objects around a buffer that waits to be sent. */
    private static final int WRITE_BYTES = 256;

    private record Input(ByteBuf bytes, InputAge.Sent sent) {}

    private final Pace pace;
    private final IntConsumer onInput;
    private final LongConsumer onOutput;
    private final ChannelFutureListener onSlice;
    private final InputAge age;
    private final Queue<Input> input = new ArrayDeque<>(2);
    private @Nullable ChannelHandlerContext context;
    private long inputBytes;
    private InputAge.Sent sipSent = new InputAge.Sent(0, 0);
    private int unsentWrites;
    private boolean endPending;

    /**
     * @param onInput takes the number of bytes that have come, or 0 for the end of the input
     * @param onOutput takes each change in the memory that output holds
     * @param onSlice is told how each slice of a long write ends, but the last, for which the write's own promise stands
     */
    Valve(Pace pace, InputAge age, IntConsumer onInput, LongConsumer onOutput, ChannelFutureListener onSlice) {
        this.onSlice = onSlice;
        this.pace = pace;
        this.age = age;
        this.onInput = onInput;
        this.onOutput = onOutput;
    }

    /** The memory of the input that has not been passed on. */
    long inputBytes() {
        return inputBytes;
    }

    /** Of the bytes that were last passed on. */
    InputAge.Sent sipSent() {
        return sipSent;
    }

    boolean hasInput() {
        return !input.isEmpty();
    }

    boolean hasOutput() {
        return unsentWrites > 0;
    }

    /** Passes the next few bytes, or else the end of the input, to the decoder. Returns how many; -1 for nothing. */
    int sip() {
        ChannelHandlerContext here = context;
        Input next = input.peek();
        if (here == null || (next == null && !endPending)) {
            return -1;
        }
        if (next == null) {
            endPending = false;
            here.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
            return 0;
        }
        ByteBuf first = next.bytes;
        sipSent = next.sent;
        int bytes = Math.min(first.readableBytes(), SIP_BYTES);
        // A decoder that kept part of a large buffer would keep all of it.
        boolean whole = first.capacity() <= SIP_BYTES;
        ByteBuf sip = whole ? first : first.readBytes(bytes);
        if (whole || !first.isReadable()) {
            inputBytes -= input.remove().bytes.capacity();
            if (!whole) {
                first.release();
            }
        }
        here.fireChannelRead(sip);
        return bytes;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext removed) {
        context = null;
        input.forEach(each -> each.bytes.release());
        input.clear();
    }

    @Override
    public void channelRead(ChannelHandlerContext here, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        pace.moved(bytes.readableBytes());
        inputBytes += bytes.capacity();
        input.add(new Input(bytes, age.sent()));
        onInput.accept(bytes.readableBytes());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext here, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            endPending = true;
            onInput.accept(0);
        } else {
            here.fireUserEventTriggered(event);
        }
    }

    @Override
    public void write(ChannelHandlerContext here, Object message, ChannelPromise promise) {
        ByteBuf bytes = (ByteBuf) message;
        long held = (long) bytes.readableBytes() + WRITE_BYTES;
        unsentWrites++;
        onOutput.accept(held);
        while (bytes.readableBytes() > SLICE_BYTES) {
            here.write(bytes.readRetainedSlice(SLICE_BYTES))
                    .addListener(sent -> pace.moved(SLICE_BYTES))
                    .addListener(onSlice);
        }
        int last = bytes.readableBytes();
        here.write(bytes, promise.unvoid()).addListener(sent -> {
            pace.moved(last);
            if (--unsentWrites == 0) {
                pace.caughtUp();
            }
            onOutput.accept(-held);
        });
    }
}
