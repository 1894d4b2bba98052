package dev.meander.raft;

/** Where {@link Raft#flush} puts its effects. */
public interface Output {
    /** May be sent at once: anything that must wait for the disk is held back until {@link Raft#persisted}. */
    void send(Message message);

    /**
     * The present {@link Raft#state} after this index is to be logged. The owner calls {@link Raft#persisted} with the token once it is
     * synced, in order.
     */
    void persist(long after, long token);
}
