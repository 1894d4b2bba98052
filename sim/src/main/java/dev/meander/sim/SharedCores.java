package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.sim.world.Computer;
import dev.meander.sim.world.Processor;
import dev.meander.sim.world.World;
import java.util.Arrays;
import java.util.List;

/**
 * A machine of two cores, which a server's loop, query thread and tunnel share with its collector and with the host. The
 * figures are those of the third run in journal/full-size-run.md.
 */
final class SharedCores {
    private static final int CORES = 2;
    private static final long PERIOD = 50 * MILLIS;
    private static final long COLLECTION = 2500 * MILLIS;
    private static final long COLLECTION_EVERY = 12 * SECONDS;
    /** Of a core, for the disk's threads and the compilers. */
    private static final double BACKGROUND = 0.2;

    private static final double MOST_STOLEN = 0.6;
    /** For so long, on average, the host takes the same share. */
    private static final long SPELL = 400 * MILLIS;

    private final World world;
    private final List<Processor> threads;
    private final double usuallyStolen;
    private final long phase;
    private final long[] spent;
    private final double[] stretch;
    private double stolen;

    SharedCores(World world, Computer computer, double usuallyStolen) {
        this.world = world;
        this.usuallyStolen = usuallyStolen;
        threads = List.of(computer.processor, computer.queryProcessor, computer.tunnel);
        phase = world.random().nextLong(COLLECTION_EVERY);
        spent = threads.stream().mapToLong(Processor::spentNanos).toArray();
        stretch = new double[threads.size()];
    }

    /** From now on, each thread is slowed by those that were runnable in the period before. */
    void share() {
        if (world.chance((double) PERIOD / SPELL)) {
            stolen = Math.min(MOST_STOLEN, usuallyStolen * world.random().nextExponential());
        }
        double[] runnable = new double[threads.size()];
        for (int i = 0; i < runnable.length; i++) {
            runnable[i] = Math.min(1, (double) (threads.get(i).spentNanos() - spent[i]) * stretch[i] / PERIOD);
            spent[i] = threads.get(i).spentNanos();
        }
        boolean collecting = (world.now() + phase) % COLLECTION_EVERY < COLLECTION;
        // The tunnel has a thread for each core: it counts twice, and the others do not slow it.
        int tunnel = runnable.length - 1;
        double all = Arrays.stream(runnable).sum() + runnable[tunnel] + BACKGROUND + (collecting ? 1 : 0);
        for (int i = 0; i < runnable.length; i++) {
            stretch[i] = Math.max(1, i == tunnel ? 1 : (1 + all - runnable[i]) / CORES) / (1 - stolen);
            var _ = threads.get(i).starve(stretch[i]);
        }
        world.after(PERIOD, this::share);
    }
}
