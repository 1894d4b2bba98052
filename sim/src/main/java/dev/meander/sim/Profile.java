package dev.meander.sim;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.server.config.Setting;
import dev.meander.sim.cluster.Fault;
import dev.meander.sim.cluster.Meddler;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The shape of one run. Each seed leaves most faults out and bends other settings, since a fault that is always on
 * hides the bugs that need its absence.
 *
 * @param formFirst whether faults wait until the cluster has formed
 */
record Profile(
        int servers,
        int zones,
        int clients,
        Map<String, String> settings,
        long latencyNanos,
        long syncNanos,
        int linkBufferBytes,
        List<Meddler.Kind> orders,
        long orderGapNanos,
        List<Fault> faults,
        long faultGapNanos,
        long longestFaultNanos,
        long restNanos,
        boolean formFirst,
        long durationNanos) {

    static Profile draw(World world) {
        double faultShare = world.pick(List.of(0.0, 0.1, 0.1, 0.2, 0.2, 0.2, 0.3, 0.3, 0.5, 0.8));
        Fault[] drawn = EnumSet.complementOf(EnumSet.of(Fault.FRAYED_LINKS)).toArray(Fault[]::new);
        List<Fault> faults = new ArrayList<>(some(world, drawn, faultShare));
        if (faults.contains(Fault.AMBUSH) || world.chance(faultShare)) {
            faults.addAll(Collections.nCopies(3, Fault.AMBUSH));
        }
        // Many short faults amid quick changes reach other states than a few long ones, which mostly stop all work.
        boolean frenzy = world.chance(0.3);
        return new Profile(
                world.pick(List.of(3, 4, 4, 5, 6, 6, 7)),
                world.pick(List.of(0, 3, 3)),
                (int) world.between(1, 4),
                settings(world, faults.isEmpty()),
                world.between(50 * MICROS, 10 * MILLIS),
                world.between(100 * MICROS, 20 * MILLIS),
                world.chance(0.8) ? 4 << 20 : (int) world.between(64 << 10, 1 << 20),
                some(world, Meddler.Kind.values(), 0.7),
                frenzy ? world.between(5 * MILLIS, 60 * MILLIS) : world.between(30 * MILLIS, 2 * SECONDS),
                faults,
                frenzy ? world.between(40 * MILLIS, 400 * MILLIS) : world.between(100 * MILLIS, 3 * SECONDS),
                frenzy ? world.between(50 * MILLIS, 2 * SECONDS) : world.between(500 * MILLIS, 15 * SECONDS),
                frenzy ? world.between(15 * MILLIS, 100 * MILLIS) : world.between(60 * MILLIS, 500 * MILLIS),
                world.chance(0.85),
                frenzy ? world.between(4 * SECONDS, 12 * SECONDS) : world.between(8 * SECONDS, 30 * SECONDS));
    }

    private static <T> List<T> some(World world, T[] all, double share) {
        return Arrays.stream(all).filter(one -> world.chance(share)).toList();
    }

    private static Map<String, String> settings(World world, boolean calm) {
        record Bend(Setting setting, double chance, long low, long high) {}
        Map<String, String> settings = new TreeMap<>();
        for (Bend bend : List.of(
                new Bend(Setting.RANGE_MAX_ITEMS, 0.8, 6, 100),
                new Bend(Setting.RANGE_HOT_WRITES, 0.3, 2, 50),
                new Bend(Setting.FOLLOWER_READS, 0.2, 0, 0),
                new Bend(Setting.ELECTION_TICKS, 0.6, 3, 10),
                new Bend(Setting.LOG_KEEP_BYTES, 0.6, 1, 20_000),
                new Bend(Setting.LEASE_MS, 0.5, 400, 3000),
                new Bend(Setting.RETENTION_MS, 0.8, 1000, 8000),
                new Bend(Setting.PACE_MICROS, 0.3, 1, 20_000),
                new Bend(Setting.CHECKPOINT_MS, 0.5, 30, 2000),
                new Bend(Setting.MEMORY_MB, 0.08, 1, 1),
                new Bend(Setting.SNAPSHOT_CHUNK_BYTES, 0.6, 64, 8192),
                new Bend(Setting.WRITES_MAX_PENDING, calm ? 0 : 0.1, 2, 100),
                new Bend(Setting.REPAIR_MS, 0.7, 1000, 15_000),
                new Bend(Setting.ZONE_REPAIR_MS, 1, 5000, 60_000),
                new Bend(Setting.MERGE_MS, 0.6, 100, 10_000),
                new Bend(Setting.HISTORY_RETENTION_MS, 0.1, 1000, 20_000),
                new Bend(Setting.CONFIRM_MS, 0.5, 100, 3000))) {
            if (world.chance(bend.chance)) {
                long value = bend.low == bend.high ? bend.low : world.between(bend.low, bend.high);
                settings.put(bend.setting.key, Long.toString(value));
            }
        }
        // In half of the runs, with no draw that would change the others.
        if (settings.hashCode() % 2 == 0) {
            settings.put(Setting.APPLY_SHARE_BYTES.key, "1");
        }
        return settings;
    }
}
