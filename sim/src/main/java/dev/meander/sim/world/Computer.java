package dev.meander.sim.world;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.SECONDS;

/** What outlives a process: a name on the network, the clocks, and the power supply. */
public final class Computer {
    private static final long EPOCH_MICROS = 1_800_000_000L * SECONDS / MICROS;

    public final Processor processor;
    final World world;
    private final String name;
    private final double clockRate;
    private long wallOffsetMicros = EPOCH_MICROS;
    boolean powered = true;
    long sentMessages;
    boolean metered;
    long cpuNanos;
    long longestNanos;
    int openLinks;

    /** Its clocks run fast or slow by up to {@code drift}, and in half of all computers by exactly that. */
    public Computer(World world, String name, double drift) {
        this.world = world;
        this.name = name;
        this.processor = new Processor(world);
        this.clockRate = 1 + drift * Math.clamp(world.random().nextDouble(-2, 2), -1, 1);
    }

    public String name() {
        return name;
    }

    public String address() {
        return name + ":7000";
    }

    public void jumpWallClock(long nanos) {
        wallOffsetMicros += nanos / MICROS;
    }

    public long sentMessages() {
        return sentMessages;
    }

    /** Whether to add up the real processor time of its tasks. */
    public void meter(boolean on) {
        metered = on;
    }

    public long cpuNanos() {
        return cpuNanos;
    }

    /** The processor time of its longest task since this was last asked. */
    public long takeLongestNanos() {
        long longest = longestNanos;
        longestNanos = 0;
        return longest;
    }

    public int openLinks() {
        return openLinks;
    }

    long elapsedNanos() {
        return (long) ((world.now() + processor.backlogNanos()) * clockRate);
    }

    long wallMicros() {
        return wallOffsetMicros + elapsedNanos() / MICROS;
    }

    /** The true time after which this computer's clock has advanced by at least so much. */
    long trueDuration(long nanos) {
        return (long) (nanos / clockRate) + 3;
    }

    @Override
    public String toString() {
        return name;
    }
}
