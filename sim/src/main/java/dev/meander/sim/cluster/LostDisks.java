package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Streams;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.range.SavedState;
import dev.meander.wire.DiskState;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Members;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Calls the operator when disks that are truly lost keep a cluster from healing, and on no other account. */
public final class LostDisks {
    private static final long PATIENCE_SECONDS = 20;

    private LostDisks() {}

    /** Only while no fault is in force. */
    public static void recoverIfNeeded(SimCluster cluster) {
        int needed = 0;
        for (int second = 0;
                second < 6 * PATIENCE_SECONDS && (!cluster.fullyReplicated() || anyLoggedStuck(cluster));
                second++) {
            cluster.world.runFor(SECONDS);
            needed = isNeeded(cluster) ? needed + 1 : 0;
            if (needed == PATIENCE_SECONDS) {
                cluster.world.count("recovery.runs");
                new Operator(cluster).recover();
                return;
            }
        }
    }

    private static boolean isNeeded(SimCluster cluster) {
        Set<Long> usable = usable(cluster);
        return cluster.running().stream()
                        .anyMatch(machine ->
                                !usable.containsAll(machine.host().diskState().getAwaitedList()))
                || anyLoggedStuck(cluster)
                || cluster.everKnown().routes(Span.ALL).stream()
                        .anyMatch(route -> isStuck(cluster, route.range().getMembers(), usable)
                                || lacksMajority(votersAfterMove(route.range()), usable));
    }

    private static Set<Long> usable(SimCluster cluster) {
        return cluster.running().stream()
                .filter(machine -> machine.host().diskState().getVerdict() != DiskState.Verdict.OUTDATED)
                .map(machine -> machine.host().self().getId())
                .collect(toSet());
    }

    /** Members count from the moment that they are logged, which no descriptor shows while the range has no leader. */
    private static boolean anyLoggedStuck(SimCluster cluster) {
        Set<Long> usable = usable(cluster);
        return cluster.running().stream()
                .flatMap(machine -> loggedMembers(cluster, machine))
                .anyMatch(members -> isStuck(cluster, members, usable));
    }

    private static Stream<Members> loggedMembers(SimCluster cluster, Machine machine) {
        return SavedState.read(machine.drive.image.recovered(), new SplittableRandom(0)).replicas().stream()
                .filter(copy -> cluster.ranges(Wire.span(copy.getRange())).contains(copy.getRange()))
                .flatMap(copy ->
                        Streams.findLast(
                                copy.getRaft().getEntriesList().stream().filter(LogEntry::hasMembers))
                                .stream())
                .map(LogEntry::getMembers);
    }

    private static boolean isStuck(SimCluster cluster, Members members, Set<Long> usable) {
        return lacksMajority(members, usable) || isInDoubtForGood(cluster, members, usable);
    }

    /** A replica that is damaged, or may have lost the end of its log, can need both of the others. */
    private static boolean isInDoubtForGood(SimCluster cluster, Members members, Set<Long> usable) {
        List<Machine> holders =
                cluster.holders(RangeDescriptor.newBuilder().setMembers(members).build());
        return !Wire.replicas(members).stream().map(Ids::nodeOf).allMatch(usable::contains)
                && holders.stream().anyMatch(machine -> machine.torn || machine.isDamaged());
    }

    /** They count from the moment that the swap is logged, which no descriptor shows if it cannot commit. */
    private static List<Long> votersAfterMove(RangeDescriptor range) {
        return range.getJoining() == 0
                ? List.of()
                : Stream.concat(range.getMembers().getVotersList().stream(), Stream.of(range.getJoining()))
                        .filter(voter -> voter != range.getLeaving())
                        .distinct()
                        .toList();
    }

    private static boolean lacksMajority(Members members, Set<Long> usable) {
        return lacksMajority(members.getVotersList(), usable) || lacksMajority(members.getOldVotersList(), usable);
    }

    private static boolean lacksMajority(List<Long> voters, Set<Long> usable) {
        return !voters.isEmpty()
                && 2 * voters.stream().map(Ids::nodeOf).filter(usable::contains).count() <= voters.size();
    }
}
