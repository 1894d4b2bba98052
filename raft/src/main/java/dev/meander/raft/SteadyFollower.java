package dev.meander.raft;

import dev.meander.wire.RaftMessage;

/** A follower whose whole log agrees with its leader's, and that knows of a commit in this term. */
public final class SteadyFollower extends Steady {
    public final long leader;

    /** The highest offer that holds as it is, and the highest that holds only for what the other follower has received. */
    long offered;

    long offeredWithThird;
    long receivedByThird;

    private final Follower follower;

    SteadyFollower(Follower follower, Log log, Ledger ledger, Mailer mailer) {
        super(log, ledger, mailer);
        this.follower = follower;
        this.leader = follower.leader();
    }

    /** Whether the append is of this term, and follows the last entry. */
    public boolean isContinuedBy(Message append) {
        return append.term == term && append.index == log.last();
    }

    /**
     * Takes an append that {@linkplain #isContinuedBy continues} the log, with one entry or none. The owner logs that at once, calls
     * {@link #synced} in time, and answers for it. Returns whether more is committed now.
     */
    public boolean take(Message append) {
        if (!append.entries.isEmpty()) {
            log.append(append.entries.getFirst());
        }
        long before = log.commit();
        log.commitTo(Math.min(append.commit, log.last()));
        offer(append.synced, append.third != 0);
        return log.commit() > before;
    }

    /** The leader has synced the log up to here. Returns whether more is committed now. */
    public boolean offer(long index, boolean needsThird) {
        if (needsThird) {
            offeredWithThird = Math.max(offeredWithThird, index);
        } else {
            offered = Math.max(offered, index);
        }
        return advanceCommit();
    }

    /** Returns whether more is committed now. */
    public boolean receivedByThird(long index) {
        receivedByThird = Math.max(receivedByThird, index);
        return advanceCommit();
    }

    /** Tells the other follower how far this one has the log. */
    public Message wordTo(long third) {
        Message word = mailer.message(RaftMessage.Type.RECEIVED, third);
        word.index = log.last();
        return word;
    }

    /** Part of an offer will do, since all that is not committed is of this term. */
    @Override
    long committable() {
        return Math.min(durable, Math.max(offered, Math.min(offeredWithThird, receivedByThird)));
    }

    @Override
    void end() {
        super.end();
        follower.takeBack(this);
    }
}
