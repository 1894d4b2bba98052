package dev.meander.gateway.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.function.BooleanSupplier;

/**
 * Whether a caller has given up: it waited for a reply, and then closed its connection. It may go on elsewhere, so what it
 * asked for must not be tried any more.
 *
 * <p>A caller that closes its side right after its last request, as {@code nc -N} does, looks the same on the wire but still
 * waits. The wait before the close tells them apart. It is counted in looks at the socket and not in time, since a busy
 * gateway may read a request long before the close that came with it.
 *
 * <p>A caller that went on sending while it was kept waiting may be either, and nothing tells which: many clients and proxies
 * read on after they have given up. It is taken to have gone, since one that has not is told so and can send its writes again.
 * One whose replies kept coming, however far behind, is taken for a pipe until its socket is reset.
 */
final class HangUp implements BooleanSupplier {
    private static final long LOOK_MILLIS = 25;
    private static final int LOOKS = 4;
    /** A state of Linux's sockets. */
    private static final int TCP_CLOSE = 7;

    private final BooleanSupplier working;
    private final Channel channel;
    /** Since the caller last sent anything. */
    private int quietLooks;
    /** Since it was last sent anything, or until it closed. */
    private int unansweredLooks;
    /** Since it last had no call in progress, or until it closed. */
    private int busyLooks;

    private boolean watching;
    private boolean inputEnded;

    /** @param working whether calls to the cluster are in progress for the caller */
    HangUp(BooleanSupplier working, Channel channel) {
        this.working = working;
        this.channel = channel;
    }

    @Override
    public boolean getAsBoolean() {
        return isClosed() && (quietLooks >= LOOKS || unansweredLooks >= LOOKS || (busyLooks >= LOOKS && isReset()));
    }

    /** For when any call may have begun or ended: a write may wait behind it. */
    void watch() {
        if (isClosed()) {
            return;
        }
        if (!working.getAsBoolean()) {
            busyLooks = 0;
        } else if (!watching && Ints.min(quietLooks, unansweredLooks, busyLooks) < LOOKS) {
            watching = true;
            var _ = channel.eventLoop().schedule(this::look, LOOK_MILLIS, MILLISECONDS);
        }
    }

    /** Takes the number of bytes that have come, or 0 for the end of the input. */
    void received(int bytes) {
        if (bytes == 0) {
            inputEnded = true;
        } else {
            quietLooks = 0;
        }
    }

    void sent() {
        if (!isClosed()) {
            unansweredLooks = 0;
        }
    }

    private void look() {
        watching = false;
        if (working.getAsBoolean() && !isClosed() && channel.config().isAutoRead()) {
            quietLooks++;
            unansweredLooks++;
            busyLooks++;
        }
        watch();
    }

    /** After the end of the input no read tells of a reset. Without epoll, only a write does. */
    private boolean isReset() {
        return !channel.isActive()
                || (channel instanceof EpollSocketChannel socket
                        && socket.tcpInfo().state() == TCP_CLOSE);
    }

    private boolean isClosed() {
        return inputEnded || !channel.isActive();
    }
}
