package dev.meander.server.range;

import dev.meander.protocol.Loop;
import dev.meander.server.base.Cadence;
import dev.meander.server.base.Median;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the log's syncs, one write at a time: how long they usually take, and whether the disk has stopped. */
final class Syncs {
    private static final Logger LOG = LoggerFactory.getLogger(Syncs.class);

    private final Loop loop;
    private final int stuckTicks;
    private final Median usual = new Median();
    private boolean timing;
    private int waitedTicks;
    private int lastTicks;

    Syncs(Loop loop, Cadence cadence) {
        this.loop = loop;
        this.stuckTicks = 2 * cadence.election();
    }

    /** Returns what to run once a write that is being logged now has been synced. */
    Runnable watch(Runnable synced) {
        if (timing) {
            return synced;
        }
        timing = true;
        long beganNanos = loop.nanos();
        return () -> {
            timing = false;
            lastTicks = waitedTicks;
            waitedTicks = 0;
            usual.add(loop.nanos() - beganNanos);
            synced.run();
        };
    }

    void tick() {
        if (timing && ++waitedTicks == stuckTicks) {
            LOG.warn("the disk has stopped syncing: this server hands over the ranges that it leads");
        }
    }

    long usualNanos() {
        return usual.nanos();
    }

    boolean isSlow() {
        return 4 * Math.max(waitedTicks, lastTicks) >= stuckTicks;
    }

    boolean isStuck() {
        return waitedTicks >= stuckTicks;
    }
}
