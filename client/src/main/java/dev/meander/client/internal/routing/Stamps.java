package dev.meander.client.internal.routing;

import dev.meander.protocol.Loop;

/**
 * Names this client's writes, so that a home can tell a retry from a new write. A name is a random client id and a
 * stamp. Under one id the stamps only rise, and they follow the servers' version clock, in microseconds.
 */
public final class Stamps {
    private final Loop loop;
    private long client;
    private long last;
    /** The version clock less this process's: the most that any reply has shown, and what the last one showed. */
    private long aheadMicros = Long.MIN_VALUE / 2;

    private long lastAheadMicros = aheadMicros;

    public Stamps(Loop loop) {
        this.loop = loop;
    }

    /** The id that goes with the next stamp. */
    public long client() {
        if (client == 0) {
            client = loop.random().nextLong(1, Long.MAX_VALUE);
        }
        return client;
    }

    public long next() {
        last = Math.max(last + 1, loop.nanos() / 1000 + aheadMicros);
        return last;
    }

    /**
     * The server that has just replied finds a stamp too far from its clock. If the stamps are ahead of that clock,
     * as they get when this process's clock runs fast, they start again from it under a new id.
     */
    public void refused(long stamp) {
        long serverMicros = loop.nanos() / 1000 + lastAheadMicros;
        if (stamp > serverMicros && last > serverMicros) {
            client = 0;
            last = 0;
            aheadMicros = lastAheadMicros;
        }
    }

    void heard(long clockMicros, long nowNanos) {
        lastAheadMicros = clockMicros - nowNanos / 1000;
        aheadMicros = Math.max(aheadMicros, lastAheadMicros);
    }
}
