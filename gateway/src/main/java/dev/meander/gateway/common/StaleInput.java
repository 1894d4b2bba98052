package dev.meander.gateway.common;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Whether a connection's requests may be from before the end of a {@linkplain Pauses pause}. Bytes do not say when they were
 * sent, so after a pause every connection is <em>stale</em> until it has been seen to hold nothing: in the gateway, in its
 * socket, or in its caller's socket behind that.
 */
final class StaleInput {
    /** How many pauses there had been when the connection can first have been made. */
    static final AttributeKey<Integer> PAUSES_BEFORE = AttributeKey.valueOf(StaleInput.class, "pauses");

    /** The loop reads its sockets between any two looks. */
    private static final long LOOK_MILLIS = 5;

    /** To be sure that the socket is empty. */
    private static final int FEW_LOOKS = 3;

    /** Once much input has come: time for more, which a full socket has kept waiting at the caller. */
    private static final int MANY_LOOKS = 200;

    /** Less than this fills no socket. */
    private static final int MUCH_BYTES = 1024;

    private final Channel channel;
    private final IntSupplier pauses;
    private final BooleanSupplier hasRequests;
    private int pausesSeen;

    /** How many more looks must find nothing. A look is scheduled while it is above 0. */
    private int looksLeft;

    /** Since it became stale. */
    private long receivedBytes;

    /** @param hasRequests whether the gateway has read any that it has yet to finish */
    StaleInput(Channel channel, IntSupplier pauses, BooleanSupplier hasRequests) {
        this.channel = channel;
        this.pauses = pauses;
        this.hasRequests = hasRequests;
        this.pausesSeen =
                Objects.requireNonNullElseGet(channel.attr(PAUSES_BEFORE).get(), pauses::getAsInt);
    }

    boolean isStale() {
        noticePause();
        return looksLeft > 0;
    }

    /** To be called soon after each pause, or an idle connection's next request would count as stale. */
    void noticePause() {
        int count = pauses.getAsInt();
        if (count != pausesSeen) {
            pausesSeen = count;
            if (looksLeft == 0) {
                receivedBytes = 0;
                lookSoon();
            }
            looksLeft = Math.max(looksLeft, FEW_LOOKS);
        }
    }

    void received(int bytes) {
        if (isStale()) {
            receivedBytes += bytes;
            looksLeft = receivedBytes < MUCH_BYTES ? FEW_LOOKS : MANY_LOOKS;
        }
    }

    private void lookSoon() {
        var _ = channel.eventLoop().schedule(this::look, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void look() {
        noticePause();
        looksLeft = hasRequests.getAsBoolean() ? Math.max(looksLeft, FEW_LOOKS) : looksLeft - 1;
        if (looksLeft > 0 && channel.isOpen()) {
            lookSoon();
        }
    }
}
