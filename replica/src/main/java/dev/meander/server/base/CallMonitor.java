package dev.meander.server.base;

import dev.meander.protocol.Link;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Report;

/** Hears of each reply to a {@link Caller}, on the thread that sends it. It must be quick, and changes nothing. */
public interface CallMonitor {
    CallMonitor NONE = (_, _, _, _) -> {};

    /** {@code arrivedNanos} is when the request was read, by the loop's clock. */
    void answered(Link link, Message request, Message reply, long arrivedNanos);

    /** In place of that, for a plain search that has had its flat reply, so long after it was read. */
    default void answeredWhole(Link link, QueryRequest query, String requestId, int rowBytes, long nanos) {}

    /** In place of that, for a request that has not been parsed. */
    default void refused(Link link, Ticket ticket, Message.BodyCase request, Failure why) {}

    /** Adds the calls since the last time, if it counts any. From the loop. */
    default void addTally(Report.Builder report) {}
}
