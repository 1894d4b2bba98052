package dev.meander.gateway.common;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.AttributeKey;
import java.util.ArrayDeque;
import java.util.Objects;

/**
 * How old a connection's input may be. Bytes do not say when they were sent, but they came after their socket was last empty. It
 * stands first in the pipeline, before TLS, to see each read of the socket.
 *
 * <p>A long pipe never lets its socket run empty. But the two sockets hold only so much, so its input was still unsent when the gateway
 * had that much less read.
 */
public final class InputAge extends ChannelInboundHandlerAdapter {
    /** A time before the connection was made. */
    public static final AttributeKey<Long> MADE_AFTER = AttributeKey.valueOf(InputAge.class, "made");

    /** More than this may have filled the socket, so that further input has waited at the caller. */
    private static final int BACKLOG_BYTES = 16 << 10;

    /** Unless the socket was empty as lately as this. */
    private static final long BACKLOG_NANOS = 50_000_000;

    /** For how long in all the socket must be empty after such a backlog, which gives the rest of it time to come. */
    private static final long SETTLE_NANOS = 100_000_000;

    /** What a read that empties the socket counts for, since a busy connection is never quiet. */
    private static final long READ_NANOS = 5_000_000;

    /** The longest that Linux is built with. */
    private static final long KERNEL_TICK_MILLIS = 10;

    /** The most that Linux lets a sender's socket hold, unless it is told otherwise. */
    private static final int SENDER_BYTES = 4 << 20;

    /** A caller's library may queue any amount before its socket. That is allowed for over 15 s of the gateway's running. */
    private static final int QUEUED_TICKS = 60;

    /** So much of a backlog had been read by this time. */
    private record Progress(long nanos, long bytes) {}

    /** Between these times. */
    record Sent(long afterNanos, long beforeNanos) {}

    private final Polls polls;
    private final Channel channel;
    private long emptyNanos;
    private long bytesSinceEmpty;
    private long settledNanos;

    /** At the ticks since the socket was last empty, oldest first. */
    private final ArrayDeque<Progress> backlog = new ArrayDeque<>(0);

    /** All that is still unread was unsent at this time. */
    private long unsentNanos = Long.MIN_VALUE;

    private long receiverBytes;

    /** Since then the socket has been polled and has had nothing, or the greatest value while it is not being read. */
    private long quietNanos;

    private long openNanos;

    /** The thread that makes a write asks too. The times that it reads no longer change then. */
    private volatile boolean ended;

    /** Since then calls have been in progress and nothing has been answered, or the greatest value. */
    private long unansweredNanos = Long.MAX_VALUE;

    InputAge(Polls polls, Channel channel) {
        this.channel = channel;
        this.polls = polls;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        emptyNanos =
                Objects.requireNonNullElse(context.channel().attr(MADE_AFTER).get(), polls.polled());
        quietNanos = polls.now();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        boolean emptied = bytes.isWritable();
        noteQuiet();
        quietNanos = Math.max(quietNanos, polls.now());
        bytesSinceEmpty += bytes.readableBytes();
        context.fireChannelRead(bytes);
        if (emptied) {
            wasEmpty(polls.latest(), READ_NANOS);
        }
    }

    /** Of the input that has just been read, while it is passed on. */
    Sent sent() {
        long now = polls.now();
        long after = Math.max(emptyNanos, unsentNanos);
        if (now - emptyNanos > BACKLOG_NANOS && channel instanceof EpollSocketChannel socket && socket.isActive()) {
            // Or requests that have waited in their sockets together would each seem to be later than the others'
            // fences.
            long agoMillis = Math.max(0, socket.tcpInfo().lastDataRecv() - KERNEL_TICK_MILLIS);
            return new Sent(after, polls.now() - agoMillis * 1_000_000);
        }
        return new Sent(after, now);
    }

    /** To be called every {@link Pace#TICK}. */
    void tick() {
        if (bytesSinceEmpty < BACKLOG_BYTES
                || !channel.isActive()
                || (backlog.size() > QUEUED_TICKS && backlog.getLast().bytes == bytesSinceEmpty)) {
            return;
        }
        backlog.add(new Progress(polls.now(), bytesSinceEmpty));
        // Java's own sockets report half of what Linux allows them.
        long reported = Objects.requireNonNullElse(channel.config().getOption(ChannelOption.SO_RCVBUF), 0);
        receiverBytes = Math.max(receiverBytes, channel instanceof EpollSocketChannel ? reported : 2 * reported);
        while (backlog.size() > QUEUED_TICKS
                && bytesSinceEmpty - backlog.getFirst().bytes > SENDER_BYTES + receiverBytes) {
            unsentNanos = backlog.remove().nanos;
        }
    }

    void setReading(boolean reading) {
        if (!reading) {
            noteQuiet();
            quietNanos = Long.MAX_VALUE;
        } else if (quietNanos == Long.MAX_VALUE && !ended) {
            quietNanos = polls.now();
        }
    }

    /** The caller has closed its side, its TLS session or the connection. */
    void end() {
        setReading(false);
        ended = true;
    }

    void working() {
        unansweredNanos = ended ? unansweredNanos : Math.min(unansweredNanos, polls.now());
    }

    void answered() {
        unansweredNanos = ended ? unansweredNanos : Long.MAX_VALUE;
    }

    /** Whether the caller has closed, after it was seen to wait so long for the request sent by that time, or for any reply. */
    boolean hasEndedAfterWait(long sentNanos, long waitNanos) {
        return ended && openNanos - waitNanos >= Math.min(sentNanos, unansweredNanos);
    }

    private void noteQuiet() {
        long polled = polls.polled();
        if (polled > quietNanos) {
            openNanos = polled;
            wasEmpty(polled, polled - quietNanos);
        }
    }

    private void wasEmpty(long nanos, long forNanos) {
        settledNanos += forNanos;
        if (bytesSinceEmpty < BACKLOG_BYTES || nanos - emptyNanos < BACKLOG_NANOS || settledNanos >= SETTLE_NANOS) {
            emptyNanos = Math.max(emptyNanos, nanos);
            bytesSinceEmpty = 0;
            settledNanos = 0;
            backlog.clear();
        }
    }
}
