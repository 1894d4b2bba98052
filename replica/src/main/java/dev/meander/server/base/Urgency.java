package dev.meander.server.base;

/** When a message to a peer leaves, if no other takes it along before. */
public enum Urgency {
    /** With the next flush. */
    ROUND,
    /** On the next tick. */
    TICK,
    /** With the next sign of life, after {@link TickIntervals#beat}. */
    BEAT
}
