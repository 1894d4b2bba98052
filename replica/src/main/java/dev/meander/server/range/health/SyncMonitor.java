package dev.meander.server.range.health;

import dev.meander.protocol.Loop;
import dev.meander.server.base.Median;
import dev.meander.server.base.TickIntervals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times the log's syncs, one write at a time: how long they usually take, and whether the disk has stopped, with those or
 * with its other {@link DiskWork}. A server whose disk is <em>stuck</em> leaves its ranges to peers whose disks are quick.
 * Once that has lasted five times as long, the disk <em>hangs</em>, and the server counts as down.
 */
public final class SyncMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(SyncMonitor.class);

    private static final int HANG_IN_STUCK = 5;

    private final Loop loop;
    private final DiskWork work;
    private final int stuckTicks;
    private final Median usual = new Median();
    private boolean timing;
    private long beganNanos;
    private long recentNanos;
    private int waitedTicks;
    private int lastTicks;

    public SyncMonitor(Loop loop, TickIntervals intervals, DiskWork work) {
        this.work = work;
        this.loop = loop;
        this.stuckTicks = 2 * intervals.election();
    }

    /** Returns what to run once a write that is being logged now has been synced. */
    public Runnable watch(Runnable synced) {
        if (timing) {
            return synced;
        }
        timing = true;
        beganNanos = loop.nanos();
        return () -> {
            timing = false;
            lastTicks = waitedTicks;
            waitedTicks = 0;
            long nanos = loop.nanos() - beganNanos;
            usual.add(nanos);
            recentNanos += (nanos - recentNanos) / 4;
            synced.run();
        };
    }

    public void tick() {
        boolean wasStuck = isStuck();
        work.tick();
        waitedTicks += timing ? 1 : 0;
        if (isStuck() && !wasStuck) {
            LOG.warn(
                    "the disk has stopped {}: this server hands over the ranges that it leads",
                    waitedTicks >= stuckTicks ? "syncing" : "reading, or writing checkpoints");
        }
    }

    /** Of the last few syncs, the waits for earlier ones and for the loop included. */
    public long recentNanos() {
        return recentNanos;
    }

    /** From logging a write until it is synced. */
    public long usualNanos() {
        return usual.nanos();
    }

    /** How long a sync usually takes, or how long the present one has, if that is more. */
    public long expectedNanos() {
        return timing ? Math.max(usual.nanos(), loop.nanos() - beganNanos) : usual.nanos();
    }

    public boolean isSlow() {
        return 4 * Math.max(longestWaitTicks(), lastTicks) >= stuckTicks || work.checkpoints.lastTicks() >= stuckTicks;
    }

    public boolean isStuck() {
        return longestWaitTicks() >= stuckTicks;
    }

    /** Twice as long as it takes to be stuck: a disk that only stalls for a moment should delay writes, and refuse none. */
    public boolean logHangs() {
        return waitedTicks >= 2 * stuckTicks;
    }

    /** Likewise for the reads and checkpoints that applying waits for. */
    public boolean otherWorkHangs() {
        return longestWaitTicks() >= 2L * stuckTicks || hangs();
    }

    public boolean hangs() {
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
