package dev.meander.bench.traffic;

import static com.google.common.base.Preconditions.checkArgument;

/** Operations a second, summed over all shards. The rate goes evenly from the first to the last after the warm-up. */
public record Pace(double firstRate, double lastRate, double warmUpSeconds, double seconds) {
    /** A run keeps figures for each second and a record of each write in memory. */
    public static final int MAX_SECONDS = 7200;

    public Pace {
        checkArgument(
                Math.min(firstRate, lastRate) >= 1 && Math.max(firstRate, lastRate) <= 1e8,
                "a rate must be from 1 to 100 million a second");
        checkWarmUp(warmUpSeconds);
        checkArgument(seconds >= 1 && seconds <= MAX_SECONDS, "--duration must be from 1 to %s seconds", MAX_SECONDS);
    }

    static void checkWarmUp(double seconds) {
        checkArgument(seconds >= 0 && seconds <= MAX_SECONDS, "--warmup must be from 0 to %s seconds", MAX_SECONDS);
    }

    double rateAt(double second) {
        if (second < 0) {
            // From a tenth, over half of the warm-up: code that is not yet compiled would start with a backlog.
            return firstRate * Math.min(1, 0.1 + 1.8 * (1 + second / warmUpSeconds));
        }
        return firstRate + (lastRate - firstRate) * second / seconds;
    }
}
