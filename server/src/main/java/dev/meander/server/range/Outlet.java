package dev.meander.server.range;

import dev.meander.protocol.RangeKind;
import dev.meander.raft.Output;
import dev.meander.raft.Raft;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;

/** Takes what a replica's Raft member emits to the peers and the disk, and holds back a follower that lags. */
final class Outlet implements Output {
    private static final long MAX_BEHIND_BYTES = 4 << 20;

    private final Replica replica;
    private final Raft raft;
    private final Persistence persistence;
    /** A synced write of entries that Raft has yet to be told of, or 0. */
    private long withheldToken;

    Outlet(Replica replica) {
        this.replica = replica;
        this.raft = replica.raft();
        this.persistence = replica.replicas().persistence;
    }

    @Override
    public void send(RaftMessage.Builder message) {
        if (raft.isLeader()) {
            message.setComplete(replica.complete()).setLogBase(raft.baseIndex());
        }
        // Only readers are waited for, so the followers of a home can learn of a commit with the next append.
        boolean commitNotice = message.getType() == RaftMessage.Type.APPEND && message.getEntriesCount() == 0;
        replica.peers().send(message.build(), replica.kind() != RangeKind.HOME || !commitNotice);
    }

    @Override
    public void persist(RaftState change, long token) {
        boolean hasEntries = change.getEntriesCount() > 0;
        persistence.log(replica, change, () -> {
            if (hasEntries && isBehind()) {
                withheldToken = token;
            } else {
                raft.persisted(token);
            }
            replica.wake();
        });
    }

    void releaseIfCaughtUp() {
        if (withheldToken != 0 && !isBehind()) {
            raft.persisted(withheldToken);
            withheldToken = 0;
            replica.wake();
        }
    }

    /** A follower that is far behind in applying acknowledges nothing, so its leader's window bounds its log. */
    private boolean isBehind() {
        return !raft.isLeader()
                && replica.applied() < raft.commit()
                && (persistence.isBacklogged() || raft.committedBytesAfter(replica.applied()) > MAX_BEHIND_BYTES);
    }
}
