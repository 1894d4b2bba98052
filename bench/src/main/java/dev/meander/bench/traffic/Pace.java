package dev.meander.bench.traffic;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Operations a second, summed over all shards.
 *
 * @param rates by second, from 0. The rate goes evenly from each to the next, and stays at the last.
 */
public record Pace(ImmutableSortedMap<Double, Double> rates, double warmUpSeconds, double seconds) {
    /** A run keeps figures for each second and a record of each write in memory. */
    public static final int MAX_SECONDS = 7200;

    public Pace {
        checkArgument(
                rates.values().stream().allMatch(rate -> rate >= 1 && rate <= 1e8),
                "a rate must be from 1 to 100 million a second");
        checkWarmUp(warmUpSeconds);
        checkArgument(seconds >= 1 && seconds <= MAX_SECONDS, "--duration must be from 1 to %s seconds", MAX_SECONDS);
        checkArgument(
                rates.keySet().stream().allMatch(second -> second >= 0 && second <= seconds),
                "--rate-at needs a second from 0 to the --duration");
    }

    public static Pace steady(double rate, double warmUpSeconds, double seconds) {
        return new Pace(ImmutableSortedMap.of(0.0, rate), warmUpSeconds, seconds);
    }

    /** This pace, but with these rates at these seconds. */
    public Pace through(Map<Double, Double> more) {
        Map<Double, Double> all = new TreeMap<>(rates);
        all.putAll(more);
        return new Pace(ImmutableSortedMap.copyOf(all), warmUpSeconds, seconds);
    }

    static void checkWarmUp(double seconds) {
        checkArgument(seconds >= 0 && seconds <= MAX_SECONDS, "--warmup must be from 0 to %s seconds", MAX_SECONDS);
    }

    public double rateAt(double second) {
        if (second < 0) {
            // From a tenth, over half of the warm-up: code that is not yet compiled would start with a backlog.
            return rateAt(0) * Math.min(1, 0.1 + 1.8 * (1 + second / warmUpSeconds));
        }
        // A run without a warm-up begins at -0.0, which sorts below 0.0.
        Map.Entry<Double, Double> from = requireNonNull(rates.floorEntry(Math.abs(second)));
        Map.Entry<Double, Double> to = rates.higherEntry(from.getKey());
        return to == null
                ? from.getValue()
                : from.getValue()
                        + (to.getValue() - from.getValue()) * (second - from.getKey()) / (to.getKey() - from.getKey());
    }
}
