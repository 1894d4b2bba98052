package dev.meander.client.routing;

import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fails some reads of an overloaded range unsent, because on a small server a refusal costs nearly as much as an
 * answer. About twice as many are let through as succeed, so the servers stay busy and their recovery is seen.
 */
public final class Throttle {
    private static final double FADE_NANOS = 250_000_000;
    /** A pause of the servers refuses every read for a moment, and says nothing of what they can do. */
    private static final long PATIENCE_NANOS = 500_000_000;

    private static final long FORGET_NANOS = 200_000_000;
    private static final int SPARE_READS = 20;
    private static final int MAX_RANGES = 1024;

    /** Counts fade, and begin at a refusal. */
    private static final class Tally {
        long sinceNanos;
        long refusedNanos;
        long fadedNanos;
        double served;
        double failed;
    }

    private final Map<Long, Tally> ranges = new LinkedHashMap<>();
    private final Loop loop;

    Throttle(Loop loop) {
        this.loop = loop;
    }

    /** Whether any range is being watched. */
    public boolean isActive() {
        return !ranges.isEmpty();
    }

    /** A read has failed because the servers of this route were overloaded. */
    public void refused(Route route) {
        long now = loop.nanos();
        Tally tally = current(route);
        if (tally == null) {
            if (ranges.size() >= MAX_RANGES) {
                ranges.clear();
            }
            tally = new Tally();
            tally.sinceNanos = now;
            tally.fadedNanos = now;
            ranges.put(route.range().getId(), tally);
        }
        tally.refusedNanos = now;
        tally.failed++;
    }

    public void served(Route route) {
        Tally tally = current(route);
        if (tally != null) {
            tally.served++;
        }
    }

    /** {@code lot} is from 0 to 1. A read keeps its own for all ranges, or a wide one would never pass. */
    public boolean admits(Route route, double lot) {
        Tally tally = current(route);
        if (tally == null
                || loop.nanos() - tally.sinceNanos < PATIENCE_NANOS
                || lot * (tally.served + tally.failed) < 2 * tally.served + SPARE_READS) {
            return true;
        }
        tally.failed++;
        return false;
    }

    private @Nullable Tally current(Route route) {
        Tally tally = ranges.get(route.range().getId());
        if (tally == null) {
            return null;
        }
        long now = loop.nanos();
        if (now - tally.refusedNanos > FORGET_NANOS) {
            ranges.remove(route.range().getId());
            return null;
        }
        double kept = StrictMath.exp((tally.fadedNanos - now) / FADE_NANOS);
        tally.fadedNanos = now;
        tally.served *= kept;
        tally.failed *= kept;
        return tally;
    }
}
