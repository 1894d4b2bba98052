package dev.meander.raft;

import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;

/** Where {@link Raft#flush} puts its effects. */
public interface Output {
    /** May be sent at once: anything that must wait for the disk is held back until {@link Raft#persisted}. */
    void send(RaftMessage.Builder message);

    /** To be logged. The owner calls {@link Raft#persisted} with the token once it is synced, in order. */
    void persist(RaftState change, long token);
}
