package dev.meander.server.query;

import dev.meander.protocol.Link;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.wire.Failure;
import java.util.Iterator;

/** A read that has yet to be answered. {@code queuedNanos} is later than {@code arrivedNanos} if it has been parked. */
record PendingRead(Read read, Caller caller, long laneKey, long arrivedNanos, long queuedNanos) {
    /** The longest wait for rows, a lease, or room on a link. */
    private static final long PATIENCE_NANOS = 1_000_000_000;

    boolean mayWait(long nowNanos) {
        return nowNanos - arrivedNanos < PATIENCE_NANOS;
    }

    PendingRead queuedAt(long nowNanos) {
        return new PendingRead(read, caller, laneKey, arrivedNanos, nowNanos);
    }

    /** Takes the call out and answers it with nothing. False if it is not among these. */
    static boolean cancelAmong(Iterable<PendingRead> reads, Link link, long call) {
        for (Iterator<PendingRead> each = reads.iterator(); each.hasNext(); ) {
            Caller caller = each.next().caller;
            if (caller.is(link, call)) {
                each.remove();
                caller.accept(Wire.failed(Failure.Code.CANCELLED, ""));
                return true;
            }
        }
        return false;
    }
}
