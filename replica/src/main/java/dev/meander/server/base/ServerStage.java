package dev.meander.server.base;

/** Where a call's time goes on a server. */
public enum ServerStage {
    /** From a read's arrival until the turn that answers it, with any wait for a lease or the disk. */
    READ_QUEUE,
    /** Searching, and copying the rows. */
    READ_SEARCH,
    /** Encoding the reply for its link. */
    READ_ENCODE,
    /** From a write's turn at its home until the home proposes it. */
    HOME_QUEUE,
    /** From then until the home has applied it. */
    HOME_COMMIT,
    /** From then until the home hears that all its steps are complete. It includes the next two. */
    HOME_STEPS,
    /** From the arrival of an entry's first step until the ground proposes the entry. */
    GROUND_QUEUE,
    /** From then until the entry is complete. */
    GROUND_COMMIT
}
