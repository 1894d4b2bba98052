package dev.meander.sim;

import dev.meander.client.RequestSource;

/** A request that has reached a gateway at this time, and whose caller is not known to have gone. */
record SentAt(long beganNanos) implements RequestSource {
    @Override
    public long connection() {
        return 1;
    }

    @Override
    public long fenceNanos() {
        return beganNanos + 100_000_000;
    }

    @Override
    public boolean isAbandoned() {
        return false;
    }
}
