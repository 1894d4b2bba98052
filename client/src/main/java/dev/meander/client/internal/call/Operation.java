package dev.meander.client.internal.call;

import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.routing.Alarms.Alarm;
import dev.meander.client.internal.routing.Cluster;
import org.jspecify.annotations.Nullable;

/** Work on the loop that goes on, reply by reply, until it ends once. */
public abstract class Operation {
    private static final long MIN_BACKOFF_NANOS = 2_000_000;
    private static final long MAX_BACKOFF_NANOS = 100_000_000;

    protected final Scope scope;
    protected final Cluster cluster;
    protected final ClientOptions options;
    private @Nullable Alarm alarm;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private boolean ended;

    protected Operation(Scope scope) {
        this.cluster = scope.cluster;
        this.options = scope.options;
        this.scope = scope;
    }

    /** Does whatever can be done now. Called to start, after each reply, and when an alarm rings. */
    protected abstract void advance();

    public final void resume() {
        if (!hasEnded()) {
            advance();
        } else {
            // Its alarm would keep in memory what the call no longer counts.
            end();
        }
    }

    /** An alarm has rung, so nothing is new but the time. */
    protected void woken() {
        resume();
    }

    protected final boolean hasEnded() {
        return ended || scope.hasEnded();
    }

    /** Later replies are ignored. */
    protected final void end() {
        ended = true;
        stopWaiting();
        if (alarm != null) {
            alarm.cancel();
        }
    }

    /** Gives up any place that it has in a queue. */
    protected void stopWaiting() {}

    protected final void fail(MeanderException error) {
        end();
        scope.fail(error);
    }

    protected final void progressed(boolean page) {
        scope.progressed(page);
        backoffNanos = MIN_BACKOFF_NANOS;
    }

    protected final long nanosLeft() {
        return scope.nanosLeft();
    }

    protected final void wakeBy(long nanos) {
        if (!hasEnded() && (alarm == null || !alarm.ringsBy(nanos))) {
            if (alarm != null) {
                alarm.cancel();
            }
            alarm = cluster.alarms.set(nanos, this::woken);
        }
    }

    /** The time for the next try, later each time. */
    protected final long backOff() {
        long wait = backoffNanos / 2 + cluster.loop.random().nextLong(backoffNanos);
        backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
        return cluster.loop.nanos() + Math.min(wait, nanosLeft());
    }
}
