package dev.meander.client;

import dev.meander.client.routing.Alarms.Alarm;
import dev.meander.client.routing.Cluster;
import org.jspecify.annotations.Nullable;

/** Work on the loop that goes on, reply by reply, until it ends once. */
abstract class Operation {
    private static final long MIN_BACKOFF_NANOS = 2_000_000;
    private static final long MAX_BACKOFF_NANOS = 100_000_000;

    final Scope scope;
    final Cluster cluster;
    final ClientOptions options;
    private @Nullable Alarm alarm;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private boolean ended;

    Operation(Scope scope) {
        this.cluster = scope.cluster;
        this.options = scope.options;
        this.scope = scope;
    }

    /** Does whatever can be done now. Called to start, after each reply, and when an alarm rings. */
    abstract void advance();

    final void resume() {
        if (!hasEnded()) {
            advance();
        }
    }

    final boolean hasEnded() {
        return ended || scope.hasEnded();
    }

    /** Later replies are ignored. */
    final void end() {
        ended = true;
        if (alarm != null) {
            alarm.cancel();
        }
    }

    final void fail(MeanderException error) {
        end();
        scope.fail(error);
    }

    final void progressed(boolean page) {
        scope.progressed(page);
        backoffNanos = MIN_BACKOFF_NANOS;
    }

    final long nanosLeft() {
        return scope.nanosLeft();
    }

    final void wakeBy(long nanos) {
        if (!hasEnded() && (alarm == null || !alarm.ringsBy(nanos))) {
            if (alarm != null) {
                alarm.cancel();
            }
            alarm = cluster.alarms.set(nanos, this::resume);
        }
    }

    /** The time for the next try, later each time. */
    final long backOff() {
        long wait = backoffNanos / 2 + cluster.loop.random().nextLong(backoffNanos);
        backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
        return cluster.loop.nanos() + Math.min(wait, nanosLeft());
    }
}
