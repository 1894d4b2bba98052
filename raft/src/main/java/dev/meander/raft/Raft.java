package dev.meander.raft;

import com.google.protobuf.ByteString;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Members;
import dev.meander.wire.RaftState;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in one Raft group, without I/O, threads or a clock. Every call only changes state; {@link #flush}
 * emits what is then due. {@link Roles} holds the changes of term and role.
 */
public final class Raft {
    private final long self;
    private final Log log;
    private final SteadyGuard guard;

    /** All of {@code state} is durable, and its base is committed and applied. A sole voter leads after one sync. */
    public Raft(
            long range, long self, RaftState state, Members membersAtBase, int electionTicks, RandomGenerator random) {
        this.self = self;
        log = new Log(state, membersAtBase);
        guard = new SteadyGuard(range, self, log, state, electionTicks, random);
        if (isQuorumWith(self)) {
            campaign();
        }
    }

    /** Folds persisted changes into a saved state. They may be older than the state. */
    public static RaftState replay(RaftState saved, List<RaftState> changes) {
        Replay replay = new Replay(saved);
        changes.forEach(replay::add);
        return replay.result();
    }

    public void tick() {
        guard.ledger().tick();
        guard.roles().tick();
    }

    /**
     * Says when a follower, or the leader, last showed that it is in this term and role. An owner that can tell so
     * without Raft's messages may then skip ticks and spare heartbeats. Nothing's safety rests on it.
     *
     * @param beatTicks the longest time between two such signs from a leader that is well
     */
    public void heard(long replica, int ticksAgo, int beatTicks) {
        guard.roles().heard(replica, ticksAgo, beatTicks);
    }

    /** Takes back the heartbeat that the last tick made due, unless the follower's place in the log is unknown or a round waits for it. */
    public void spareHeartbeat(long replica) {
        if (leading() != null) {
            leading().spareHeartbeat(replica);
        }
    }

    /** Holds until it is set again, or this replica stops leading. */
    public void setOffers(Offers offers) {
        if (leading() != null) {
            leading().setOffers(offers);
        }
    }

    /** For every term that this replica comes to lead after this call. */
    public void setGate(CommitGate gate) {
        guard.roles().setGate(gate);
    }

    /** Has a leader ask its {@link CommitGate} again. */
    public void advanceCommit() {
        if (leading() != null) {
            leading().advanceCommit();
        }
    }

    public void receive(Message message) {
        receive(message, true);
    }

    /**
     * Without room, a follower drops the message's entries, and does not ask for them again until it has room. Its leader
     * takes them for still on their way, so it sends no more than one window.
     */
    public void receive(Message message, boolean hasRoom) {
        guard.roles().receive(message, hasRoom);
    }

    /** Whether it has dropped entries for lack of room, and has yet to ask for them again. */
    public boolean hasDroppedEntries() {
        return guard.hasDroppedEntries();
    }

    /** Emits everything that is due. A leader's appends leave in parallel with its own write. */
    public void flush(Output output) {
        guard.roles().flush(output);
    }

    /** The change with this token, and all before it, are synced. */
    public void persisted(long token) {
        guard.roles().persisted(token);
    }

    /** Null unless it leads and is steady. The offers are those of the last {@link #setOffers}. */
    public @Nullable SteadyLeader steadyLeader() {
        return guard.steadyLeader();
    }

    /** Null unless it follows and is steady. */
    public @Nullable SteadyFollower steadyFollower() {
        return guard.steadyFollower();
    }

    /** Null once the last one has ended. */
    public @Nullable Steady steady() {
        return guard.steady();
    }

    public boolean isSteady() {
        return guard.steady() != null;
    }

    public void endSteady() {
        guard.endSteady();
    }

    /**
     * As {@link Steady#synced}, for one of this term that has ended since. Once the term has changed, the index may be another entry's, and
     * the write of the new term vouches for the log.
     */
    public void synced(long term, long index) {
        Ledger ledger = guard.ledger();
        if (term == ledger.term()) {
            ledger.synced(index);
            guard.roles().afterSync();
        }
    }

    /** For a checkpoint: the term, the vote, and the entries after {@code applied}. */
    public RaftState state(long applied) {
        return guard.stateAfter(applied);
    }

    /**
     * Whether its disk may have lost the last thing that it synced, as the saved state said. Its vote then counts only
     * in a unanimous election. The doubt ends once it holds all that a leader has committed.
     */
    public boolean isDoubtful() {
        return guard.hasSavedDoubt();
    }

    /** Counts its vote like a {@linkplain #isDoubtful doubtful} one until it has caught up, or for at most this long. */
    public void doubtFor(int ticks) {
        guard.ledger().doubtFor(ticks);
    }

    /** For an owner that has learnt by other means that nothing was lost. */
    public void endDoubt() {
        guard.ledger().endSavedDoubt();
    }

    /** Returns the entry's index, or 0 if this replica does not lead or is handing over. */
    public long propose(ByteString command, List<DiskProgress> hearsay) {
        return leading() == null || leading().transferring() ? 0 : leading().append(command, null, hearsay);
    }

    /**
     * Like {@link #propose}, but also refused until the last change and an entry of this term have committed. The
     * members take effect at once.
     *
     * @throws IllegalArgumentException unless the change adds or removes at most one voter, or enters or leaves a joint
     *     configuration
     */
    public long proposeMembers(Members members) {
        if (leading() == null
                || leading().transferring()
                || !log.membersCommitted()
                || commit() < leading().termStart()) {
            return 0;
        }
        if (!log.quorum().mayChangeTo(members)) {
            throw new IllegalArgumentException("unsafe change from " + members() + " to " + members);
        }
        return leading().append(ByteString.EMPTY, members, List.of());
    }

    /** For an owner that has proof from outside the group that this very entry is committed. */
    public void learnCommit(long index) {
        endSteady();
        if (index > lastIndex()) {
            throw new IllegalArgumentException("entry " + index + " is past the end of the log");
        }
        log.commitTo(index);
    }

    /** Drops the entries up to an applied index, except those that no flush has yet handed to the disk. */
    public void compact(long index) {
        log.compact(Math.min(index, Math.min(commit(), guard.ledger().written())));
    }

    /**
     * Jumps to a committed snapshot, keeping later entries if the log matches there. The owner must not flush until the
     * snapshot is durable.
     */
    public void restore(long index, long term, Members members) {
        if (index <= commit()) {
            throw new IllegalArgumentException("snapshot " + index + " is not past commit " + commit());
        }
        guard.roles().beforeRestore(index, term);
        guard.ledger().restore(index, term, members);
    }

    /** Seeks the next term at once, without a pre-vote and whether or not there is a leader. */
    public void campaign() {
        guard.roles().campaign();
    }

    /** Stops leading, as if it had lost its majority. */
    public void stepDown() {
        guard.roles().stepDown();
    }

    /** Hands over to a voter once it has caught up, refusing proposals for at most an election time-out. */
    public void transferTo(long replica) {
        if (leading() != null) {
            leading().transferTo(replica);
        }
    }

    /** Ends a transfer to that replica at the next tick, as if its time were up. */
    public void giveUpTransferTo(long replica) {
        if (leading() != null) {
            leading().giveUpTransferTo(replica);
        }
    }

    public boolean transferring() {
        SteadyGuard.LeaderView leader = guard.leaderView();
        return leader != null && leader.transferring();
    }

    /** Returns a fresh round, which the next flush sends out; or 0 if this replica does not lead. */
    public long confirm() {
        return leading() == null ? 0 : leading().confirm();
    }

    /** The highest round that a quorum has acknowledged in this term. */
    public long confirmed() {
        SteadyGuard.LeaderView leader = guard.leaderView();
        return leader == null ? 0 : leader.confirmed();
    }

    /** Whether this replica and that one alone are a quorum. */
    public boolean isQuorumWith(long replica) {
        return log.quorum().isMadeBy(self, replica);
    }

    /** The highest value that a quorum of the voters has reached, or 0. */
    public long reachedByQuorum(LongUnaryOperator value) {
        return log.quorum().reached(value);
    }

    public boolean isLeader() {
        return guard.leaderView() != null;
    }

    /** The leader's replica id, or 0. */
    public long leader() {
        return guard.leader();
    }

    public long term() {
        return guard.term();
    }

    /** The replica that it has voted for in this term, or 0. */
    public long vote() {
        return guard.vote();
    }

    /** May be ahead of what this replica has synced. */
    public long commit() {
        return log.commit();
    }

    /** For a leader: its commit index, or higher where a follower may have committed by its own sync. */
    public long commitAnywhere() {
        return Math.max(commit(), leading() == null ? 0 : leading().offered());
    }

    public long lastIndex() {
        return log.last();
    }

    public long baseIndex() {
        return log.base();
    }

    public Entry entry(long index) {
        return log.entry(index);
    }

    /** For any index from the base to the last. */
    public long termAt(long index) {
        return log.termAt(index);
    }

    public Members members() {
        return log.quorum().members();
    }

    /** Whether it is a voter or a learner. */
    public boolean isMember(long replica) {
        return log.quorum().isVoter(replica) || members().getLearnersList().contains(replica);
    }

    /** The index of this leader's opening entry, or 0 if this replica does not lead. */
    public long termStart() {
        SteadyGuard.LeaderView leader = guard.leaderView();
        return leader == null ? 0 : leader.termStart();
    }

    public long logBytes() {
        return log.bytes(log.base(), log.last());
    }

    /** The size of the committed entries after an applied index. */
    public long committedBytesAfter(long index) {
        return log.bytes(index, log.commit());
    }

    /** The size of the entries that are neither committed nor known to be synced. */
    public long unsyncedBytes() {
        return log.bytes(Math.max(log.commit(), guard.ledger().durable()), log.last());
    }

    /** The last index that this leader knows to be on a replica's disk. */
    public long match(long replica) {
        return leading() == null ? 0 : leading().match(replica);
    }

    /** The last index that this leader knows to be in a replica's log, synced or not. */
    public long received(long replica) {
        return leading() == null ? 0 : leading().received(replica);
    }

    /** The first voter that passes the test, or 0. In a joint configuration the old voters come last. */
    public long findVoter(LongPredicate test) {
        return log.quorum().find(test);
    }

    /** Whether this leader has heard from a replica within an election time-out. */
    public boolean isActive(long replica) {
        SteadyGuard.LeaderView leader = guard.leaderView();
        return leader != null && leader.isActive(replica);
    }

    public boolean hasQuorum() {
        return log.quorum().agrees(this::isActive);
    }

    /** As {@link #hasQuorum()}, of the replicas that pass this test. */
    public boolean hasQuorumOf(LongPredicate fit) {
        return log.quorum().agrees(replica -> isActive(replica) && fit.test(replica));
    }

    /** Whether a replica's next entry is compacted away. A member that this leader added starts so. */
    public boolean needsSnapshot(long replica) {
        return leading() != null && leading().needsSnapshot(replica);
    }

    /** Resumes probing from a snapshot's index. If the replica has not restored it, it will need one again. */
    public void snapshotSent(long replica, long index) {
        if (leading() != null) {
            leading().snapshotSent(replica, index);
        }
    }

    private @Nullable Leader leading() {
        return guard.roles().leading();
    }
}
