package dev.meander.sim.world;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.protocol.Link;
import dev.meander.protocol.Principal;
import java.util.ArrayList;
import java.util.List;

/** What outlives a process: a name on the network, the clocks, and the power supply. */
public final class Computer {
    private static final long EPOCH_MICROS = 1_800_000_000L * SECONDS / MICROS;

    public final Processor processor;
    /** A second core, through which all its packets pass, as where the network is a tunnel. It is free until it has prices. */
    public final Processor tunnel;
    /** A third, for a server that is started with {@link #hasQueryThread}. */
    public final Processor queryProcessor;

    public boolean hasQueryThread;

    /** It says that it has two cores, and its meter shows some of the other work on them. */
    public boolean small;

    /** Whom the servers take it for. */
    public Principal principal = Principal.of(Link.Access.PEER);

    final World world;
    private final String name;
    private double clockRate;

    /** What its clocks read, less what the present rate accounts for. */
    private long carriedNanos;

    /** The rate of its wall clock, as a share of the others'. */
    private double wallShare = 1;

    /** The computer whose clocks and pauses it shares; itself, unless it stands for another process there. */
    private Computer host = this;

    final List<SimLoop> processes = new ArrayList<>();

    /** The true time that its clocks have missed in past suspensions. */
    private long missedNanos;

    private long suspendedAt;
    private int suspensions;

    private long wallOffsetMicros = EPOCH_MICROS;
    boolean powered = true;
    int boots = 1;
    long sentMessages;
    boolean metered;
    long cpuNanos;
    long longestNanos;
    int openLinks;

    /** Its clocks run fast or slow by up to {@code drift}, and in half of all computers by exactly that. Its wall clock is not fast, since clocks that all gain alike leave no trace of it. */
    public Computer(World world, String name, double drift) {
        this.world = world;
        this.name = name;
        this.processor = new Processor(world);
        this.tunnel = new Processor(world);
        this.queryProcessor = new Processor(world);
        this.clockRate = 1 + drift * Math.clamp(world.random().nextDouble(-2, 2), -1, 1);
        this.wallShare = Math.min(1, 1 / clockRate);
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

    /** From now on its clocks advance so many seconds in a true one. */
    public void setClockRate(double rate) {
        setClockRates(rate, rate);
    }

    public void setClockRates(double monotonic, double wall) {
        long before = elapsedNanos();
        long wallBefore = wallMicros();
        clockRate = monotonic;
        wallShare = wall / monotonic;
        carriedNanos += before - elapsedNanos();
        wallOffsetMicros += wallBefore - wallMicros();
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

    /** Before any process starts on it. */
    public void placeOn(Computer other) {
        host = other;
    }

    public Computer host() {
        return host;
    }

    /** Pauses all its processes with their clocks stopped, as a hypervisor may, until the result is run. */
    public Runnable suspend() {
        host.processes.removeIf(process -> !process.alive());
        if (host.suspensions++ == 0) {
            host.suspendedAt = world.now();
            host.processes.forEach(SimLoop::pause);
        }
        return () -> {
            if (--host.suspensions == 0) {
                host.missedNanos += world.now() - host.suspendedAt;
                host.processes.forEach(SimLoop::resume);
            }
        };
    }

    /** The true time that its clocks have missed so far. */
    public long missedNanos() {
        return host.missedNanos + (host.suspensions > 0 ? world.now() - host.suspendedAt : 0);
    }

    void started(SimLoop process) {
        host.processes.removeIf(old -> !old.alive());
        host.processes.add(process);
        if (host.suspensions > 0) {
            process.pause();
        }
    }

    long elapsedNanos() {
        return carriedNanos + (long) ((world.now() - missedNanos() + processor.backlogNanos()) * clockRate);
    }

    public long wallMicros() {
        return wallOffsetMicros + (long) (elapsedNanos() * wallShare) / MICROS;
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
