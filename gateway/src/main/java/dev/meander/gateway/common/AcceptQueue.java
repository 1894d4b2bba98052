package dev.meander.gateway.common;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Knows which connections may have waited to be accepted during a {@linkplain Pauses pause}: all that are accepted until
 * a turn of the listeners' loop has found none. For that loop alone.
 */
public final class AcceptQueue {
    private final EventLoop loop;
    private final IntSupplier pauses;

    /** How many pauses there had been when the listeners last had no connection waiting. */
    private int pausesWhenEmpty;

    private boolean accepted;
    private boolean watching;

    public AcceptQueue(EventLoop loop, IntSupplier pauses) {
        this.loop = loop;
        this.pauses = pauses;
    }

    public void accepted(Channel channel) {
        accepted = true;
        channel.attr(StaleInput.PAUSES_BEFORE).set(pausesWhenEmpty);
    }

    /** To be called by a timer, every {@link Pauses#BEAT}. */
    public void beat() {
        if (pauses.getAsInt() != pausesWhenEmpty && !watching) {
            watchOneTurn();
        }
    }

    /** A timer that a timer sets rings in the next turn, after the listeners have been polled. */
    private void watchOneTurn() {
        int count = pauses.getAsInt();
        watching = true;
        accepted = false;
        Runnable afterTurn = () -> {
            watching = false;
            pausesWhenEmpty = accepted ? pausesWhenEmpty : count;
            beat();
        };
        var _ = loop.schedule(afterTurn, 1, TimeUnit.NANOSECONDS);
    }
}
