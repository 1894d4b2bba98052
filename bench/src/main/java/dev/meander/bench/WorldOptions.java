package dev.meander.bench;

import dev.meander.bench.world.Layers;
import dev.meander.bench.world.World;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a generated data set. */
public final class WorldOptions {
    private static final long DEFAULT_ITEMS = 1_000_000;

    @Option(names = "--items", paramLabel = "N", description = "How many items are generated. Default: 1000000.")
    @Nullable
    Long items;

    @Option(names = "--seed", paramLabel = "N", description = "Of the items and the traffic. Default: 1.")
    long seed = 1;

    @Option(names = "--cities", paramLabel = "N", description = "Default: as many as can each have a real downtown.")
    private int cities;

    @Option(
            names = "--layer-shares",
            split = ",",
            paramLabel = "PERCENT",
            description = "Check-ins, shops, bikes and lockers. Default: 70,15,10,5.")
    private @Nullable List<Integer> layerShares;

    @Option(names = "--random-ids", description = "Ids are UUIDs.")
    private boolean randomIds;

    @Option(
            names = "--value-bytes",
            paramLabel = "N",
            description = "The size of every value, up to 1024. Default: 60 to 1024, with a mean of 131.")
    private int valueBytes;

    public World world() {
        return new World(
                seed,
                items == null ? DEFAULT_ITEMS : items,
                cities,
                layerShares == null ? Layers.PEAK : new Layers(layerShares),
                randomIds,
                valueBytes);
    }
}
