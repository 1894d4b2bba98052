package dev.meander.bench.placement;

import com.google.common.primitives.Ints;
import dev.meander.geo.Circle;
import dev.meander.geo.Span;
import dev.meander.placement.ModelCluster;
import dev.meander.placement.ModelCluster.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.ToDoubleFunction;

/** Which servers answer for each ground range of a model, and what that means for a search. */
record Arrangement(ModelCluster cluster, Function<Range, List<Long>> holders) {
    /** Where a server runs, and its part of that machine. */
    record Seat(int machine, double cores) {}

    static Arrangement planned(ModelCluster cluster) {
        return new Arrangement(cluster, Range::nodes);
    }

    /** Each zone's copy is dealt out in random order. */
    static Arrangement scattered(ModelCluster cluster, long seed) {
        return stretches(cluster, (ranges, zone) -> Collections.shuffle(ranges, new Random(seed + zone)));
    }

    /** Each server has one stretch of the curve, and all zones cut it in the same places. */
    static Arrangement contiguous(ModelCluster cluster) {
        return stretches(cluster, (ranges, zone) -> {});
    }

    private static Arrangement stretches(ModelCluster cluster, ObjIntConsumer<List<Range>> order) {
        IdentityHashMap<Range, List<Long>> holders = new IdentityHashMap<>();
        int perZone = cluster.servers().size() / 3;
        for (int zone = 0; zone < 3; zone++) {
            List<Range> ranges = new ArrayList<>(cluster.ranges(Span.GROUND));
            order.accept(ranges, zone);
            double total = ranges.stream()
                    .mapToLong(range -> cluster.load(range).getItems())
                    .sum();
            double passed = 0;
            for (Range range : ranges) {
                long items = cluster.load(range).getItems();
                long server = Math.min(perZone - 1, (long) ((passed + items / 2.0) / total * perZone));
                holders.computeIfAbsent(range, key -> new ArrayList<>()).add(server * 3 + zone + 1);
                passed += items;
            }
        }
        return new Arrangement(cluster, range -> holders.getOrDefault(range, List.of()));
    }

    static List<Range> touched(ModelCluster cluster, Circle circle) {
        Set<Range> ranges = new LinkedHashSet<>();
        circle.covering().forEach(span -> ranges.addAll(cluster.ranges(span)));
        return ranges.stream().filter(range -> circle.meets(range.span())).toList();
    }

    /** The servers that a search of these ranges needs, taking the one that holds most until none is left. */
    int servers(List<Range> touched) {
        List<List<Long>> left = new ArrayList<>(touched.stream().map(holders).toList());
        int[] held = new int[cluster.servers().size() + 1];
        left.forEach(nodes -> nodes.forEach(node -> held[node.intValue()]++));
        int servers = 0;
        for (; !left.isEmpty(); servers++) {
            Long best = (long) Ints.indexOf(held, Ints.max(held));
            left.removeIf(nodes -> {
                boolean answered = nodes.contains(best);
                if (answered) {
                    nodes.forEach(node -> held[node.intValue()]--);
                }
                return answered;
            });
        }
        return servers;
    }

    /** The greatest sum over one server's ranges for each of its cores, against the mean core's. */
    double peak(ToDoubleFunction<Range> measure, List<Seat> seats) {
        Map<Long, Double> sums = new HashMap<>();
        for (Range range : cluster.ranges(Span.GROUND)) {
            holders.apply(range).forEach(node -> sums.merge(node, measure.applyAsDouble(range), Double::sum));
        }
        double total = sums.values().stream().mapToDouble(sum -> sum).sum();
        sums.replaceAll((node, sum) -> sum / seats.get(node.intValue() - 1).cores);
        return Collections.max(sums.values())
                * seats.stream().mapToDouble(Seat::cores).sum()
                / total;
    }

    /** The share of the ranges that have two replicas on one machine. */
    double doubled(List<Seat> seats) {
        return cluster.ranges(Span.GROUND).stream()
                .map(holders)
                .mapToInt(nodes -> nodes.stream()
                                        .map(node -> seats.get(node.intValue() - 1).machine)
                                        .distinct()
                                        .count()
                                < nodes.size()
                        ? 1
                        : 0)
                .average()
                .orElse(0);
    }
}
