package dev.meander.client.internal.routing;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * The ranges that no replica has served for a while. The first calls to meet an outage wait for an election; once that
 * hope has passed, later ones fail after one try of each replica, so that they do not crowd out calls to other ranges.
 */
public final class Outages {
    private static final long FORGET_NANOS = 2_000_000_000L;
    private static final int MAX_OUTAGES = 256;

    /** A patient call gives a range so many times as long. After that the range most likely waits for the operator. */
    private static final int PATIENT_STALLS = 8;

    /** Between the tries of a range that is being loaded. Each takes processor time from the loading. */
    private static final long LOADING_GAP_NANOS = 500_000_000;

    /** Between those of any other. It is a share of the outage so far, which is thus prolonged by no more than that. */
    private static final long MAX_GAP_NANOS = 200_000_000;

    private static final int GAPS_PER_OUTAGE = 8;

    /** Between the retries of all waiting reads together. Each costs about a tenth of that. */
    private static final long RETRY_GAP_NANOS = 250_000;

    private static final long MAX_RETRY_DELAY_NANOS = 1_000_000_000;

    private static final class Outage {
        long sinceNanos;
        long lastNanos;
        long nextTryNanos = Long.MIN_VALUE;
        boolean reached;
        String refusal = "";
    }

    private record Deferred(long untilNanos, Runnable onOutageEnded) {}

    private final Queue<Deferred> deferred = new ArrayDeque<>();
    private final Map<Span, Outage> outages = new LinkedHashMap<>();
    private final Loop loop;
    private final ClusterMap map;
    private long lastRetryNanos = Long.MIN_VALUE;

    Outages(Loop loop, ClusterMap map) {
        this.map = map;
        this.loop = loop;
    }

    /**
     * Notes that every replica of this span has just been tried in vain. True when it is time to give up. Once a majority is
     * {@code reached} again, it gets as long as after any failure, however long it was away.
     */
    boolean failed(Span span, boolean reached, boolean patient) {
        long now = loop.nanos();
        Outage outage = outages.get(span);
        if (outage == null || now - outage.lastNanos > FORGET_NANOS) {
            if (outage == null && outages.size() >= MAX_OUTAGES) {
                return false;
            }
            outage = new Outage();
            outage.sinceNanos = now;
            outages.put(span, outage);
        }
        outage.sinceNanos = reached && !outage.reached ? now : outage.sinceNanos;
        outage.reached = reached;
        outage.lastNanos = now;
        return now - outage.sinceNanos
                >= (patient ? PATIENT_STALLS : 1) * map.failover().stallNanos();
    }

    /** As {@link #failed}, but the time so far does not count. */
    void loading(Span span) {
        failed(span, true, false);
        Outage outage = outages.get(span);
        if (outage != null) {
            outage.sinceNanos = outage.lastNanos;
        }
    }

    /**
     * Whether a read that has been refused may go round the replicas. While the span is out only a few may, or each
     * waiting read would be dozens of requests to servers that may have lost their leases to overload.
     */
    public boolean mayTry(Span span, boolean loading) {
        Outage outage = outages.get(span);
        if (outage == null) {
            return true;
        }
        long now = loop.nanos();
        boolean due = now >= outage.nextTryNanos;
        if (due) {
            long gap = Math.min(MAX_GAP_NANOS, (now - outage.sinceNanos) / GAPS_PER_OUTAGE);
            outage.nextTryNanos = now + (loading ? LOADING_GAP_NANOS : gap);
        }
        return due;
    }

    /**
     * When a waiting read is to look at its replicas again. While thousands wait, that is later than it has wished, or they
     * would keep the thread from the replies of servers that are back. It is then told as soon as any outage ends.
     */
    public long retryAt(long wishedNanos, Runnable onOutageEnded) {
        long now = loop.nanos();
        lastRetryNanos = Math.min(now + MAX_RETRY_DELAY_NANOS, Math.max(now, lastRetryNanos + RETRY_GAP_NANOS));
        while (!deferred.isEmpty() && deferred.element().untilNanos <= now) {
            deferred.remove();
        }
        if (lastRetryNanos <= wishedNanos) {
            return wishedNanos;
        }
        deferred.add(new Deferred(lastRetryNanos, onOutageEnded));
        return lastRetryNanos;
    }

    /** Keeps a replica's reason for the reads that give up without asking it. It may say what the operator must do. */
    public void refused(Span span, String reason) {
        Outage outage = outages.get(span);
        if (outage != null) {
            outage.refusal = reason;
        }
    }

    /** Empty if no replica has refused during the span's outage. */
    public String lastRefusal(Span span) {
        Outage outage = outages.get(span);
        return outage == null ? "" : outage.refusal;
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
        if (outages.entrySet()
                .removeIf(entry -> over.test(entry.getKey()) || now - entry.getValue().lastNanos > FORGET_NANOS)) {
            lastRetryNanos = now;
            deferred.forEach(read -> read.onOutageEnded.run());
            deferred.clear();
        }
    }
}
