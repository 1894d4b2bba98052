package dev.meander.server.base;

import dev.meander.protocol.Loop;
import dev.meander.protocol.Loop.Uptime;

/**
 * This machine's uptime. Unlike the loop's clock, it goes on over a restart of the process, and while the machine sleeps.
 * Between two readings of one boot, at least their difference has truly passed. Where the machine cannot tell its uptime,
 * each start of the process counts as a boot.
 */
public final class MachineClock {
    private final Loop loop;
    private final long boot;

    /** The uptime less the loop's clock. */
    private volatile long aheadMillis;

    MachineClock(Loop loop) {
        this.loop = loop;
        Uptime up = loop.uptime();
        this.boot = up.boot() != 0 ? up.boot() : loop.random().nextLong() | 1;
        this.aheadMillis = up.millis() - loop.nanos() / 1_000_000;
    }

    /** Asks the machine. For the loop only. The boot is never 0. */
    public Uptime read() {
        Uptime up = loop.uptime();
        if (up.boot() == boot) {
            aheadMillis = Math.max(aheadMillis, up.millis() - loop.nanos() / 1_000_000);
        }
        return new Uptime(boot, millis());
    }

    /** Cheap, and for any thread. It lacks any sleep of the machine since the last {@link #read}. */
    public long millis() {
        return loop.nanos() / 1_000_000 + aheadMillis;
    }
}
