package dev.meander.raft;

/**
 * The few numbers of a role that change while nothing happens but writes. Entries and commits go to the log at once. The rest of Raft
 * learns of them only when this ends, which any other use of it brings about.
 */
public abstract sealed class Steady permits SteadyLeader, SteadyFollower {
    public final long term;

    final Log log;
    final Mailer mailer;
    long durable;

    private final Ledger ledger;
    private boolean ended;

    /** All of the log must have been handed to the disk. */
    Steady(Log log, Ledger ledger, Mailer mailer) {
        this.log = log;
        this.ledger = ledger;
        this.mailer = mailer;
        this.term = ledger.term();
        this.durable = ledger.durable();
    }

    /** It must not be used from then on. */
    public final boolean hasEnded() {
        return ended;
    }

    public final long lastIndex() {
        return log.last();
    }

    /** The log is on this replica's disk up to here. Returns whether more is committed now. */
    public final boolean synced(long index) {
        durable = Math.max(durable, index);
        return advanceCommit();
    }

    final boolean advanceCommit() {
        long before = log.commit();
        log.commitTo(committable());
        return log.commit() > before;
    }

    abstract long committable();

    void end() {
        ended = true;
        ledger.loggedAll();
        ledger.synced(durable);
    }
}
