package dev.meander.client;

/** Where a call's time goes, as its client sees it. */
public enum ClientStage {
    /** From the call until one of the client's threads starts it. A call made on that thread has no such stage. */
    READ_QUEUE,
    /** From making a request until its reply has been parsed. */
    READ_REPLY,
    /** From then until a second replica has confirmed the reply. */
    READ_WITNESS,
    /** As {@link #READ_QUEUE}, for a write or a batch. */
    WRITE_QUEUE
}
