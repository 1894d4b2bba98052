package dev.meander.sim;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.sim.world.Computer;
import dev.meander.sim.world.Processor;
import dev.meander.sim.world.World;
import java.util.Arrays;
import java.util.List;

/**
 * A machine of three cores, with the costs of journal/where-the-time-goes.md. Its loop, query thread and tunnel share
 * the cores with the compilers and with the host. Work is dearer while code is cold, and cheaper as the load rises.
 */
final class RentedMachine {
    private static final int CORES = 3;
    private static final long PERIOD = 50 * MILLIS;

    private static final long MESSAGE_NANOS = 40 * MICROS;
    private static final long CLIENT_MESSAGE_NANOS = 20 * MICROS;
    private static final long BYTE_NANOS = 20;
    private static final long LOGGED_BYTE_NANOS = 80;

    /** The tunnel works on two cores, so a message holds it up for half of what it costs. */
    private static final int TUNNEL_CORES = 2;

    private static final long TUNNEL_MESSAGE_NANOS = 65 * MICROS / TUNNEL_CORES;
    private static final long TUNNEL_BYTE_NANOS = 18 / TUNNEL_CORES;

    /** Of a core, for the disk's threads and the collector. */
    private static final double BACKGROUND = 0.2;

    /** A thread's work grows as the root of its load from this share of a core on, until each piece costs half. */
    private static final double THIN_SHARE = 0.3;

    private static final double LEAST_MARKUP = 0.5;

    private static final double COLD_MARKUP = 4;
    private static final long COLD_NANOS = 18 * SECONDS;

    /** Of a core, while code is cold. */
    private static final double COMPILERS = 0.6;

    private static final double MOST_STOLEN = 0.7;

    /** For so long, on average, the host takes the same share. */
    private static final long SPELL = 400 * MILLIS;

    private final World world;
    private final Computer computer;
    private final List<Processor> threads;
    private final long[] spent = new long[3];
    private final double[] stretch = {1, 1, 1};
    private final double[] markup = {1, 1, 1};

    /** Of each thread, as a share of a core at the list price, over about a second. */
    private final double[] load = new double[3];

    private double usuallyStolen;
    private double stolen;
    private long ranNanos = COLD_NANOS;

    RentedMachine(World world, Computer computer, double usuallyStolen) {
        this.world = world;
        this.computer = computer;
        this.usuallyStolen = usuallyStolen;
        threads = List.of(computer.processor, computer.queryProcessor, computer.tunnel);
        share();
    }

    /** Gives it a server's prices. Each logged byte stands for {@code thinning} of them. */
    void serve(int thinning) {
        computer.processor.setPrices(MESSAGE_NANOS, BYTE_NANOS);
        computer.processor.setLogPrice(LOGGED_BYTE_NANOS * thinning);
        computer.queryProcessor.setPrices(MESSAGE_NANOS, BYTE_NANOS);
        computer.tunnel.setPrices(TUNNEL_MESSAGE_NANOS, TUNNEL_BYTE_NANOS);
    }

    /** Gives it this share of a client's prices. */
    void call(double share) {
        computer.processor.setPrices((long) (share * CLIENT_MESSAGE_NANOS), Math.round(share * BYTE_NANOS));
        computer.tunnel.setPrices((long) (share * TUNNEL_MESSAGE_NANOS), Math.round(share * TUNNEL_BYTE_NANOS));
    }

    /** From now on its host takes about this share of its time. */
    void starve(double share) {
        usuallyStolen = share;
    }

    /** Its process has just started. */
    void cool() {
        ranNanos = 0;
    }

    private void share() {
        if (world.chance((double) PERIOD / SPELL)) {
            stolen = Math.min(MOST_STOLEN, usuallyStolen * world.random().nextDouble(0.5, 1.5));
        }
        int tunnel = threads.size() - 1;
        double cold = Math.max(0, 1 - (double) ranNanos / COLD_NANOS);
        double[] runnable = new double[threads.size()];
        for (int i = 0; i < runnable.length; i++) {
            long worked = threads.get(i).spentNanos() - spent[i];
            spent[i] += worked;
            runnable[i] = Math.min(1, worked * stretch[i] / PERIOD);
            load[i] += (worked / markup[i] / PERIOD - load[i]) * PERIOD / SECONDS;
            ranNanos += i == tunnel ? 0 : worked;
        }
        double compilers = cold > 0 ? COMPILERS : 0;
        ranNanos += (long) (compilers * PERIOD * (1 - stolen));
        double all = Arrays.stream(runnable).sum() + (TUNNEL_CORES - 1) * runnable[tunnel] + BACKGROUND + compilers;
        for (int i = 0; i < runnable.length; i++) {
            markup[i] = Math.clamp(Math.sqrt(THIN_SHARE / Math.max(THIN_SHARE, load[i])), LEAST_MARKUP, 1)
                    * (i == tunnel ? 1 : 1 + (COLD_MARKUP - 1) * cold);
            stretch[i] = Math.max(1, (1 + all - runnable[i]) / CORES) / (1 - stolen);
            threads.get(i).setMarkup(markup[i]);
            var _ = threads.get(i).starve(stretch[i]);
        }
        world.after(PERIOD, this::share);
    }
}
