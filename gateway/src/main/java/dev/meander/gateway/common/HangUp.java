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
 */
final class HangUp implements BooleanSupplier {
    private static final long LOOK_MILLIS = 25;
    private static final int LOOKS = 4;
    /** Those of Redis's QUIT. A caller that has waited, and then says no more than that, has still waited. */
    private static final int GOODBYE_BYTES = 14;

    private final Channel channel;
    private final BooleanSupplier working;
    /** Since the caller last sent anything. */
    private int quietLooks;

    private boolean watching;
    private boolean inputEnded;

    HangUp(Channel channel, BooleanSupplier working) {
        this.channel = channel;
        this.working = working;
    }

    @Override
    public boolean getAsBoolean() {
        return quietLooks >= LOOKS && isClosed();
    }

    /** For when any call may have begun: a write may wait behind it. */
    void watch() {
        if (!watching && working.getAsBoolean()) {
            watching = true;
            var _ = channel.eventLoop().schedule(this::look, LOOK_MILLIS, MILLISECONDS);
        }
    }

    /** Takes the number of bytes that have come, or 0 for the end of the input. */
    void received(int bytes) {
        if (bytes == 0) {
            inputEnded = true;
        } else if (quietLooks < LOOKS || bytes > GOODBYE_BYTES || !working.getAsBoolean()) {
            quietLooks = 0;
        }
    }

    private void look() {
        watching = false;
        if (working.getAsBoolean() && !isClosed() && quietLooks < LOOKS) {
            if (channel.config().isAutoRead()) {
                quietLooks++;
            }
            watch();
        }
    }

    private boolean isClosed() {
        return inputEnded || !channel.isActive();
    }
}
