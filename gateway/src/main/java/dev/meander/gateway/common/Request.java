package dev.meander.gateway.common;

import dev.meander.client.RequestSource;

/** One HTTP request or Redis command, as the writes that are made for it know it. */
record Request(long connection, long sentAfterNanos, long beganNanos, InputAge input) implements RequestSource {
    /** No caller gives a request up sooner. Writes of different connections that begin within this time count as concurrent. */
    private static final long PATIENCE_NANOS = 100_000_000;

    @Override
    public long fenceNanos() {
        return sentAfterNanos + PATIENCE_NANOS;
    }

    /** One that closes its side without a wait, as {@code nc -N} does, still wants its replies. */
    @Override
    public boolean isAbandoned() {
        return input.hasEndedAfterWait(beganNanos, PATIENCE_NANOS);
    }
}
