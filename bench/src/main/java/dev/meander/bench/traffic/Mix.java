package dev.meander.bench.traffic;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The shape of generated traffic. The defaults are the peak mix. */
public final class Mix {
    @Option(names = "--write-share", paramLabel = "PERCENT", description = "Writes among all operations. Default: 21.")
    public double writePercent = 21;

    @Option(names = "--queries-only", description = "No writes.")
    public boolean queriesOnly;

    @Option(names = "--writes-only", description = "No queries.")
    public boolean writesOnly;

    @Option(
            names = "--query-shares",
            split = ",",
            paramLabel = "WEIGHT",
            description = "Nearest 10-50 of a layer; every bike or locker within 100 m to 1 km; everything within 1 km."
                    + " Default: 75,24.9,0.1.")
    public List<Double> queryShares = List.of(75.0, 24.9, 0.1);

    @Option(
            names = "--write-shares",
            split = ",",
            paramLabel = "WEIGHT",
            description = "Moves of up to 100 m; moves of 1-10 km; inserts; deletes. Default: 70,5,20,5.")
    public List<Double> writeShares = List.of(70.0, 5.0, 20.0, 5.0);

    @Option(
            names = "--hot-share",
            paramLabel = "PERCENT",
            description = "Traffic aimed at the hottest 1%% of places and of bikes. Default: 20.")
    public double hotPercent = 20;

    @Option(names = "--radius", paramLabel = "METRES", description = "Make every query a circle of this radius.")
    public @Nullable Double radiusMeters;

    @Option(names = "--nearest", paramLabel = "N", description = "With --radius: only the nearest N.")
    public int nearest;

    @Option(names = "--layer", paramLabel = "LAYER", description = "With --radius: only this layer.")
    public @Nullable String layer;

    public boolean writes() {
        return writeShare() > 0;
    }

    double writeShare() {
        return writesOnly ? 1 : queriesOnly ? 0 : writePercent / 100;
    }

    public void check() {
        checkArgument(!(queriesOnly && writesOnly), "give only one of --queries-only and --writes-only");
        checkPercent("--write-share", writePercent);
        checkPercent("--hot-share", hotPercent);
        checkWeights("--query-shares", queryShares, 3);
        checkWeights("--write-shares", writeShares, 4);
        checkArgument(radiusMeters != null || (nearest == 0 && layer == null), "--nearest and --layer need --radius");
        checkArgument(
                radiusMeters == null || (radiusMeters >= 0 && Double.isFinite(radiusMeters)),
                "--radius must be 0 or more");
        checkArgument(nearest >= 0, "--nearest must be positive");
    }

    static void checkPercent(String option, double percent) {
        checkArgument(percent >= 0 && percent <= 100, "%s must be from 0 to 100", option);
    }

    private static void checkWeights(String option, List<Double> weights, int count) {
        checkArgument(
                weights.size() == count
                        && weights.stream().allMatch(weight -> weight >= 0 && Double.isFinite(weight))
                        && weights.stream().anyMatch(weight -> weight > 0),
                "%s takes %s weights, none negative and not all 0",
                option,
                count);
    }
}
