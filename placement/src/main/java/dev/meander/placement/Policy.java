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
        return with(hotWrites, hotReadMicros + spareReadMicros(cores), busyMicros);
    }

    /** The searches of one range, over all its replicas, that servers of so many cores carry on their spare ones. */
    double spareReadMicros(double cores) {
        return hotReadMicros * LIMITS_PER_SPARE_CORE * Machines.spare(cores);
    }

    /** The work of this mix at which a server of so many cores is busy: with its writes or with its searches. */
    double busyMicros(double cores, Traffic mix) {
        double writing = mix.work() == 0 ? 1 : new Traffic(mix.writes(), 0).work() / mix.work();
        double applyThreads = Math.max(1, cores / 2);
        double searchers = 1 + LIMITS_PER_SPARE_CORE * Machines.spare(cores);
        return busyMicros * Math.min(applyThreads / writing, searchers);
    }

    /** For servers that can do this share of a fast one's work. */
    public Policy atSpeed(double speed) {
        return with(speed * hotWrites, speed * hotReadMicros, speed * busyMicros);
    }

    /** The same for the planner, which leaves it to each server to say how hot its ranges are for it. */
    public Policy withSlowest(double speed) {
        return with(hotWrites, hotReadMicros, speed * busyMicros);
    }

    private Policy with(double writes, double readMicros, double busy) {
        return new Policy(
                maxItems, maxBytes, writes, readMicros, minReplicas, busy, repairMillis, zoneRepairMillis, mergeMillis);
    }

    /** Load as a share of the load at which the range splits. Its leader may know better. */
    public double heat(RangeLoad load) {
        double reads =
                (load.getReadMicros() - load.getRepeatedMicros()) / Math.max(hotReadMicros, load.getHotReadMicros());
        return Math.max(load.getHeat(), heat(load.getWrites(), 0) + reads);
    }

    public double heat(double writes, double readMicros) {
        return writes / hotWrites + readMicros / hotReadMicros;
    }
}
