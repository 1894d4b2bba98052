package dev.meander.server.range.core;

import dev.meander.protocol.Ids;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.range.health.SyncMonitor;
import dev.meander.server.transport.Peers;

/**
 * Says when a leader is <em>thrifty</em>: only two of the three replicas then sync an entry at once, and fewer messages
 * are sent. That pays in a large cluster, where writes seldom share a packet or a sync. But the entry waits for the slower
 * of two given disks, so it is done only while all three are about as quick and no entry has stalled lately.
 */
final class ThriftyPolicy {
    private static final int VOTERS = 3;
    private static final int TICKS_OFF_AFTER_STALL = 100;

    /** A disk is as quick as another if it takes at most twice as long, plus this. */
    private static final long SYNC_SLACK_NANOS = 1_000_000;

    private final Member replica;
    private final Raft raft;
    private final Peers peers;
    private final SyncMonitor syncMonitor;
    private boolean on;
    private long tick;
    private long offUntilTick;

    /** The last entry that was replicated thriftily: by now, and by the last tick. */
    private long last;

    private long lastAtTick;

    ThriftyPolicy(Member replica, Peers peers, SyncMonitor syncMonitor) {
        this.replica = replica;
        this.raft = replica.raft();
        this.peers = peers;
        this.syncMonitor = syncMonitor;
    }

    boolean isOn() {
        return on;
    }

    /** Before each flush of Raft. A round of heartbeats makes every follower sync, and say how far it has got. */
    void update(boolean allowed) {
        if (tick != peers.ticks()) {
            tick = peers.ticks();
            if (raft.isLeader() && replica.complete() < lastAtTick) {
                offUntilTick = tick + TICKS_OFF_AFTER_STALL;
                var _ = raft.confirm();
            }
            lastAtTick = last;
        }
        if (raft.transferring() && last != 0) {
            last = 0;
            var _ = raft.confirm();
        }
        on = allowed
                && tick >= offUntilTick
                && raft.members().getVotersCount() == VOTERS
                && raft.findVoter(voter -> voter != replica.self() && !isAsQuick(Ids.nodeOf(voter))) == 0;
        if (on) {
            last = raft.lastIndex();
        }
    }

    /** Only the servers of a large cluster say how quick they are. */
    private boolean isAsQuick(long node) {
        long own = syncMonitor.usualNanos();
        long other = peers.syncNanos(node);
        return other != 0 && Math.max(own, other) <= 2 * Math.min(own, other) + SYNC_SLACK_NANOS;
    }
}
