package dev.meander.placement;

import dev.meander.protocol.RangeKind;
import dev.meander.wire.RangeLoad;

/**
 * The settings that placement follows, and its measures of a range.
 *
 * @param busyMicros work a second below which a server is not worth relieving
 * @param repairMillis silence after which a server's replicas are replaced
 * @param zoneRepairMillis the same, for the servers of a zone most of which is silent
 * @param mergeMillis how long ranges must have been cold before they merge
 */
public record Policy(
        long maxItems,
        long maxBytes,
        double hotWrites,
        double hotReadMicros,
        int minReplicas,
        double busyMicros,
        long repairMillis,
        long zoneRepairMillis,
        long mergeMillis) {
    public static final int COPIES = 3;

    /** Of the control range in a large cluster, where two servers are often down at once. */
    static final int LARGE_CONTROL_COPIES = 5;

    /** A range above this heat is not cold. */
    public static final double WARM = 0.3;

    /** The least share of a core that a crowd takes, unless its range is warm. */
    static final double LEAST_CROWD_LOAD = 0.005;

    /** A core is taken to be full with this many times {@link #busyMicros}. */
    private static final double FULL_PER_BUSY = 10;

    static final int HOME_ITEMS_FACTOR = 4;

    /**
     * What each spare core adds to a limit of searches, in configured limits. By default that fills half of the core. The
     * configured limits are far lower because their core also has to keep up with the writes.
     */
    private static final double LIMITS_PER_SPARE_CORE = 2;

    /** Size as a share of the size at which the range splits. */
    public double fullness(RangeKind kind, double items, double bytes) {
        return Math.max(items / maxItems / (kind == RangeKind.HOME ? HOME_ITEMS_FACTOR : 1), bytes / maxBytes);
    }

    /**
     * For a server of so many cores. They all search one range at once, so a split for searches helps only when the
     * server is short. One range's writes are applied by one thread, so their limit stays.
     */
    public Policy onCores(double cores) {
        double readMicros = hotReadMicros * (1 + LIMITS_PER_SPARE_CORE * Machines.spare(cores));
        return new Policy(
                maxItems,
                maxBytes,
                hotWrites,
                readMicros,
                minReplicas,
                busyMicros,
                repairMillis,
                zoneRepairMillis,
                mergeMillis);
    }

    /** An estimate of the share of a server that one replica with this traffic takes. Only searches use several cores. */
    double load(Traffic traffic, double cores) {
        double reading = traffic.readMicros() / COPIES;
        return (traffic.work() - reading + reading / Math.max(1, Machines.spare(cores))) / (FULL_PER_BUSY * busyMicros);
    }

    /** The work of this mix at which a server of so many cores is busy: with its writes or with its searches. */
    double busyMicros(double cores, Traffic mix) {
        double writing = mix.work() == 0 ? 1 : new Traffic(mix.writes(), 0).work() / mix.work();
        double applyThreads = Math.max(1, cores / 2);
        double searchers = 1 + LIMITS_PER_SPARE_CORE * Machines.spare(cores);
        return busyMicros * Math.min(applyThreads / writing, searchers);
    }

    /** Load as a share of the load at which the range splits. */
    public double heat(RangeLoad load) {
        double reads =
                (load.getReadMicros() - load.getRepeatedMicros()) / Math.max(hotReadMicros, load.getHotReadMicros());
        return heat(load.getWrites(), 0) + reads;
    }

    public double heat(double writes, double readMicros) {
        return writes / hotWrites + readMicros / hotReadMicros;
    }
}
