package dev.meander.client.internal.routing;

import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RetryBudget} of each range whose reads are being refused as overloaded. Retries always draw on it. Once the
 * refusals have lasted, so do first attempts, because on a small server a refusal costs nearly as much as an answer.
 */
public final class Throttle {
    /** A pause of the servers refuses every read for a moment, and says nothing of what they can do. */
    private static final long PATIENCE_NANOS = 500_000_000;

    private static final long FORGET_NANOS = 200_000_000;
    /** Each attempt beyond one is a refusal, made in time that the server could have spent on answers. */
    private static final double ATTEMPTS_PER_SUCCESS = 1.25;

    private static final int MAX_RANGES = 1024;

    private final class Overload {
        final RetryBudget budget = new RetryBudget(loop, ATTEMPTS_PER_SUCCESS);
        final long sinceNanos = loop.nanos();
        long refusedNanos;
    }

    private final Map<Long, Overload> ranges = new LinkedHashMap<>();
    private final Loop loop;

    Throttle(Loop loop) {
        this.loop = loop;
    }

    /** Whether any range is being watched. */
    public boolean isActive() {
        return !ranges.isEmpty();
    }

    /** A server of this route has refused a read as overloaded. Returns whether that is news. */
    public boolean refused(Route route) {
        Overload overload = current(route);
        boolean news = overload == null;
        if (overload == null) {
            if (ranges.size() >= MAX_RANGES) {
                ranges.clear();
            }
            overload = new Overload();
            ranges.put(route.range().getId(), overload);
        }
        overload.refusedNanos = loop.nanos();
        return news;
    }

    public void served(Route route) {
        Overload overload = current(route);
        if (overload != null) {
            overload.budget.succeeded();
        }
    }

    public boolean mayRetry(Route route) {
        Overload overload = current(route);
        return overload == null || overload.budget.spend();
    }

    /** Whether a first attempt needs {@link #mayRetry} too. */
    public boolean limits(Route route) {
        Overload overload = current(route);
        return overload != null && loop.nanos() - overload.sinceNanos >= PATIENCE_NANOS;
    }

    private @Nullable Overload current(Route route) {
        Overload overload = ranges.get(route.range().getId());
        if (overload != null && loop.nanos() - overload.refusedNanos > FORGET_NANOS) {
            ranges.remove(route.range().getId());
            return null;
        }
        return overload;
    }
}
