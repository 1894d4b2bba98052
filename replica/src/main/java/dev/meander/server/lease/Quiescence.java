package dev.meander.server.lease;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.protocol.Clocks;
import dev.meander.protocol.Ids;
import dev.meander.raft.Message;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.reconfig.Reconfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a range go quiet. A heartbeat and its reply each name an epoch, which <em>ties</em> the two replicas for as long
 * as the term and the leader stay the same. Any batch between their servers is then a sign of life for the range and a
 * vote of confidence in its term, so heartbeats go only while there is news.
 *
 * <p>It keeps rules 1 and 5 of the package. So it must see every message that Raft has taken in ({@link #received}) and
 * every one that Raft sends ({@link #stamp}).
 */
public final class Quiescence {
    /** Another server, as this one knows it. */
    public interface Peer {
        Epochs epochs();

        /** A replica here leads or follows one there, so each server must keep sending batches. */
        void share(long tick);

        /** Silence that is not held against it. */
        int lateTicks(long tick);
    }

    private static final long NEVER = Long.MIN_VALUE / 2;

    /** To this replica's leader, or to one of its followers. */
    private static final class Tie {
        final long replica;
        final Peer peer;

        /** The last epoch that this replica has named to the other in this term. */
        @Nullable
        LocalEpoch local;

        /** The last that the other has named. */
        @Nullable
        PeerEpoch remote;

        long heardTick = NEVER;

        /** The {@link #mark} of the last heartbeat that the follower had. */
        long mark;

        Tie(long replica, Peer peer) {
            this.replica = replica;
            this.peer = peer;
        }

        boolean holds() {
            return local != null && !local.ended && remote != null && !remote.ended;
        }
    }

    private final Member replica;
    private final Raft raft;
    private final TickIntervals intervals;
    private final LongFunction<? extends Peer> peers;
    private final LongSupplier clock;
    private final List<Tie> ties = new ArrayList<>(2);

    /** What the ties were made for. */
    private long term;

    private long leader;
    private long raftTick = NEVER;

    /** Every lease that this replica has backed was asked for by this time, but for those that the present ties back. */
    private long backedNanos;

    /** {@code peers} are by node id. */
    public Quiescence(Member replica, TickIntervals intervals, LongFunction<? extends Peer> peers, LongSupplier clock) {
        this.replica = replica;
        this.raft = replica.raft();
        this.intervals = intervals;
        this.peers = peers;
        this.clock = clock;
        // An earlier process, or the range that this one was split from, may have backed one just now.
        this.backedNanos = now();
    }

    /** Cuts the ties if the term or the leader has changed. Must come before anything is sent in the new role. */
    public void follow() {
        if (term != raft.term() || leader != raft.leader()) {
            cut();
            term = raft.term();
            leader = raft.leader();
        }
    }

    /** Takes back all that this replica has said in its role. */
    public void cut() {
        if (leader == replica.self()) {
            back(now());
        }
        endEpochs();
        ties.clear();
    }

    /** Ends every standing grant too. The ties are made again by the next heartbeats. */
    public void endEpochs() {
        for (Tie tie : ties) {
            if (tie.local != null) {
                tie.local.ended = true;
                back(tie.local.backedNanos);
            }
        }
    }

    /** A lease that was asked for at this time rests on this replica's word. */
    void back(long askedNanos) {
        backedNanos = Math.max(backedNanos, askedNanos);
    }

    /** For a new leader, whose voters have had their say: every grant of an earlier term was asked for by this time. */
    long backedNanos() {
        return backedNanos;
    }

    /** Whether a lease that this replica or the voter has backed may still be in force. */
    public boolean mayBackLeaseWith(Message vote) {
        return Math.min(now() - backedNanos, vote.unbackedNanos) < replica.leaseNanos() * Clocks.DRIFT;
    }

    /** After Raft has had the message. */
    public void received(Message message, long tick) {
        follow();
        if (message.term != term) {
            return;
        }
        switch (message.type) {
            case HEARTBEAT -> {
                back(now());
                heard(message, tick);
            }
            case APPEND -> heard(message, tick);
            case HEARTBEAT_REPLY, APPEND_REPLY -> {
                if (raft.isLeader()) {
                    heard(message, tick);
                }
            }
            case VOTE_REPLY -> back(now() - (long) (message.unbackedNanos / Clocks.DRIFT));
            default -> {}
        }
    }

    /** Fills in what an outgoing message says about the ties. */
    public void stamp(Message message) {
        follow();
        switch (message.type) {
            case HEARTBEAT -> {
                Tie follower = tie(message.to);
                message.unhurried &= follower.holds();
                message.epoch = nameEpochTo(follower.replica).number;
                message.mark = mark(follower);
            }
            case HEARTBEAT_REPLY -> {
                if (message.to == leader && message.term == term) {
                    message.epoch = nameEpochTo(leader).number;
                    message.mark = tie(leader).mark;
                }
            }
            case VOTE_REPLY -> message.unbackedNanos = Math.max(0, now() - backedNanos);
            default -> {}
        }
    }

    /** The epoch in force towards that replica's server, which from now on ends when the ties are cut. */
    LocalEpoch nameEpochTo(long member) {
        checkState(term == raft.term() && leader == raft.leader(), "an epoch is named before the old ties are cut");
        Tie tie = tie(member);
        LocalEpoch epoch = tie.peer.epochs().local();
        tie.local = epoch;
        return epoch;
    }

    /** For a leader: the latest moment at which a quorum is known to have been in this term, or 0. */
    long confirmedNanos(long nowNanos) {
        return raft.reachedByQuorum(voter -> {
            Tie tie = find(voter);
            PeerEpoch remote = tie == null ? null : tie.remote;
            return voter == replica.self() ? nowNanos : remote == null ? 0 : remote.confirmedNanos;
        });
    }

    /**
     * Tells Raft when each tied server was last heard, and ticks it on every {@code stride}th tick. Returns whether the
     * range is quiescent: all its ties hold, and the followers have nothing more to be told.
     */
    public boolean tick(long tick, int stride) {
        follow();
        if (raft.isLeader()) {
            ties.removeIf(tie -> !raft.isMember(tie.replica));
        }
        for (Tie tie : ties) {
            tie.peer.share(tick);
            long heardTick = Math.max(tie.heardTick, tie.remote == null ? NEVER : tie.remote.heardTick);
            if (heardTick != NEVER) {
                // Raft's own tick adds the one that is left out here.
                long silence = tick - heardTick - 1 - tie.peer.lateTicks(tick);
                raft.heard(
                        tie.replica,
                        Math.clamp(silence / stride, 0, 2 * intervals.election()),
                        Math.ceilDiv(intervals.beat(), stride));
            }
        }
        if (tick - raftTick >= stride) {
            raftTick = tick;
            raft.tick();
        }
        follow();
        boolean steady = Reconfiguration.isSteady(replica.descriptor());
        boolean quiescent = leader != 0 && steady;
        for (Tie tie : ties) {
            boolean told = !raft.isLeader() || (tie.mark == mark(tie) && raft.match(tie.replica) == raft.lastIndex());
            if (steady && tie.holds() && (told || tick % intervals.beat() != 0)) {
                raft.spareHeartbeat(tie.replica);
            }
            quiescent &= told && tie.holds();
        }
        return quiescent && ties.size() == (raft.isLeader() ? raft.members().getVotersCount() - 1 : 1);
    }

    private void heard(Message message, long tick) {
        Tie tie = tie(message.from);
        tie.heardTick = tick;
        PeerEpoch remote = message.epoch == 0 ? null : tie.peer.epochs().remote(message.epoch);
        if (remote != null) {
            tie.remote = remote;
            tie.mark = message.mark;
        }
    }

    /** Changes whenever a heartbeat would have news: within a term the indexes only grow, and so does their sum. */
    private long mark(Tie follower) {
        long epoch = follower.local == null ? 0 : follower.local.number;
        return epoch + raft.lastIndex() + raft.commit() + raft.baseIndex() + replica.complete();
    }

    private Tie tie(long member) {
        Tie tie = find(member);
        if (tie == null) {
            tie = new Tie(member, peers.apply(Ids.nodeOf(member)));
            ties.add(tie);
        }
        return tie;
    }

    private @Nullable Tie find(long member) {
        for (Tie tie : ties) {
            if (tie.replica == member) {
                return tie;
            }
        }
        return null;
    }

    private long now() {
        return clock.getAsLong();
    }
}
