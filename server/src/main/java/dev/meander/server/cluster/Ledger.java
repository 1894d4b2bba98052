package dev.meander.server.cluster;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.Policy;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the control range's leader knows of each range beyond its descriptor. All of it comes from reports. */
final class Ledger {
    /** An order that has not shown by then was ignored or lost. */
    private static final long ORDER_NANOS = 2 * Timing.SECOND;

    private static final double RECENT_NANOS = 1.5 * Timing.SECOND;
    private static final double USUAL_NANOS = 60.0 * Timing.SECOND;
    private static final long FIRST_REPORT_NANOS = 2 * Timing.SECOND;
    /** Balancing waits while more than one range in this many is too new to have reported its size. */
    private static final int RANGES_PER_UNKNOWN = 200;

    /**
     * @param tiled whether the ranges cover every key
     * @param sized whether nearly all have reported their size
     */
    record View(List<RangeState> ranges, boolean tiled, boolean sized) {}

    private static final class Entry {
        RangeLoad load = RangeLoad.getDefaultInstance();
        RangeLoad usual = RangeLoad.getDefaultInstance();
        long leader;
        long reportedNanos;
        Key end = Key.FIRST;
        long bornNanos;
        long warmNanos;
        long seenNanos;

        @Nullable
        Order pending;

        long orderedNanos;

        Entry(long nanos) {
            bornNanos = nanos;
            warmNanos = nanos;
            seenNanos = nanos;
        }

        /** A range that has split starts afresh, since its old rates were mostly other ranges'. */
        void endsAt(Key newEnd, long nanos) {
            if (newEnd.isBefore(end)) {
                bornNanos = nanos;
                warmNanos = nanos;
                leader = 0;
                usual = RangeLoad.getDefaultInstance();
            }
            end = newEnd;
        }
    }

    private final Host host;
    private final Policy policy;
    private final Map<Long, Entry> entries = new HashMap<>();

    Ledger(Host host, Policy policy) {
        this.host = host;
        this.policy = policy;
    }

    /** An import's writes say nothing of the traffic to come, so they are left out of the usual rates. */
    void record(Report report, boolean importing) {
        long now = host.loop().nanos();
        for (RangeHint hint : report.getRangesList()) {
            host.map().learn(hint);
            entry(hint.getRange().getId(), now)
                    .endsAt(Wire.span(hint.getRange()).end(), now);
        }
        for (RangeLoad load : report.getLoadsList()) {
            Entry entry = entry(load.getRange(), now);
            double elapsed = entry.leader == 0 ? 0 : (double) (now - entry.reportedNanos);
            entry.load = entry.leader == 0 ? load : blend(entry.load, load, elapsed / (elapsed + RECENT_NANOS));
            entry.usual = importing ? entry.usual : blend(entry.usual, load, elapsed / (elapsed + USUAL_NANOS));
            entry.leader = report.getServer().getId();
            entry.reportedNanos = now;
            if (policy.heat(load) > Policy.WARM) {
                entry.warmNanos = now;
            }
        }
    }

    private static RangeLoad blend(RangeLoad old, RangeLoad fresh, double weight) {
        return fresh.toBuilder()
                .setWrites(blend(old.getWrites(), fresh.getWrites(), weight))
                .setReadMicros(blend(old.getReadMicros(), fresh.getReadMicros(), weight))
                .build();
    }

    private static float blend(float old, float fresh, double weight) {
        double blended = old + (fresh - old) * weight;
        return fresh == 0 && blended < 0.01 ? 0 : (float) blended;
    }

    void ordered(Order order) {
        long now = host.loop().nanos();
        Entry entry = entry(order.getRange(), now);
        entry.pending = order;
        entry.orderedNanos = now;
    }

    View view() {
        long now = host.loop().nanos();
        List<RangeState> ranges = new ArrayList<>(entries.size());
        Key covered = Key.FIRST;
        int unknown = 0;
        for (ClusterMap.Route route : host.map().routes(Span.ALL)) {
            // Part of a span is left over when one half of a split has been heard of and the other has not.
            if (!route.span().equals(Wire.span(route.range()))) {
                unknown++;
                continue;
            }
            covered = route.span().start().equals(covered) ? route.span().end() : covered;
            Entry entry = entry(route.range().getId(), now);
            ranges.add(state(route.range(), entry, now));
            unknown += entry.leader == 0 && now - entry.bornNanos < FIRST_REPORT_NANOS ? 1 : 0;
        }
        if (entries.size() > 2 * ranges.size()) {
            entries.values().removeIf(entry -> now - entry.seenNanos > Timing.SILENCE);
        }
        return new View(ranges, covered.equals(Key.END), unknown <= ranges.size() / RANGES_PER_UNKNOWN);
    }

    private Entry entry(long range, long now) {
        return entries.computeIfAbsent(range, id -> new Entry(now));
    }

    private static RangeState state(RangeDescriptor range, Entry entry, long now) {
        entry.seenNanos = now;
        Order pending = entry.pending;
        if (pending != null
                && (now - entry.orderedNanos > ORDER_NANOS
                        || pending.getGeneration() != range.getGeneration()
                        || pending.getLead() == entry.leader)) {
            entry.pending = null;
        }
        return new RangeState(
                range,
                now - entry.reportedNanos < Timing.SILENCE ? entry.leader : 0,
                entry.load,
                entry.usual,
                entry.pending,
                (now - entry.bornNanos) / Timing.MILLI,
                (now - entry.warmNanos) / Timing.MILLI);
    }
}
