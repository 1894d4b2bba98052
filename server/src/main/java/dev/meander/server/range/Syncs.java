package dev.meander.server.range;

import dev.meander.protocol.Loop;
import dev.meander.server.base.Cadence;
import dev.meander.server.base.Median;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times the log's syncs, one write at a time: how long they usually take, and whether the disk has stopped, with those or
 * with its other {@link DiskWork}. A server whose disk is <em>stuck</em> leaves its ranges to peers whose disks are quick.
 * Once that has lasted five times as long, the disk <em>hangs</em>, and the server counts as down.
 */
final class Syncs {
    private static final Logger LOG = LoggerFactory.getLogger(Syncs.class);

    private static final int HANG_IN_STUCK = 5;

    private final Loop loop;
    private final DiskWork work;
    private final int stuckTicks;
    private final Median usual = new Median();
    private boolean timing;
    private int waitedTicks;
    private int lastTicks;

    Syncs(Loop loop, Cadence cadence, DiskWork work) {
        this.work = work;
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
        boolean wasStuck = isStuck();
        work.tick();
        waitedTicks += timing ? 1 : 0;
        if (isStuck() && !wasStuck) {
            LOG.warn(
                    "the disk has stopped {}: this server hands over the ranges that it leads",
                    waitedTicks >= stuckTicks ? "syncing" : "reading, or writing checkpoints");
        }
    }

    long usualNanos() {
        return usual.nanos();
    }

    boolean isSlow() {
        return 4 * Math.max(longestWaitTicks(), lastTicks) >= stuckTicks || work.checkpoints.lastTicks() >= stuckTicks;
    }

    boolean isStuck() {
        return longestWaitTicks() >= stuckTicks;
    }

    /** Twice as long as it takes to be stuck: a disk that only stalls for a moment should delay writes, and refuse none. */
    boolean logHangs() {
        return waitedTicks >= 2 * stuckTicks;
    }

    boolean hangs() {
        return Math.max(shortWorkTicks(), longWorkTicks()) >= (long) HANG_IN_STUCK * stuckTicks;
    }

    /** Long work makes the disk stuck only once it hangs, unless writes are about to wait for it. */
    private long longestWaitTicks() {
        return Math.max(Math.max(shortWorkTicks(), work.urgentCheckpointTicks()), longWorkTicks() / HANG_IN_STUCK);
    }

    private long shortWorkTicks() {
        return Math.max(waitedTicks, work.blockReads.waitedTicks());
    }

    private long longWorkTicks() {
        return Math.max(Math.max(work.longReads.waitedTicks(), work.scrubTicks()), work.checkpoints.waitedTicks());
    }
}
