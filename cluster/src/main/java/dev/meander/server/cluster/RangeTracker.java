package dev.meander.server.cluster;

import com.google.common.collect.Comparators;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.Policy;
import dev.meander.placement.Traffic;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the control range's leader knows of each range beyond its descriptor. All of it comes from reports. */
final class RangeTracker {
    /** An order that has not shown by then was ignored or lost. */
    private static final long ORDER_NANOS = 2 * Timing.SECOND;

    private static final long INDIVISIBLE_NANOS = 30 * Timing.SECOND;
    private static final double MOVE_MEMORY_NANOS = 120.0 * Timing.SECOND;

    private static final int RANGES_PER_SLICE = 1500;
    /** Balancing waits while more than one range in this many is too new to have reported its size. */
    private static final int RANGES_PER_UNKNOWN = 200;

    /**
     * @param tiled whether the ranges cover every key
     * @param sized whether nearly all have reported their size
     * @param accounted whether they cover every key but those of splits that are just being reported
     * @param splitOff the ranges whose keys were reported a moment ago by the leader of the range that they were split from
     * @param caretaken the ranges that were lately reported to answer reads, by a leader that cannot commit
     * @param divided the ranges most of whose voters have lately reported that they find no leader
     */
    record View(
            List<RangeState> ranges,
            boolean tiled,
            boolean sized,
            boolean accounted,
            Set<Long> splitOff,
            Set<Long> caretaken,
            Set<Long> divided) {}

    private static final class Entry {
        RangeLoad load = RangeLoad.getDefaultInstance();
        TrafficHistory traffic;
        double recentMoves;
        long moves = -1;
        long leader;
        long reportedNanos;
        Key end = Key.FIRST;
        Key endBeforeSplit = Key.FIRST;
        long bornNanos;
        long warmNanos;
        long movedNanos = Long.MIN_VALUE / 2;
        long caretakenNanos = Long.MIN_VALUE / 2;
        long seenNanos;

        /** By node, when it last said that it finds no leader, if no leader has reported since. */
        final Map<Long, Long> leaderlessNanos = new HashMap<>();

        @Nullable
        Order pending;

        long orderedNanos;
        long divisibleNanos;

        /** Of the route at {@link #position} in the map, which would decode it anew for each round. */
        RangeDescriptor descriptor = RangeDescriptor.getDefaultInstance();

        long position;

        Entry(long nanos) {
            traffic = new TrafficHistory(nanos);
            bornNanos = nanos;
            warmNanos = nanos;
            seenNanos = nanos;
        }

        RangeDescriptor descriptor(ClusterMap.Route route) {
            if (position != route.position()) {
                position = route.position();
                descriptor = route.peek().getRange();
            }
            return descriptor;
        }

        void describe(RangeDescriptor range, long nanos) {
            Key newEnd = Wire.span(range).end();
            if (newEnd.isBefore(end)) {
                // Its old rates were mostly those of what are now other ranges.
                endBeforeSplit = end;
                bornNanos = nanos;
                warmNanos = nanos;
                traffic = new TrafficHistory(nanos);
                divisibleNanos = 0;
            }
            if (moves >= 0 && range.getMoves() == moves + 1 && traffic.usual().replicaWork() > 1) {
                recentMoves++;
            }
            movedNanos = moves >= 0 && range.getMoves() > moves ? nanos : movedNanos;
            end = newEnd;
            moves = range.getMoves();
        }
    }

    private final Host host;
    private final Policy policy;
    private final Map<Long, Entry> entries = new HashMap<>();

    RangeTracker(Host host, Policy policy) {
        this.host = host;
        this.policy = policy;
    }

    /** An import's writes say nothing of the traffic to come, so placement does not follow them. */
    void record(Report report, boolean importing) {
        long now = host.loop().nanos();
        for (RangeHint hint : report.getRangesList()) {
            host.map().learn(hint);
            entry(hint.getRange().getId(), now).describe(hint.getRange(), now);
        }
        report.getCaretakenList().forEach(range -> entry(range, now).caretakenNanos = now);
        report.getLeaderlessList()
                .forEach(range ->
                        entry(range, now).leaderlessNanos.put(report.getServer().getId(), now));
        for (RangeLoad load : report.getLoadsList()) {
            Entry entry = entry(load.getRange(), now);
            entry.leaderlessNanos.clear();
            boolean stillLags = load.getVoterUnknown() && entry.load.getVoterLags();
            entry.load = stillLags ? load.toBuilder().setVoterLags(true).build() : load;
            if (!load.getUnmeasured()) {
                double divisible = Traffic.divisible(load).readMicros();
                entry.traffic.record(new Traffic(importing ? 0 : load.getWrites(), divisible), now);
            }
            entry.recentMoves *= MOVE_MEMORY_NANOS / (MOVE_MEMORY_NANOS + (double) (now - entry.reportedNanos));
            entry.leader = report.getServer().getId();
            entry.reportedNanos = now;
            if (policy.heat(load) > Policy.WARM) {
                entry.warmNanos = now;
            }
        }
    }

    void ordered(Order order) {
        long now = host.loop().nanos();
        Entry entry = entry(order.getRange(), now);
        entry.pending = order;
        entry.orderedNanos = now;
        if (order.getSplit().getWays() > 0) {
            entry.divisibleNanos = now + INDIVISIBLE_NANOS;
        }
    }

    /** Of the map as it is now, with loads that may be a moment newer. */
    void view(Consumer<View> then) {
        Survey survey = new Survey();
        List<ClusterMap.Route> routes = host.map().routes(Span.ALL);
        Slices.each(host.loop(), routes, RANGES_PER_SLICE, survey::add, () -> then.accept(survey.finish()));
    }

    private final class Survey {
        final long startNanos = host.loop().nanos();
        final long firstReportNanos = Timing.call(host.map()) + Timing.report(host.map());
        final List<RangeState> ranges = new ArrayList<>(entries.size());
        Key covered = Key.FIRST;
        Key accounted = Key.FIRST;
        final Set<Long> splitOff = new HashSet<>();
        final Set<Long> caretaken = new HashSet<>();
        final Set<Long> divided = new HashSet<>();
        int unknown;

        void add(ClusterMap.Route route) {
            long now = host.loop().nanos();
            Entry entry = entry(route.id(), now);
            RangeDescriptor range = entry.descriptor(route);
            // Part of a span is left over when one half of a split has been heard of and the other has not.
            boolean whole = route.span().equals(Wire.span(range));
            account(route, entry, whole, now);
            if (!whole) {
                unknown++;
                return;
            }
            covered = route.span().start().equals(covered) ? route.span().end() : covered;
            ranges.add(state(range, entry, now));
            if (now - entry.caretakenNanos < Timing.silence(host.map())) {
                caretaken.add(route.id());
            }
            entry.leaderlessNanos.values().removeIf(said -> now - said >= Timing.silence(host.map()));
            if (2 * entry.leaderlessNanos.size() > range.getMembers().getVotersCount()) {
                divided.add(route.id());
            }
            unknown += entry.leader == 0 && now - entry.bornNanos < firstReportNanos ? 1 : 0;
        }

        private void account(ClusterMap.Route route, Entry entry, boolean whole, long now) {
            Span span = route.span();
            if (accounted.isBefore(span.start())) {
                return;
            }
            if (!accounted.isBefore(span.end())) {
                splitOff.add(route.id());
            } else if (whole) {
                accounted = span.end();
            }
            if (entry.leader != 0 && now - entry.reportedNanos < firstReportNanos) {
                Key former = now - entry.bornNanos < firstReportNanos ? entry.endBeforeSplit : Key.FIRST;
                accounted = Comparators.max(accounted, Comparators.max(entry.end, former));
            }
        }

        View finish() {
            if (entries.size() > 2 * ranges.size()) {
                entries.values().removeIf(entry -> startNanos - entry.seenNanos > Timing.SILENCE);
            }
            return new View(
                    ranges,
                    covered.equals(Key.END),
                    unknown <= ranges.size() / RANGES_PER_UNKNOWN,
                    accounted.equals(Key.END),
                    splitOff,
                    caretaken,
                    divided);
        }
    }

    private Entry entry(long range, long now) {
        return entries.computeIfAbsent(range, id -> new Entry(now));
    }

    private RangeState state(RangeDescriptor range, Entry entry, long now) {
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
                now - entry.reportedNanos < Timing.silence(host.map()) ? entry.leader : 0,
                entry.load,
                entry.traffic.lasting(),
                entry.traffic.usual(),
                entry.recentMoves,
                entry.pending,
                now >= entry.divisibleNanos,
                (now - entry.bornNanos) / Timing.MILLI,
                (now - entry.warmNanos) / Timing.MILLI,
                (now - entry.movedNanos) / Timing.MILLI);
    }
}
