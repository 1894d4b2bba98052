package dev.meander.server.ground;

import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.index.Ground;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Arrival;
import dev.meander.server.range.Replica;
import dev.meander.server.range.Replicas;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.WireSpan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ground that one query may read at one instant: asked for, owned here, under a lease, and in memory. */
final class LeasedGround implements Ground {
    private static final List<Span> EVERYWHERE = List.of(Span.GROUND);
    private static final int MAX_HINTS = 64;

    private final Replicas replicas;
    private final long nowNanos;

    private final Arrival arrival;
    private final Runnable onRenewed;

    /** Several ranges are read at one instant only if the caller's clock can confirm that all their leases were good then. */
    private final boolean oneRange;

    private final boolean anywhere;
    private final List<Span> asked;
    private final List<Replica> used = new ArrayList<>(4);
    private boolean metColdRange;
    private boolean metOldLease;
    private boolean metGap;

    LeasedGround(Replicas replicas, QueryRequest request, long nowNanos, Arrival arrival, Runnable onRenewed) {
        this.arrival = arrival;
        this.onRenewed = onRenewed;
        this.oneRange = request.getOneRange() || arrival.callerClock() == null;
        this.replicas = replicas;
        this.nowNanos = nowNanos;
        this.anywhere = request.getSpansCount() == 0;
        if (anywhere) {
            asked = EVERYWHERE;
        } else {
            SpanSet spans = new SpanSet();
            for (WireSpan span : request.getSpansList()) {
                spans.add(Wire.span(span).intersect(Span.GROUND));
            }
            asked = spans.spans();
        }
    }

    List<Replica> used() {
        return used;
    }

    /** Whether the search wanted ground whose lease is being renewed for it. */
    boolean metOldLease() {
        return metOldLease;
    }

    /** See {@code QueryReply.good_for_nanos}. */
    long goodForNanos() {
        long least = Long.MAX_VALUE;
        for (Replica replica : used) {
            least = Math.min(least, arrival.marginNanos(replica.leaseEndNanos(), replica.leaseNanos()));
        }
        return used.size() > 1 ? least : 0;
    }

    private boolean isCovered(Replica replica) {
        boolean covers = replica.covers(arrival, onRenewed);
        metOldLease |= !covers;
        return covers;
    }

    boolean metColdRange() {
        return metColdRange;
    }

    /** Whether the search wanted any ground that this server could not give it. */
    boolean metGap() {
        return metGap;
    }

    @Override
    public @Nullable Part ceiling(Key key, Key limit) {
        Part part = firstLeased(key, limit);
        metGap |= key.isBefore(part == null ? limit : part.span().start());
        return part;
    }

    private @Nullable Part firstLeased(Key key, Key limit) {
        for (Span span : asked) {
            Key from = Key.max(key, span.start());
            Key to = Key.min(limit, span.end());
            while (from.isBefore(to)) {
                Replica replica = replicas.ceiling(from);
                if (replica == null || !replica.span().start().isBefore(to)) {
                    break;
                }
                if (replica.mayAnswer(nowNanos) && isCovered(replica)) {
                    // One load at a time: a search may meet more cold ranges than memory can hold.
                    if ((!oneRange || used.isEmpty() || used.contains(replica))
                            && (!metColdRange || replica.state().resident())
                            && replica.use(nowNanos)) {
                        if (!used.contains(replica)) {
                            used.add(replica);
                        }
                        return new Part(replica.span().intersect(span), ((GroundState) replica.state()).index());
                    }
                    metColdRange = true;
                }
                from = replica.span().end();
            }
        }
        return null;
    }

    /** Says who might hold the ground that was wanted and not answered. */
    void addHints(ClusterMap map, Area area, QueryReply.Builder reply) {
        if (anywhere && reply.getAnsweredCount() > 0) {
            return;
        }
        SpanSet missing = new SpanSet(anywhere ? area.covering() : asked);
        reply.getAnsweredList().forEach(span -> missing.remove(Wire.span(span)));
        for (Span span : missing.spans()) {
            for (ClusterMap.Route route : map.routes(span)) {
                if (reply.getHintsCount() == MAX_HINTS) {
                    return;
                }
                if (area.meets(route.span().intersect(span))
                        && !reply.getHintsList().contains(route.hint())) {
                    reply.addHints(route.hint());
                }
            }
        }
    }
}
