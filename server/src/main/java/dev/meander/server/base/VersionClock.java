package dev.meander.server.base;

import dev.meander.protocol.Loop;

/**
 * Microseconds that never run backwards and catch up with any later reading from another server. Versions come from
 * it so that those of different homes stay close, which keeps floor refusals rare. Safety does not rest on it.
 */
public final class VersionClock {
    private final Loop loop;
    private long offset;

    public VersionClock(Loop loop) {
        this.loop = loop;
        this.offset = Math.max(1, loop.wallMicros()) - loop.nanos() / 1000;
    }

    public long now() {
        return offset + loop.nanos() / 1000;
    }

    public void observe(long version) {
        offset += Math.max(0, version - now());
    }
}
