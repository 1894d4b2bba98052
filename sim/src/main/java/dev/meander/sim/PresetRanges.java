package dev.meander.sim;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.sim.check.Name;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.wire.Members;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes ranges straight onto the disks of a cluster that holds no items. The planner gets there too, but each
 * step of each range then reaches every server's map, which takes one thread half an hour at a thousand servers.
 */
final class PresetRanges {
    private static final int ITEMS_PER_RANGE = 4;
    private static final int RANGES_PER_HOME = 5;

    /** With these, a few items make a range about as full as a usual one, and no range merges while it is empty. */
    static final Map<String, String> SETTINGS =
            Map.of(Setting.MERGE_MS.key, Long.toString(Setting.MERGE_MS.max), Setting.RANGE_MAX_ITEMS.key, "8");

    private record Site(Machine machine, long node) {}

    private PresetRanges() {}

    /** Cuts the power, writes so many ground ranges with their homes, and starts all again. Returns the items to fill them. */
    static List<Edit> restartWith(SimCluster cluster, int ranges, List<Town> towns) {
        return restartWith(
                cluster,
                ranges,
                towns,
                (items, _) -> starts(
                        items.stream().map(item -> item.name().stored().homeKey()), RANGES_PER_HOME * ITEMS_PER_RANGE));
    }

    /** Likewise, with one equal home for each server that holds items, which the planner leaves as it is. */
    static List<Edit> restartWithEqualHomes(SimCluster cluster, int ranges, List<Town> towns) {
        long first = Key.FIRST_HOME.cell();
        return restartWith(
                cluster,
                ranges,
                towns,
                (_, servers) -> IntStream.range(0, servers)
                        .mapToObj(i -> new Key(first + (Key.CONTROL.cell() - first) / servers * i, 0))
                        .toList());
    }

    private static List<Edit> restartWith(
            SimCluster cluster, int ranges, List<Town> towns, BiFunction<List<Edit>, Integer, List<Key>> homeStarts) {
        List<Edit> items = IntStream.range(0, ranges * ITEMS_PER_RANGE)
                .mapToObj(i -> Edit.put(
                        new Name("shops", "s" + i), cluster.world.pick(towns).place()))
                .toList();
        List<Machine> control = cluster.holders(cluster.rangeOf(Key.CONTROL));
        List<List<Site>> zones = new ArrayList<>(cluster.machines.stream()
                // A large cluster keeps these for the control range alone.
                .filter(machine -> control.size() == SimCluster.REPLICAS || !control.contains(machine))
                .map(machine -> new Site(machine, machine.host().self().getId()))
                .collect(groupingBy(site -> site.machine.zone(), TreeMap::new, toList()))
                .values());
        List<RangeDescriptor> ground = cluster.ranges(Span.GROUND);
        List<RangeDescriptor> homes = cluster.ranges(Span.HOMES);
        cluster.machines.forEach(machine -> machine.stop(true));
        replace(
                cluster,
                ground,
                zones,
                starts(
                        items.stream()
                                .map(item -> item.name()
                                        .stored()
                                        .groundKey(Objects.requireNonNull(item.place())
                                                .cell())),
                        ITEMS_PER_RANGE));
        replace(
                cluster,
                homes,
                zones,
                homeStarts.apply(items, zones.stream().mapToInt(List::size).sum()));
        cluster.world.forgetTheDead();
        cluster.machines.forEach(Machine::start);
        return items;
    }

    private static List<Key> starts(Stream<Key> keys, int perRange) {
        return Lists.partition(keys.sorted().toList(), perRange).stream()
                .map(List::getFirst)
                .toList();
    }

    private static void replace(
            SimCluster cluster, List<RangeDescriptor> old, List<List<Site>> zones, List<Key> starts) {
        long generation = old.stream().mapToLong(RangeDescriptor::getGeneration).sum() + 100;
        for (Machine machine : cluster.machines) {
            old.forEach(range -> machine.drive.image.deleteRecord(range.getId()));
        }
        for (int i = 0; i < starts.size(); i++) {
            List<Site> holders = new ArrayList<>();
            for (List<Site> zone : zones) {
                // Each server gets a stretch of the curve, whose borders differ from zone to zone.
                double position = (double) i * zone.size() / starts.size() + (double) holders.size() / zones.size();
                holders.add(zone.get((int) position % zone.size()));
            }
            List<Long> voters = holders.stream()
                    .map(site -> Ids.replica(site.node, generation))
                    .toList();
            Key end = i + 1 < starts.size()
                    ? starts.get(i + 1)
                    : Wire.span(old.getLast()).end();
            RangeDescriptor range = old.getFirst().toBuilder()
                    .setId(Ids.newRange(cluster.world.random()))
                    .setSpan(Wire.of(new Span(i == 0 ? Wire.span(old.getFirst()).start() : starts.get(i), end)))
                    .setGeneration(generation)
                    .setMembers(Members.newBuilder().addAllVoters(voters))
                    .clearReaders()
                    .addAllReaders(old.getFirst().getReadersCount() == 0 ? List.of() : voters)
                    .build();
            holders.forEach(site -> site.machine.drive.image.putRecord(range.getId(), record(range, site.node)));
        }
    }

    private static byte[] record(RangeDescriptor range, long node) {
        return ReplicaRecord.newBuilder()
                .setRange(range)
                .setReplica(Wire.replicaOn(range, node))
                .setRaft(RaftState.newBuilder().setTerm(1).setBaseIndex(1).setBaseTerm(1))
                .build()
                .toByteArray();
    }
}
