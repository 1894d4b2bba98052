package dev.meander.server.query;

import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.index.Ground;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.Replica;
import dev.meander.server.range.Replicas;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.WireSpan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ground that one query may read at one instant: asked for, owned here, under a lease, and in memory. */
final class LeasedGround implements Ground {
    private static final List<Span> EVERYWHERE = List.of(Span.GROUND);
    private static final int MAX_HINTS = 64;

    private final Replicas replicas;
    private final HeldRanges ranges;

    /** Several ranges are read at one instant only if the caller's clock can confirm that all their leases were good then. */
    private final boolean oneRange;

    private final boolean anywhere;
    private final List<Span> asked;
    private boolean metFurtherRange;
    private boolean metGap;

    LeasedGround(Replicas replicas, QueryRequest request, HeldRanges ranges) {
        this.replicas = replicas;
        this.ranges = ranges;
        this.oneRange = request.getOneRange() || !ranges.hasCallerClock();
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

    /** Whether it left out ground that it can give to a later request. */
    boolean metColdRange() {
        return metFurtherRange || ranges.metColdRange();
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
                if (ranges.isLeased(replica)) {
                    boolean allowed = !oneRange
                            || ranges.held().isEmpty()
                            || ranges.held().contains(replica);
                    GroundState state = allowed ? ranges.hold(replica) : null;
                    if (state != null) {
                        return new Part(replica.span().intersect(span), state.index());
                    }
                    metFurtherRange |= !allowed;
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
            if (!area.meets(span)) {
                continue;
            }
            for (ClusterMap.Route route : map.copyRoutes(span, MAX_HINTS)) {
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
