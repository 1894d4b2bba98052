package dev.meander.raft;

import com.google.protobuf.ByteString;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Members;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in one Raft group, without I/O, threads or a clock. Every call only changes state; {@link #flush}
 * emits what is then due. This class holds the changes of term and role, and the rules for granting votes.
 */
public final class Raft {
    /** After a split vote: the time that the other voters get to decide it. */
    private static final int TIE_TICKS = 3;

    private final long self;
    private final int electionTicks;
    private final RandomGenerator random;
    private final Log log;
    private final Ledger ledger;
    private final Outbox outbox;

    // At most one role is set. None is while it waits to hear of a leader.
    private @Nullable Leader leading;
    private @Nullable Follower following;
    private @Nullable Election election;

    private int timeoutTicks;
    private int ticksToCampaign;
    // While positive, a leader is presumed alive and no vote is granted.
    private int loyalTicks;
    private boolean owesVote;
    private long lastRound;

    /** All of {@code state} is durable, and its base is committed and applied. A sole voter leads after one sync. */
    public Raft(
            long range, long self, RaftState state, Members membersAtBase, int electionTicks, RandomGenerator random) {
        this.self = self;
        this.electionTicks = electionTicks;
        this.random = random;
        log = new Log(state, membersAtBase);
        ledger = new Ledger(log, state);
        outbox = new Outbox(range, self, ledger);
        // It may have answered a leader just before it restarted. Term 1 never has a leader.
        loyalTicks = state.getTerm() <= 1 ? 0 : electionTicks;
        resetTimer();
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
        if (leading != null) {
            leading.tick();
            stepDownIfFinished();
            return;
        }
        loyalTicks = Math.max(0, loyalTicks - 1);
        if (election != null) {
            election.tick();
            if (!ledger.termIsDurable()) {
                // Its requests have yet to leave, so a slow disk must not use up the election's time.
                return;
            }
        }
        if (--ticksToCampaign <= 0) {
            dropRole();
            resetTimer();
            if (log.mayCampaign(self)) {
                startElection(Election.Kind.PRE_VOTE);
            }
        }
    }

    /**
     * Says when a follower, or the leader, last showed that it is in this term and role. An owner that can tell so
     * without Raft's messages may then skip ticks and spare heartbeats. Nothing's safety rests on it.
     */
    public void heard(long replica, int ticksAgo) {
        if (leading != null) {
            leading.heard(replica, ticksAgo);
        } else if (replica == leader()) {
            loyalTicks = Math.max(0, electionTicks - ticksAgo);
            ticksToCampaign = timeoutTicks - ticksAgo;
        }
    }

    /** Takes back the heartbeat that the last tick made due, unless the follower's place in the log is unknown. */
    public void spareHeartbeat(long replica) {
        if (leading != null) {
            leading.spareHeartbeat(replica);
        }
    }

    /** Holds until it is set again, or this replica stops leading. */
    public void setOffers(Offers offers) {
        if (leading != null) {
            leading.setOffers(offers);
        }
    }

    public void step(RaftMessage message) {
        switch (message.getType()) {
            case PRE_VOTE -> onPreVote(message);
            case VOTE -> onVote(message);
            case PRE_VOTE_REPLY, VOTE_REPLY -> onVoteReply(message);
            case APPEND, HEARTBEAT -> onLeaderMessage(message);
            case APPEND_REPLY, HEARTBEAT_REPLY -> {
                if (catchUpTo(message.getTerm()) && leading != null) {
                    leading.onReply(message);
                }
            }
            case CAMPAIGN_NOW -> {
                if (catchUpTo(message.getTerm()) && following != null && message.getRound() >= following.round()) {
                    campaign();
                }
            }
            case UNKNOWN, UNRECOGNIZED -> {}
        }
    }

    /** Emits everything that is due. A leader's appends leave in parallel with its own write. */
    public void flush(Output output) {
        ledger.flush(output);
        outbox.flush(output);
        if (owesVote && ledger.termIsDurable()) {
            owesVote = false;
            output.send(outbox.message(RaftMessage.Type.VOTE_REPLY, ledger.vote()));
        }
        if (leading != null) {
            leading.flush(output);
            stepDownIfFinished();
        } else if (following != null) {
            following.flush(output);
        } else if (election != null) {
            election.flush(output);
        }
    }

    /** The change with this token, and all before it, are synced. */
    public void persisted(long token) {
        ledger.persisted(token);
        if (leading != null) {
            leading.advanceCommit();
        } else if (following != null) {
            following.commitWhatBothSynced();
        } else if (election != null) {
            advanceIfWon(election);
        }
    }

    /** For a checkpoint: the term, the vote, and the entries after {@code applied}. */
    public RaftState state(long applied) {
        return ledger.stateAfter(applied);
    }

    /** Returns the entry's index, or 0 if this replica does not lead or is handing over. */
    public long propose(ByteString command) {
        return leading == null || leading.transferring()
                ? 0
                : leading.append(LogEntry.newBuilder().setCommand(command));
    }

    /**
     * Like {@link #propose}, but also refused until the last change and an entry of this term have committed. The
     * members take effect at once.
     *
     * @throws IllegalArgumentException unless the change adds or removes at most one voter, or enters or leaves a joint
     *     configuration
     */
    public long proposeMembers(Members members) {
        if (leading == null || leading.transferring() || !log.membersCommitted() || commit() < leading.termStart()) {
            return 0;
        }
        if (!log.quorum().mayChangeTo(members)) {
            throw new IllegalArgumentException("unsafe change from " + members() + " to " + members);
        }
        return leading.append(LogEntry.newBuilder().setMembers(members));
    }

    /** Drops the entries up to an applied index, except those that no flush has yet handed to the disk. */
    public void compact(long index) {
        log.compact(Math.min(index, Math.min(commit(), ledger.written())));
    }

    /**
     * Jumps to a committed snapshot, keeping later entries if the log matches there. The owner must not flush until the
     * snapshot is durable.
     */
    public void restore(long index, long term, Members members) {
        if (index <= commit()) {
            throw new IllegalArgumentException("snapshot " + index + " is not past commit " + commit());
        }
        catchUpTo(term);
        if (following == null || !log.holds(index, term)) {
            // What the leader was known to agree with is gone. Its next message starts afresh.
            dropRole();
        }
        resetTimer();
        ledger.restore(index, term, members);
    }

    /** Seeks the next term at once, without a pre-vote and whether or not there is a leader. */
    public void campaign() {
        if (leading == null && log.mayCampaign(self)) {
            startElection(Election.Kind.TRANSFER);
        }
    }

    /** Hands over to a voter once it has caught up, refusing proposals for at most an election time-out. */
    public void transferTo(long replica) {
        if (leading != null) {
            leading.transferTo(replica);
        }
    }

    public boolean transferring() {
        return leading != null && leading.transferring();
    }

    /** Returns a fresh round, which the next flush sends out; or 0 if this replica does not lead. */
    public long confirm() {
        return leading == null ? 0 : leading.confirm();
    }

    /** The highest round that a quorum has acknowledged in this term. */
    public long confirmed() {
        return leading == null ? 0 : leading.confirmed();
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
        return leading != null;
    }

    /** The leader's replica id, or 0. */
    public long leader() {
        if (leading != null) {
            return self;
        }
        return following == null ? 0 : following.leader();
    }

    public long term() {
        return ledger.term();
    }

    /** May be ahead of what this replica has synced. */
    public long commit() {
        return log.commit();
    }

    /** For a leader: its commit index, or higher where a follower may have committed by its own sync. */
    public long commitAnywhere() {
        return Math.max(commit(), leading == null ? 0 : leading.offered());
    }

    public long lastIndex() {
        return log.last();
    }

    public long baseIndex() {
        return log.base();
    }

    public LogEntry entry(long index) {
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
        return leading == null ? 0 : leading.termStart();
    }

    public long logBytes() {
        return log.bytes(log.base(), log.last());
    }

    /** The size of the committed entries after an applied index. */
    public long committedBytesAfter(long index) {
        return log.bytes(index, log.commit());
    }

    /** The last index that this leader knows to be on a replica's disk. */
    public long match(long replica) {
        return leading == null ? 0 : leading.match(replica);
    }

    /** Whether this leader has heard from a replica within an election time-out. */
    public boolean isActive(long replica) {
        return leading != null && leading.isActive(replica);
    }

    public boolean hasQuorum() {
        return log.quorum().agrees(this::isActive);
    }

    /** Whether a replica's next entry is compacted away. A member that this leader added starts so. */
    public boolean needsSnapshot(long replica) {
        return leading != null && leading.needsSnapshot(replica);
    }

    /** Resumes probing from a snapshot's index. If the replica has not restored it, it will need one again. */
    public void snapshotSent(long replica, long index) {
        if (leading != null) {
            leading.snapshotSent(replica, index);
        }
    }

    private void onLeaderMessage(RaftMessage message) {
        if (!catchUpTo(message.getTerm())) {
            // A replica whose term ran ahead gets no votes and takes no entries until the leader learns of it.
            if (message.getType() == RaftMessage.Type.HEARTBEAT) {
                outbox.queue(RaftMessage.Type.HEARTBEAT_REPLY, message.getFrom())
                        .setRejected(true);
            }
            return;
        }
        if (leading != null) {
            throw new IllegalStateException("two leaders in term " + term());
        }
        if (following == null) {
            dropRole();
            following = new Follower(message.getFrom(), log, ledger, outbox);
        }
        if (loyalTicks != electionTicks) {
            loyalTicks = electionTicks;
            resetTimer();
        }
        if (message.getType() == RaftMessage.Type.HEARTBEAT) {
            following.onHeartbeat(message);
        } else {
            following.onAppend(message);
        }
    }

    private void onPreVote(RaftMessage request) {
        int lead = log.compareEnd(request.getIndex(), request.getLogTerm());
        if (request.getTerm() <= term()) {
            outbox.queue(RaftMessage.Type.PRE_VOTE_REPLY, request.getFrom()).setRejected(true);
        } else if (lead >= 0 && !isLoyal()) {
            outbox.queue(RaftMessage.Type.PRE_VOTE_REPLY, request.getFrom()).setTerm(request.getTerm());
            if (election != null && outranks(request)) {
                election.yieldToRival();
            }
        }
    }

    // Learners vote too: the candidate may know of a promotion that has yet to reach them.
    private void onVote(RaftMessage request) {
        if (isLoyal() && !request.getTransfer()) {
            return;
        }
        if (!catchUpTo(request.getTerm())) {
            outbox.queue(RaftMessage.Type.VOTE_REPLY, request.getFrom()).setRejected(true);
        } else if ((ledger.vote() == 0 || ledger.vote() == request.getFrom())
                && log.compareEnd(request.getIndex(), request.getLogTerm()) >= 0) {
            ledger.set(term(), request.getFrom());
            owesVote = true;
            resetTimer();
        } else if (election != null && !election.isPreVote() && !outranks(request)) {
            // Of two candidates for one term the greater tries again soon, so that a tie costs no whole time-out.
            ticksToCampaign = Math.min(ticksToCampaign, TIE_TICKS);
        }
    }

    private boolean outranks(RaftMessage rival) {
        int lead = log.compareEnd(rival.getIndex(), rival.getLogTerm());
        return lead > 0 || (lead == 0 && rival.getFrom() > self);
    }

    private void onVoteReply(RaftMessage reply) {
        if (reply.getRejected()) {
            catchUpTo(reply.getTerm());
        } else if (election != null
                && election.isPreVote() == (reply.getType() == RaftMessage.Type.PRE_VOTE_REPLY)
                && election.term() == reply.getTerm()) {
            election.grant(reply.getFrom());
            advanceIfWon(election);
        }
    }

    private void startElection(Election.Kind kind) {
        dropRole();
        resetTimer();
        if (kind != Election.Kind.PRE_VOTE) {
            ledger.set(term() + 1, self);
            owesVote = false;
        }
        election = new Election(kind, self, log, ledger, outbox);
        advanceIfWon(election);
    }

    private void advanceIfWon(Election attempt) {
        if (!attempt.won()) {
            return;
        }
        if (attempt.isPreVote()) {
            startElection(Election.Kind.VOTE);
        } else {
            dropRole();
            loyalTicks = 0;
            leading = new Leader(self, log, ledger, outbox, electionTicks, lastRound, attempt.granted());
        }
    }

    /** Adopts a higher term. Returns false if the given one is past. */
    private boolean catchUpTo(long term) {
        if (term > term()) {
            dropRole();
            ledger.set(term, 0);
            owesVote = false;
        }
        return term == term();
    }

    private void stepDownIfFinished() {
        if (leading != null && leading.finished()) {
            dropRole();
        }
    }

    private void dropRole() {
        if (leading != null) {
            lastRound = leading.round();
            resetTimer();
        }
        leading = null;
        following = null;
        election = null;
    }

    private boolean isLoyal() {
        return leading != null || loyalTicks > 0;
    }

    private void resetTimer() {
        timeoutTicks = electionTicks + random.nextInt(electionTicks / 2 + 1);
        ticksToCampaign = timeoutTicks;
    }
}
