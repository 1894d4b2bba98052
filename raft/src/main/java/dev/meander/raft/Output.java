package dev.meander.raft;

/** Where {@link Raft#flush} puts its effects. */
public interface Output {
    /** May be sent at once: anything that must wait for the disk is held back until {@link Raft#persisted}. */
    void send(Message message);

    /**
     * The present {@link Raft#state} after this index is to be logged. Returns the write's token, which is positive and never falls.
     * Writes with one token are synced together, and after those with a lower one.
     */
    long persist(long after);

    /** To be sent once all of this replica's writes so far are synced, and never before. That needs no further call of Raft. */
    void sendOnceSynced(Message message);

    /** Whether the owner keeps a follower from acknowledging entries, by not calling {@link Raft#persisted} yet. */
    boolean isWithholding();
}
