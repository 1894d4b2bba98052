package dev.meander.client.internal.routing;

import dev.meander.protocol.Loop;

/**
 * The one rule for asking again whoever is refusing: a few attempts for each success, and a trickle that notices a
 * recovery. So refusals never cost a server much more than its useful work. It is kept for a range whose reads are
 * refused as overloaded, for a range that no replica serves, and for a server that refuses writes.
 */
public final class RetryBudget {
    private static final int AT_REST = 16;
    /** The balance returns to its rest over about this time, which both forgets old successes and is the trickle. */
    private static final double FADE_NANOS = 200_000_000;

    private final Loop loop;
    private final double perSuccess;
    private double attempts = AT_REST;
    private long fadedNanos;

    /** Doubles the attempts with each round, for a quick return after an outage. */
    public RetryBudget(Loop loop) {
        this(loop, 2);
    }

    RetryBudget(Loop loop, double perSuccess) {
        this.perSuccess = perSuccess;
        this.loop = loop;
        fadedNanos = loop.nanos();
    }

    public void succeeded() {
        attempts += perSuccess;
    }

    /** Takes one attempt, if there is one. */
    public boolean spend() {
        long now = loop.nanos();
        attempts = AT_REST + (attempts - AT_REST) * FADE_NANOS / (FADE_NANOS + now - fadedNanos);
        fadedNanos = now;
        if (attempts < 1) {
            return false;
        }
        attempts--;
        return true;
    }
}
