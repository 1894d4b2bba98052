package dev.meander.gateway.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
 * <p>A caller that has waited for one call, sent another and then closed may be either. It is <em>in doubt</em>, and is told
 * by what the next bytes do to it: a socket that nobody reads any more answers with a reset.
 */
final class HangUp implements BooleanSupplier {
    private static final long LOOK_MILLIS = 25;
    private static final int LOOKS = 4;
    /** Those of Redis's QUIT. A caller that has waited, and then says no more than that, has still waited. */
    private static final int GOODBYE_BYTES = 14;
    /** A state of Linux's sockets. */
    private static final int TCP_CLOSE = 7;

    private final Connection connection;
    private final Channel channel;
    /** Since the caller last sent anything. */
    private int quietLooks;
    /** Since it was last sent anything. */
    private int unansweredLooks;
    /** Since it last had no call in progress. */
    private int busyLooks;

    private boolean watching;
    private boolean inputEnded;
    private Doubt doubt = Doubt.NONE;

    private enum Doubt {
        NONE,
        NOTHING_SENT,
        AWAITING_RESET,
        SETTLED
    }

    HangUp(Connection connection, Channel channel) {
        this.connection = connection;
        this.channel = channel;
    }

    @Override
    public boolean getAsBoolean() {
        return isClosed() && (quietLooks >= LOOKS || (busyLooks >= LOOKS && isReset()));
    }

    /** No further request may begin meanwhile. */
    boolean isInDoubt() {
        return doubt == Doubt.NOTHING_SENT || doubt == Doubt.AWAITING_RESET;
    }

    /** For when any call may have begun or ended: a write may wait behind it. */
    void watch() {
        if (!connection.working()) {
            busyLooks = isClosed() ? busyLooks : 0;
        } else if (!watching) {
            watching = true;
            var _ = channel.eventLoop().schedule(this::look, LOOK_MILLIS, MILLISECONDS);
        }
    }

    /** Takes the number of bytes that have come, or 0 for the end of the input. */
    void received(int bytes) {
        if (bytes == 0) {
            if (!inputEnded && connection.working() && busyLooks >= LOOKS && quietLooks < LOOKS) {
                doubt = Doubt.NOTHING_SENT;
                watch();
            }
            inputEnded = true;
        } else if (quietLooks < LOOKS || bytes > GOODBYE_BYTES || !connection.working()) {
            quietLooks = 0;
        }
    }

    void sent() {
        unansweredLooks = 0;
        if (doubt == Doubt.NOTHING_SENT) {
            doubt = Doubt.AWAITING_RESET;
            var _ = channel.eventLoop().schedule(this::settle, LOOKS * LOOK_MILLIS, MILLISECONDS);
        }
    }

    private void settle() {
        doubt = Doubt.SETTLED;
        connection.advance();
    }

    private void look() {
        watching = false;
        if (!connection.working() || !channel.isActive()) {
            return;
        }
        unansweredLooks++;
        if (doubt == Doubt.NOTHING_SENT && unansweredLooks >= LOOKS) {
            connection.beginReply();
        } else if (doubt == Doubt.NOTHING_SENT || (!inputEnded && quietLooks < LOOKS)) {
            if (!inputEnded && channel.config().isAutoRead()) {
                quietLooks++;
                busyLooks = Math.min(busyLooks + 1, LOOKS);
            }
            watch();
        }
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
