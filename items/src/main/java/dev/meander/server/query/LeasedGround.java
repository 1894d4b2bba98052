package dev.meander.server.query;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Vicinity;
import dev.meander.index.Ground;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.WireSpan;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The ground that one query may read at one instant: asked for, owned here, and under a lease. */
final class LeasedGround implements Ground {
    private static final List<Span> EVERYWHERE = List.of(Span.GROUND);
    private static final int MAX_HINTS = 64;
    /** Each takes a read of its own. */
    private static final int MAX_RANGES_AHEAD = 32;

    private static final double LEAST_AHEAD_METERS = 32;

    /** Of pages and the gaps between them, which bounds how long a search holds its locks. */
    private static final int MAX_PIECES = 4096;

    private record Stop(Span absent, Area wanted) {}

    private final Replicas replicas;
    private final HeldRanges ranges;

    private final boolean anywhere;
    private final List<Span> asked;

    /** All that is inside this was on earlier pages. */
    private final @Nullable Circle passed;

    private boolean metFurtherRange;
    private final List<String> layers;
    private final @Nullable ShownBounds shown;
    private @Nullable Predicate<Span> storedLayers;
    private int pieces;
    private boolean metGap;
    private @Nullable Stop stop;
    private @Nullable Replica unleased;

    LeasedGround(Replicas replicas, QueryRequest request, Area area, boolean forGrant, HeldRanges ranges) {
        this.passed = area instanceof Vicinity near && !request.getAfter().isEmpty()
                ? near.circle().withRadius(Bookmark.of(request.getAfter()).distanceMeters(near.circle()))
                : null;
        this.replicas = replicas;
        this.ranges = ranges;
        this.layers = request.getLayersList();
        this.shown = forGrant ? new ShownBounds(replicas, layers) : null;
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
    boolean hasLeftSomeOut() {
        return metFurtherRange || stop != null;
    }

    /** The first range here that it wanted, and left out for want of a lease. */
    @Nullable
    Replica unleased() {
        return unleased;
    }

    boolean needsDisk() {
        return stop != null;
    }

    /** Asks for about so many bytes of what the search lacked. */
    void wantAbsent(boolean nearestFirst, long bytes) {
        Stop at = requireNonNull(stop);
        if (replicas.loadsAllWhole()) {
            // Choosing blocks that will not be read takes a hundred times as long as the search.
            Key first = at.absent.start();
            ranges.want(requireNonNull(replicas.owning(first)), Span.of(first));
            return;
        }
        // A further round means that the first brought nothing: what it read ahead has pushed out what it needed.
        if (ranges.rounds() == 0) {
            int mostRanges = ranges.held().size() + MAX_RANGES_AHEAD;
            if (nearestFirst && at.wanted instanceof Vicinity near) {
                holdAround(near, at.absent, bytes, mostRanges);
            } else {
                var _ = holdAhead(at.wanted, at.absent.start(), bytes, mostRanges);
            }
        }
        ColdPlan plan = plan(at.wanted, nearestFirst);
        for (Replica replica : ranges.held()) {
            asked.forEach(span -> plan.offer((GroundState) replica.state(), span.intersect(replica.span())));
        }
        for (Span keys : plan.choose(at.absent, bytes)) {
            replicas.overlapping(keys).forEach(replica -> ranges.want(replica, keys));
        }
    }

    /** As {@link #holdAhead}, in ever wider circles. */
    private void holdAround(Vicinity wanted, Span absent, long bytes, int mostRanges) {
        double radius = wanted.circle().radiusMeters();
        double meters = Math.max(LEAST_AHEAD_METERS, wanted.circle().minDistanceMeters(absent));
        do {
            meters = Math.min(2 * meters, radius);
        } while (holdAhead(wanted.withRadius(meters), Key.FIRST, bytes, mostRanges) && meters < radius);
    }

    /**
     * Holds the ranges that the search would come to within so many bytes, so that small ones are read together. Returns
     * whether there is room for more.
     */
    private boolean holdAhead(Area wanted, Key start, long bytes, int mostRanges) {
        long left = bytes;
        for (Span covered : wanted.covering()) {
            Key from = Key.max(covered.start(), start);
            while (from.isBefore(covered.end()) && left > 0 && ranges.held().size() < mostRanges) {
                Part part = firstLeased(from, covered.end());
                if (part == null) {
                    break;
                }
                left -= replicas.guide().bytesIn(part.span().intersect(covered));
                from = part.span().end();
            }
        }
        return left > 0 && ranges.held().size() < mostRanges;
    }

    @Override
    public boolean mayHold(Span absent, Area wanted) {
        if (layers.isEmpty()) {
            return wanted.meets(absent) && !isPassed(absent);
        }
        ColdPlan plan = plan(wanted, false);
        plan.offer((GroundState) requireNonNull(replicas.owning(absent.start())).state(), absent);
        return !plan.isEmpty();
    }

    private ColdPlan plan(Area area, boolean nearestFirst) {
        return new ColdPlan(
                area, nearestFirst, replicas.guide(), this::isPassed, layers.isEmpty() ? null : this::mayHoldLayers);
    }

    private boolean isPassed(Span keys) {
        return passed != null && passed.surrounds(keys);
    }

    private boolean mayHoldLayers(GroundState range, Span absent) {
        if (storedLayers == null) {
            storedLayers = replicas.guide()
                    .mayHoldLayers(layers.stream().map(LayerNames::prefix).toList());
        }
        return !range.isStoredBy(replicas.persistence().durableNumber()) || storedLayers.test(absent);
    }

    @Override
    public void stoppedAt(Span absent, Area wanted) {
        stop = new Stop(absent, wanted);
        metGap = true;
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
        if (pieces == MAX_PIECES) {
            metFurtherRange = true;
            return null;
        }
        for (Span span : asked) {
            Key from = Key.max(key, span.start());
            Key to = Key.min(limit, span.end());
            while (from.isBefore(to)) {
                Replica replica = replicas.ceiling(from);
                if (replica == null || !replica.span().start().isBefore(to)) {
                    break;
                }
                if (ranges.isLeased(replica)) {
                    GroundState state = ranges.hold(replica);
                    if (state != null) {
                        pieces += state.resident() ? 0 : 1;
                        Part part = state.partAt(Key.max(from, replica.span().start()));
                        Part given = new Part(
                                part.span().intersect(span),
                                part.index(),
                                state.restoreFence().onlyLayer());
                        if (shown != null) {
                            shown.add(given, replica.span().intersect(span));
                        }
                        return given;
                    }
                } else if (unleased == null) {
                    unleased = replica;
                }
                from = replica.span().end();
            }
        }
        return null;
    }

    /** See {@link ShownBounds}. */
    void hidePages(QueryReply.Builder reply, Area searched) {
        if (shown != null) {
            shown.trim(reply, searched);
        }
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
            for (ClusterMap.Route route : map.routes(span, MAX_HINTS)) {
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
