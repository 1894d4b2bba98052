package dev.meander.placement;

import dev.meander.wire.RangeLoad;

/** Writes, and microseconds of search over all replicas, a second. */
public record Traffic(double writes, double readMicros) {
    public static final Traffic NONE = new Traffic(0, 0);

    private static final double WRITE_MICROS_PER_REPLICA = 7;
    private static final double WRITE_MICROS_TO_LEAD = 9;

    public static Traffic of(RangeLoad load) {
        return new Traffic(load.getWrites(), load.getReadMicros());
    }

    /** Without the part that spreading the range would multiply. */
    public static Traffic divisible(RangeLoad load) {
        return new Traffic(load.getWrites(), load.getReadMicros() - load.getRepeatedMicros());
    }

    /** Microseconds a second that each replica spends, given that clients spread their searches. */
    public double replicaWork() {
        return writes * WRITE_MICROS_PER_REPLICA + readMicros / Policy.COPIES;
    }

    /** What the leader spends on top of that. */
    public double leaderWork() {
        return writes * WRITE_MICROS_TO_LEAD;
    }

    /** On all replicas together. */
    public double totalWork() {
        return Policy.COPIES * work();
    }

    /** On each replica, with the leader's extra spread over them. */
    double work() {
        return replicaWork() + leaderWork() / Policy.COPIES;
    }

    public Traffic plus(Traffic other) {
        return new Traffic(writes + other.writes, readMicros + other.readMicros);
    }

    public Traffic times(double factor) {
        return new Traffic(writes * factor, readMicros * factor);
    }

    public Traffic towards(Traffic other, double share) {
        return times(1 - share).plus(other.times(share));
    }

    public Traffic min(Traffic other) {
        return new Traffic(Math.min(writes, other.writes), Math.min(readMicros, other.readMicros));
    }

    /** The same mix, scaled to make this much work. */
    Traffic worth(double work) {
        return work <= 0 ? NONE : times(work / work());
    }
}
