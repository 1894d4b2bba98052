package dev.meander.server.range;

/**
 * How near a server is to falling behind with a crowd's steps, by how long their entries take. That shows whatever holds
 * them up, on any replica: the collector, the disk, the kernel or a host that withholds the cores.
 */
final class CrowdDelay {
    /** With the rests before it and the tail behind it, an entry that takes this long makes a home's queue late. */
    private static final double FULL_NANOS = 50e6;
    /** Fewer steps a second are not what makes a server slow, so spreading them would only widen the searches. */
    private static final double LEAST_RATE = 2500;
    /** So that a single pause does not count as full. */
    private static final double MAX_SAMPLE = 1.5;

    private static final double WEIGHT = 0.35;

    private long steps;
    private double stepNanos;
    private double busy;

    void completed(int count, long nanos) {
        steps += count;
        stepNanos += (double) count * (double) nanos;
    }

    /** {@code leastNanos} is the part of an entry's time that the distance between servers explains. */
    void endPeriod(long periodNanos, double leastNanos) {
        boolean crowd = (double) steps * 1e9 > LEAST_RATE * (double) periodNanos;
        double sample = crowd ? (stepNanos / (double) steps - leastNanos) / FULL_NANOS : 0;
        busy += (Math.clamp(sample, 0, MAX_SAMPLE) - busy) * WEIGHT;
        steps = 0;
        stepNanos = 0;
    }

    /** From 0 to 1. */
    double busy() {
        return Math.min(1, busy);
    }
}
