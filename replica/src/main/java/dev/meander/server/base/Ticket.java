package dev.meander.server.base;

import dev.meander.protocol.GrantMeter;
import org.jspecify.annotations.Nullable;

/**
 * What a server knows of a request before it has parsed it. Times are by the server's monotonic clock.
 *
 * @param grant the name of the credentials whose share of the server it uses
 * @param meter null unless those have limits
 * @param arrivedNanos when it was read from its link
 * @param deadlineNanos after this its client no longer wants it begun
 * @param queuedNanos how long it has waited to be parsed
 */
public record Ticket(
        String grant, @Nullable GrantMeter meter, long arrivedNanos, long deadlineNanos, long queuedNanos) {
    /** A timeout of 0 is none. */
    public static Ticket of(String grant, @Nullable GrantMeter meter, long arrivedNanos, int timeoutMillis) {
        long timeoutNanos = 1_000_000 * Integer.toUnsignedLong(timeoutMillis);
        return new Ticket(
                grant, meter, arrivedNanos, timeoutMillis == 0 ? Long.MAX_VALUE : arrivedNanos + timeoutNanos, 0);
    }

    public Ticket admittedAt(long nowNanos) {
        return nowNanos == arrivedNanos
                ? this
                : new Ticket(grant, meter, arrivedNanos, deadlineNanos, nowNanos - arrivedNanos);
    }

    /** What is left of its timeout, and at least 1; or 0 if it has none. */
    public int millisLeft(long nowNanos) {
        return deadlineNanos == Long.MAX_VALUE
                ? 0
                : Math.clamp((deadlineNanos - nowNanos) / 1_000_000, 1, Integer.MAX_VALUE);
    }
}
