package dev.meander.net;

import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * A limit on the other end's time, which a thread that is itself held up does not use up. It is a chain of short timers, and
 * the loop reads its sockets between any two.
 */
final class Timeout {
    private static final int STEP_MILLIS = 100;

    private final PassLoop loop;
    private final Runnable expired;
    private int leftMillis;
    private Future<?> step;

    Timeout(PassLoop loop, int millis, Runnable expired) {
        this.loop = loop;
        this.leftMillis = millis;
        this.expired = expired;
        this.step = next();
    }

    void cancel() {
        step.cancel(false);
    }

    private Future<?> next() {
        return loop.schedule(this::tick, STEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void tick() {
        leftMillis -= STEP_MILLIS;
        if (leftMillis > 0) {
            step = next();
        } else {
            loop.guard(expired);
        }
    }
}
