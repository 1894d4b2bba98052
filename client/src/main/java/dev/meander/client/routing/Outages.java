package dev.meander.client.routing;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The ranges that no replica has served for a while. The first calls to meet an outage wait for an election; once that
 * hope has passed, later ones fail after one try of each replica, so that they do not crowd out calls to other ranges.
 */
public final class Outages {
    /** Longer than an election followed by the wait for an old lease. */
    private static final long PATIENCE_NANOS = 4_000_000_000L;

    private static final long FORGET_NANOS = 2_000_000_000L;
    private static final int MAX_OUTAGES = 256;

    private record Outage(long sinceNanos, long lastNanos) {}

    private final Map<Span, Outage> outages = new LinkedHashMap<>();
    private final Loop loop;

    Outages(Loop loop) {
        this.loop = loop;
    }

    /** Notes that every replica of this span has just been tried in vain. True when it is time to give up. */
    boolean failed(Span span) {
        long now = loop.nanos();
        Outage old = outages.get(span);
        long since = old == null || now - old.lastNanos > FORGET_NANOS ? now : old.sinceNanos;
        if (old != null || outages.size() < MAX_OUTAGES) {
            outages.put(span, new Outage(since, now));
        }
        return now - since >= PATIENCE_NANOS;
    }

    public void served(Span span) {
        if (!outages.isEmpty()) {
            forget(outage -> outage.overlaps(span));
        }
    }

    public void served(Key key) {
        if (!outages.isEmpty()) {
            forget(outage -> outage.contains(key));
        }
    }

    private void forget(Predicate<Span> over) {
        long now = loop.nanos();
        outages.entrySet()
                .removeIf(entry -> over.test(entry.getKey()) || now - entry.getValue().lastNanos > FORGET_NANOS);
    }
}
