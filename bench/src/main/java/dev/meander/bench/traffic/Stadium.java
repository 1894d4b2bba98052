package dev.meander.bench.traffic;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.bench.world.World;
import dev.meander.geo.Position;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A surge: a crowd checks in at one spot of the largest city, moves about there, and checks out again. */
public final class Stadium {
    private static final double SIDE_METERS = 500;

    /** Where the crowd's writes land. */
    public enum Shape {
        cell,
        point
    }

    @Option(
            names = "--stadium",
            arity = "0..1",
            fallbackValue = "cell",
            paramLabel = "cell|point",
            description = "Add a surge into one 500 m cell, or onto one coordinate.")
    public @Nullable Shape shape;

    @Option(names = "--stadium-at", paramLabel = "SECONDS", description = "When it begins. Default: 5.")
    public double atSeconds = 5;

    @Option(names = "--stadium-ramp", paramLabel = "SECONDS", description = "How long it takes to build. Default: 10.")
    public double rampSeconds = 10;

    @Option(names = "--stadium-until", paramLabel = "SECONDS", description = "When the crowd leaves. Default: never.")
    public double untilSeconds = Double.POSITIVE_INFINITY;

    @Option(names = "--stadium-writes", paramLabel = "PERCENT", description = "Writes that shift there. Default: 40.")
    public double writePercent = 40;

    @Option(names = "--stadium-queries", paramLabel = "PERCENT", description = "Queries that shift there. Default: 20.")
    public double queryPercent = 20;

    @Option(names = "--stadium-crowd", paramLabel = "N", description = "How many ids the crowd has. Default: 80000.")
    public int crowd = 80_000;

    public static Position centre(World world) {
        return World.offset(world.centres().getFirst(), 2000, 1500);
    }

    public void check() {
        Mix.checkPercent("--stadium-writes", writePercent);
        Mix.checkPercent("--stadium-queries", queryPercent);
        checkArgument(crowd > 0, "--stadium-crowd must be positive");
        checkArgument(
                atSeconds >= 0 && rampSeconds >= 0 && untilSeconds > atSeconds,
                "the stadium's times must not be negative, and it must begin before it ends");
    }

    /** From 0 before the surge to 1 at its height. */
    double strength(double seconds) {
        if (shape == null || seconds <= atSeconds) {
            return 0;
        }
        return Math.min(1, (seconds - atSeconds) / rampSeconds);
    }

    static Position somewhereIn(Position centre, RandomGenerator random) {
        return World.offset(
                centre, (random.nextDouble() - 0.5) * SIDE_METERS, (random.nextDouble() - 0.5) * SIDE_METERS);
    }
}
