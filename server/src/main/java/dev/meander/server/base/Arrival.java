package dev.meander.server.base;

import dev.meander.protocol.Link;
import dev.meander.protocol.RemoteClock;
import dev.meander.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * When a request came, by this server's clock and by its caller's. This server's own clock cannot show that a lease is
 * still good, because it may have stood still in a pause of the machine; the caller's must agree.
 *
 * @param nanos this server's clock at the arrival
 * @param sentNanos the caller's clock when it sent the request
 * @param callerClock null if the caller's clock proves nothing, as it would have stopped together with this server's
 * @param clockId names this server's clock to the caller
 */
public record Arrival(long nanos, long sentNanos, @Nullable RemoteClock callerClock, int clockId) {
    /**
     * Notes the request's reading in its link's clock.
     *
     * @param sharedMachine this server's machine if it has peers on others, which go on while it is paused; else 0
     */
    public static Arrival of(Link link, Message request, long nowNanos, int sharedMachine, int clockId) {
        if (request.getMachine() == 0 || request.getMachine() == sharedMachine) {
            return new Arrival(nowNanos, 0, null, 0);
        }
        link.remoteClock().observe(request.getNanos(), nowNanos);
        Arrival arrival = new Arrival(nowNanos, request.getNanos(), link.remoteClock(), clockId);
        return request.getNewLease() ? arrival.needingNewLease() : arrival;
    }

    /** The same, with no earlier reading of the caller's clock, so that only a lease asked for after it covers it. */
    public Arrival needingNewLease() {
        return callerClock == null ? this : new Arrival(nanos, sentNanos, new RemoteClock(), clockId);
    }

    /**
     * Whether a lease shows all that was acknowledged before the request was sent. One that was asked for after the
     * arrival does so by itself. An older one must be less than a term old by the caller's clock too.
     *
     * @param endNanos the lease's end by this server's clock, which is {@code termNanos} after it was asked for
     */
    public boolean isCoveredBy(long endNanos, long termNanos) {
        return marginNanos(endNanos, termNanos) > 0;
    }

    /** For how long after the request was sent, by the caller's clock, the lease is sure to be good. */
    public long marginNanos(long endNanos, long termNanos) {
        long askedNanos = endNanos - termNanos;
        long ageNanos = callerClock == null ? termNanos : sentNanos - callerClock.leastAt(askedNanos);
        return termNanos - (askedNanos > nanos ? Math.min(0, ageNanos) : ageNanos);
    }

    /** Lets the caller check its own clock against this one. A search has already put in the instant that it read at. */
    void stamp(Message.Builder reply) {
        if (clockId == 0) {
            reply.clearClockId().clearNanos();
        } else {
            reply.setClockId(clockId).setNanos(Math.max(nanos, reply.getNanos()));
        }
    }
}
