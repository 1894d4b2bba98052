package dev.meander.sim;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.wire.Members;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Writes ground ranges straight onto the disks of a cluster that holds no items. The planner gets there too, but each
 * step of each range then reaches every server's map, which takes one thread half an hour at a thousand servers.
 */
final class PresetGround {
    private record Site(Machine machine, long node) {}

    private PresetGround() {}

    /** Cuts the power, and replaces the ground with ranges that start at these keys, in order. */
    static void stopAndWrite(SimCluster cluster, List<Key> starts) {
        List<RangeDescriptor> old = cluster.ranges(Span.GROUND);
        long generation = old.stream().mapToLong(RangeDescriptor::getGeneration).sum() + 100;
        List<List<Site>> zones = new ArrayList<>(cluster.machines.stream()
                .map(machine -> new Site(machine, machine.host().self().getId()))
                .collect(groupingBy(site -> site.machine.zone(), TreeMap::new, toList()))
                .values());
        for (Machine machine : cluster.machines) {
            machine.stop(true);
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
            Key end = i + 1 < starts.size() ? starts.get(i + 1) : Key.FIRST_HOME;
            RangeDescriptor range = old.getFirst().toBuilder()
                    .setId(Ids.newRange(cluster.world.random()))
                    .setSpan(Wire.of(new Span(i == 0 ? Key.FIRST : starts.get(i), end)))
                    .setGeneration(generation)
                    .setMembers(Members.newBuilder().addAllVoters(voters))
                    .clearReaders()
                    .addAllReaders(voters)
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
