package dev.meander.raft;

import dev.meander.wire.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** One attempt to gather votes, or pre-votes. It asks again each tick, so one refusal or loss costs no time-out. */
final class Election {
    enum Kind {
        /** Asks whether a vote would be granted, without disturbing any term. */
        PRE_VOTE,
        VOTE,
        /** A vote that is granted even by those who have a live leader. */
        TRANSFER
    }

    private static final int YIELD_TICKS = 2;

    private final Kind kind;
    private final long self;
    private final Log log;
    private final Ledger ledger;
    private final Mailer mailer;
    private final List<Long> granted = new ArrayList<>();
    private final List<Long> doubtful = new ArrayList<>();
    private boolean askDue = true;
    private boolean yielded;
    private int pausedTicks;

    Election(Kind kind, long self, Log log, Ledger ledger, Mailer mailer) {
        this.kind = kind;
        this.self = self;
        this.log = log;
        this.ledger = ledger;
        this.mailer = mailer;
    }

    boolean isPreVote() {
        return kind == Kind.PRE_VOTE;
    }

    /** The term that is sought. */
    long term() {
        return ledger.term() + (isPreVote() ? 1 : 0);
    }

    List<Long> granted() {
        return granted;
    }

    void grant(long voter, boolean inDoubt) {
        doubtful.remove(Long.valueOf(voter));
        if (inDoubt) {
            doubtful.add(voter);
        }
        if (pausedTicks == 0 && !granted.contains(voter)) {
            granted.add(voter);
        }
    }

    /**
     * A voter in doubt may have forgotten an entry that it helped to commit, so its vote shows nothing about that entry.
     * But some other voter holds it too, so a log that every voter accepts is complete.
     */
    boolean won() {
        LongPredicate votes = voter -> voter == self || granted.contains(voter);
        LongPredicate sure = voter -> voter == self ? !ledger.isDoubtful() : !doubtful.contains(voter);
        return stands() && (log.quorum().agrees(votes.and(sure)) || log.quorum().isUnanimous(votes));
    }

    /** Lets a rival that timed out at the same moment go first. Only once, since the rival may be unable to win. */
    void yieldToRival() {
        if (isPreVote() && !yielded) {
            yielded = true;
            pausedTicks = YIELD_TICKS;
            granted.clear();
        }
    }

    void tick() {
        pausedTicks = Math.max(0, pausedTicks - 1);
        askDue = pausedTicks == 0;
    }

    void flush(Output output) {
        if (!askDue || !stands()) {
            return;
        }
        askDue = false;
        for (long replica : log.quorum().everyone()) {
            if (replica != self
                    && log.quorum().isVoter(replica)
                    && (!granted.contains(replica) || doubtful.contains(replica))) {
                Message request =
                        mailer.message(isPreVote() ? RaftMessage.Type.PRE_VOTE : RaftMessage.Type.VOTE, replica);
                request.term = term();
                request.index = log.last();
                request.logTerm = log.lastTerm();
                request.transfer = kind == Kind.TRANSFER;
                output.send(request);
            }
        }
    }

    // Before its own vote is synced, a candidate could restart and give the same term to another, or seek it again
    // with a shorter log and collect the earlier votes. That holds for a sole voter too.
    private boolean stands() {
        return isPreVote() || ledger.termIsDurable();
    }
}
