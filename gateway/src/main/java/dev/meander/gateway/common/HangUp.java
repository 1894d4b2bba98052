package dev.meander.gateway.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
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
 */
final class HangUp implements BooleanSupplier {
    private static final long LOOK_MILLIS = 25;
    private static final int LOOKS = 4;

    private final Connection connection;
    private final Channel channel;
    /** Since the caller last sent anything. */
    private int quietLooks;
    /** Since it was last sent anything, or until it closed. */
    private int unansweredLooks;

    private boolean watching;
    private boolean inputEnded;

    HangUp(Connection connection, Channel channel) {
        this.connection = connection;
        this.channel = channel;
    }

    @Override
    public boolean getAsBoolean() {
        return isClosed() && (quietLooks >= LOOKS || unansweredLooks >= LOOKS);
    }

    /** For when any call may have begun: a write may wait behind it. */
    void watch() {
        if (connection.working() && !watching && !isClosed() && Math.min(quietLooks, unansweredLooks) < LOOKS) {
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
        if (connection.working() && !isClosed() && channel.config().isAutoRead()) {
            quietLooks++;
            unansweredLooks++;
        }
        watch();
    }

    private boolean isClosed() {
        return inputEnded || !channel.isActive();
    }
}
