package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.ELECTIONS_WON;

import dev.meander.raft.Raft;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows who leads a range: begins and ends this replica's leadership, tells the map, and notices a lost majority. */
final class Role {
    private static final Logger LOG = LoggerFactory.getLogger(Role.class);
    /** Longer than any election that a majority would need. */
    private static final long NO_MAJORITY_NANOS = 3_000_000_000L;

    private final Replica replica;
    private final Raft raft;
    private @Nullable Leadership leadership;
    private long electedTerm;
    private long electedNanos;
    private long announcedTerm;
    private long leaderSeenNanos;
    private boolean warned;

    Role(Replica replica) {
        this.replica = replica;
        this.raft = replica.raft();
        this.leaderSeenNanos = replica.services().loop().nanos();
    }

    Optional<Leadership> leadership() {
        boolean current = leadership != null && raft.isLeader() && raft.term() == electedTerm;
        return current ? Optional.ofNullable(leadership) : Optional.empty();
    }

    boolean lacksMajority(long nowNanos) {
        return raft.leader() == 0 && nowNanos - leaderSeenNanos > NO_MAJORITY_NANOS;
    }

    void tick(long nowNanos) {
        if (raft.leader() != 0) {
            leaderSeenNanos = nowNanos;
        }
        if (warned != lacksMajority(nowNanos)) {
            warned = !warned;
            LOG.warn(
                    "range {} {}",
                    replica.id(),
                    warned ? "has no leader: this server cannot reach a majority of it" : "has a leader again");
        }
    }

    /** Catches up with Raft's changes of term and leader. */
    void follow(long nowNanos) {
        if (leadership().isEmpty()) {
            resign();
        }
        if (raft.isLeader() && raft.term() != electedTerm) {
            electedTerm = raft.term();
            electedNanos = nowNanos;
            replica.services().counters().count(ELECTIONS_WON);
        }
        if (raft.leader() != 0 && raft.term() != announcedTerm) {
            announcedTerm = raft.term();
            replica.services().map().learn(replica.hint());
        }
    }

    /** Does a leader's duties, if it has any. Returns the index up to which they show the log complete, or 0. */
    long lead(long nowNanos) {
        if (leadership == null && raft.isLeader() && replica.applied() >= raft.termStart()) {
            leadership = new Leadership(replica, electedNanos);
        }
        return leadership == null ? 0 : leadership.advance(nowNanos);
    }

    void resign() {
        Leadership ended = leadership;
        leadership = null;
        if (ended != null) {
            ended.end();
        }
    }
}
