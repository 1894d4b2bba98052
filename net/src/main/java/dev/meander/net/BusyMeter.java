package dev.meander.net;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * How much of one core is not to be had for the calling thread: its own use, or more if the machine has less than the
 * rest idle. On a small machine the network and the disk can take several times what the thread does.
 */
final class BusyMeter implements DoubleSupplier {
    private static final OperatingSystemMXBean MACHINE =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private final LongSupplier processorNanos;
    private long wallNanos = System.nanoTime();
    private long cpuNanos;

    BusyMeter(LongSupplier processorNanos) {
        this.processorNanos = processorNanos;
        this.cpuNanos = processorNanos.getAsLong();
    }

    static long processNanosPerCore() {
        return MACHINE.getProcessCpuTime() / CORES;
    }

    @Override
    public double getAsDouble() {
        long wall = System.nanoTime();
        long cpu = processorNanos.getAsLong();
        double own = (double) (cpu - cpuNanos) / Math.max(1, wall - wallNanos);
        wallNanos = wall;
        cpuNanos = cpu;
        // Reading the machine's load is dear, and with more cores it seldom matters. It is NaN or negative if unknown.
        double load = CORES <= 2 ? MACHINE.getCpuLoad() : 0;
        return Math.min(1, Math.max(own, load > 0 ? 1 - CORES * (1 - load) : 0));
    }
}
