package dev.meander.raft;

import dev.meander.wire.RaftMessage;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One replica's changes of term and role, and the rules for granting votes. It hands each event to the present role. */
final class Roles {
    /** After a split vote: the time that the other voters get to decide it. */
    private static final int TIE_TICKS = 3;

    private final long self;
    private final int electionTicks;
    private final RandomGenerator random;
    private final Log log;
    private final Ledger ledger;
    private final Mailer mailer;

    // At most one role is set. None is while it waits to hear of a leader.
    private @Nullable Leader leading;
    private @Nullable Follower following;
    private @Nullable Election election;

    private @Nullable CommitGate gate;
    private int timeoutTicks;
    private int ticksToCampaign;
    // While positive, a leader is presumed alive and no vote is granted.
    private int loyalTicks;
    private boolean owesVote;
    private long lastRound;

    Roles(long self, long savedTerm, Log log, Ledger ledger, Mailer mailer, int electionTicks, RandomGenerator random) {
        this.self = self;
        this.log = log;
        this.ledger = ledger;
        this.mailer = mailer;
        this.electionTicks = electionTicks;
        this.random = random;
        // It may have answered a leader just before it restarted. Term 1 never has a leader.
        loyalTicks = savedTerm <= 1 ? 0 : electionTicks;
        resetTimer();
    }

    void setGate(CommitGate gate) {
        this.gate = gate;
    }

    void tick() {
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

    void heard(long replica, int ticksAgo, int beatTicks) {
        if (leading != null) {
            leading.heard(replica, ticksAgo);
        } else if (replica == leader()) {
            // A candidate may have last heard the leader a whole beat before this voter did, and its lease is running
            // out.
            loyalTicks = Math.max(0, electionTicks - beatTicks - ticksAgo);
            ticksToCampaign = timeoutTicks - ticksAgo;
        }
    }

    void receive(Message message, boolean hasRoom) {
        switch (message.type) {
            case PRE_VOTE -> onPreVote(message);
            case VOTE -> onVote(message);
            case PRE_VOTE_REPLY, VOTE_REPLY -> onVoteReply(message);
            case APPEND, HEARTBEAT -> onLeaderMessage(message, hasRoom);
            case APPEND_REPLY, HEARTBEAT_REPLY -> {
                if (catchUpTo(message.term) && leading != null) {
                    leading.onReply(message);
                }
            }
            case RECEIVED -> {
                if (message.term == ledger.term() && following != null) {
                    following.onReceived(message);
                }
            }
            case CAMPAIGN_NOW -> {
                if (catchUpTo(message.term) && following != null && message.round >= following.round()) {
                    campaign();
                }
            }
            case UNKNOWN, UNRECOGNIZED -> {}
        }
    }

    void flush(Output output) {
        ledger.flush(output);
        mailer.flush(output);
        if (owesVote && ledger.termIsDurable()) {
            owesVote = false;
            Message vote = mailer.message(RaftMessage.Type.VOTE_REPLY, ledger.vote());
            vote.doubtful = ledger.isDoubtful();
            output.send(vote);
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

    void persisted(long token) {
        ledger.persisted(token);
        afterSync();
    }

    void afterSync() {
        if (leading != null) {
            leading.advanceCommit();
        } else if (following != null) {
            following.commitWhatBothSynced();
        } else if (election != null) {
            advanceIfWon(election);
        }
    }

    void campaign() {
        if (leading == null && log.mayCampaign(self)) {
            startElection(Election.Kind.TRANSFER);
        }
    }

    void stepDown() {
        if (leading != null) {
            dropRole();
        }
    }

    /** A snapshot is about to take the place of the log up to this entry. */
    void beforeRestore(long index, long term) {
        catchUpTo(term);
        if (following == null || !log.holds(index, term)) {
            // What the leader was known to agree with is gone. Its next message starts afresh.
            dropRole();
        }
        resetTimer();
    }

    /** Null unless this replica leads. */
    @Nullable
    Leader leading() {
        return leading;
    }

    /** Null unless this replica follows a leader. */
    @Nullable
    Follower following() {
        return following;
    }

    boolean hasDroppedEntries() {
        return following != null && following.hasDropped();
    }

    long leader() {
        if (leading != null) {
            return self;
        }
        return following == null ? 0 : following.leader();
    }

    private void onLeaderMessage(Message message, boolean hasRoom) {
        if (!catchUpTo(message.term)) {
            // A replica whose term ran ahead gets no votes and takes no entries until the leader learns of it.
            if (message.type == RaftMessage.Type.HEARTBEAT) {
                mailer.queue(RaftMessage.Type.HEARTBEAT_REPLY, message.from).rejected = true;
            }
            return;
        }
        if (leading != null) {
            throw new IllegalStateException("two leaders in term " + ledger.term());
        }
        if (following == null) {
            dropRole();
            following = new Follower(message.from, log, ledger, mailer);
            resetTimer();
        }
        if (loyalTicks != electionTicks) {
            loyalTicks = electionTicks;
            resetTimer();
        }
        if (message.type == RaftMessage.Type.HEARTBEAT) {
            following.onHeartbeat(message, hasRoom);
        } else {
            following.onAppend(message, hasRoom);
        }
    }

    private void onPreVote(Message request) {
        int lead = log.compareEnd(request.index, request.logTerm);
        if (request.term <= ledger.term()) {
            mailer.queue(RaftMessage.Type.PRE_VOTE_REPLY, request.from).rejected = true;
        } else if (lead >= 0 && !isLoyal()) {
            Message reply = mailer.queue(RaftMessage.Type.PRE_VOTE_REPLY, request.from);
            reply.term = request.term;
            reply.doubtful = ledger.isDoubtful();
            if (election != null && outranks(request)) {
                election.yieldToRival();
            }
        }
    }

    // Learners vote too: the candidate may know of a promotion that has yet to reach them.
    private void onVote(Message request) {
        if (isLoyal() && !request.transfer) {
            return;
        }
        if (!catchUpTo(request.term)) {
            mailer.queue(RaftMessage.Type.VOTE_REPLY, request.from).rejected = true;
        } else if ((ledger.vote() == 0 || ledger.vote() == request.from)
                && log.compareEnd(request.index, request.logTerm) >= 0) {
            ledger.set(ledger.term(), request.from);
            owesVote = true;
            resetTimer();
        } else if (election != null && !election.isPreVote() && !outranks(request)) {
            // Of two candidates for one term the greater tries again soon, so that a tie costs no whole time-out.
            ticksToCampaign = Math.min(ticksToCampaign, TIE_TICKS);
        }
    }

    private boolean outranks(Message rival) {
        int lead = log.compareEnd(rival.index, rival.logTerm);
        return lead > 0 || (lead == 0 && rival.from > self);
    }

    private void onVoteReply(Message reply) {
        if (reply.rejected) {
            catchUpTo(reply.term);
        } else if (election != null
                && election.isPreVote() == (reply.type == RaftMessage.Type.PRE_VOTE_REPLY)
                && election.term() == reply.term) {
            election.grant(reply.from, reply.doubtful);
            advanceIfWon(election);
        }
    }

    private void startElection(Election.Kind kind) {
        dropRole();
        resetTimer();
        if (kind != Election.Kind.PRE_VOTE) {
            ledger.set(ledger.term() + 1, self);
            owesVote = false;
        }
        election = new Election(kind, self, log, ledger, mailer);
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
            ledger.endDoubt();
            leading = new Leader(self, log, ledger, mailer, gate, electionTicks, lastRound, attempt.granted());
        }
    }

    /** Adopts a higher term. Returns false if the given one is past. */
    private boolean catchUpTo(long term) {
        if (term > ledger.term()) {
            dropRole();
            ledger.set(term, 0);
            owesVote = false;
        }
        return term == ledger.term();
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

    /** Followers' ticks are out of step, so their first attempts seldom meet. Later ones are spread wider. */
    private void resetTimer() {
        timeoutTicks = electionTicks + random.nextInt(following != null ? 2 : electionTicks / 2 + 1);
        ticksToCampaign = timeoutTicks;
    }
}
