package dev.meander.placement;

import dev.meander.geo.Span;
import dev.meander.protocol.RangeKind;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Where the items of a bulk import will fall, and where to cut the ground for them. */
public final class Forecast {
    /** The fullness of a planned range: too much for two to merge, with room for the sample to be wrong. */
    private static final double LEAST_FILL = 0.5;

    private static final double MOST_FILL = 0.8;

    /**
     * The most replicas that a layout makes on each server. Each takes memory and time though it is empty, and the items may
     * never come. The ranges of a larger import split further as they fill.
     */
    private static final int MAX_REPLICAS_PER_SERVER = 600;

    private final long[] cells;
    private final long items;
    private final double fullnessPerCell;
    private final double homes;
    private final long[] cuts;
    /** The share of the items that lies before the middle of each planned range. */
    private final double[] middles;

    /** For a cluster that is large enough. */
    public Forecast(long[] sample, long items, long bytes, Policy policy) {
        this(sample, items, bytes, policy, Integer.MAX_VALUE);
    }

    /** @param sample the cells of the ground keys of a uniform sample of the items; not empty */
    public Forecast(long[] sample, long items, long bytes, Policy policy, int servers) {
        this.items = items;
        cells = sample.clone();
        Arrays.sort(cells);
        double ground = policy.fullness(RangeKind.GROUND, (double) items, (double) bytes);
        double allHomes = policy.fullness(RangeKind.HOME, (double) items, 0) / MOST_FILL;
        double planned = Math.min(1, mostRanges(servers) / (ground / LEAST_FILL + allHomes));
        fullnessPerCell = planned * ground / cells.length;
        // A small sample cannot order more homes than it could order ground ranges.
        homes = Math.min(cells.length, planned * allHomes);
        cuts = chooseCuts();
        middles = new double[cuts.length + 1];
        for (int i = 0, start = 0; i < middles.length; i++) {
            int end = i < cuts.length ? firstAtOrAfter(cells, cuts[i]) : cells.length;
            middles[i] = (start + end) / 2.0 / cells.length;
            start = end;
        }
    }

    /** Of one layout. */
    static double mostRanges(int servers) {
        return (double) Math.max(servers, Policy.COPIES) * MAX_REPLICAS_PER_SERVER / Policy.COPIES;
    }

    /** An import of a range or two splits as it goes sooner than a layout is made. */
    public static boolean isWorthPlanning(long items, long bytes, Policy policy) {
        return policy.fullness(RangeKind.GROUND, (double) items, (double) bytes) > 3;
    }

    /** In full ranges. */
    double size(Span span) {
        return fullnessPerCell * count(cells, span);
    }

    /** How many of the sorted cells lie in the span. */
    public static int count(long[] cells, Span span) {
        return firstAtOrAfter(cells, span.end().cell())
                - firstAtOrAfter(cells, span.start().cell());
    }

    public long items() {
        return items;
    }

    /** How many homes the items need. */
    double homes() {
        return homes;
    }

    /** Of the cuts that best divide all the ground into so many equal parts, those strictly inside the span. */
    long[] cutsInside(Span span, int parts) {
        return IntStream.range(
                        firstAtOrAfter(cuts, span.start().cell() + 1),
                        firstAtOrAfter(cuts, span.end().cell()))
                .filter(i -> (long) (middles[i] * parts) != (long) (middles[i + 1] * parts))
                .mapToLong(i -> cuts[i])
                .toArray();
    }

    /** Each cut is on the edge of the largest S2 cell that the fill allows, which keeps ranges square. */
    private long[] chooseCuts() {
        int least = (int) Math.clamp(LEAST_FILL / fullnessPerCell, 1, cells.length);
        int most = (int) Math.clamp(MOST_FILL / fullnessPerCell, least, cells.length);
        LongStream.Builder chosen = LongStream.builder();
        int from = 0;
        while (cells.length - from > most) {
            boolean lastTwo = cells.length - from < 2 * least;
            long low = cells[from + (lastTwo ? Math.max(1, (cells.length - from) / 3) : least) - 1];
            long high = cells[from + (lastTwo ? Math.max(1, (cells.length - from) * 2 / 3) : most)];
            // A pile on one point cannot be cut by cell. It gets a range that ends just after it.
            long cut = low == high ? high + 1 : high & -Long.highestOneBit(low ^ high);
            chosen.add(cut);
            from = firstAtOrAfter(cells, cut);
        }
        return chosen.build().toArray();
    }

    static int firstAtOrAfter(long[] sorted, long value) {
        int low = 0;
        int high = sorted.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
