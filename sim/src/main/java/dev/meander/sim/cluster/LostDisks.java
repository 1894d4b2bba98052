package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.lease.MembershipLease;
import dev.meander.server.range.store.SavedState;
import dev.meander.wire.DiskState;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Members;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.Server;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls the operator when disks that are truly lost keep a cluster from healing, and on no other account. */
public final class LostDisks {
    private static final long PATIENCE_SECONDS = 20;
    private static final long ELECTION_SECONDS = 5;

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
                checkOtherRanges(cluster);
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
                        .anyMatch(route -> isStuck(cluster, route.range().getMembers(), usable));
    }

    /** A recovery revives every range that has no leader, and so would hide one that is stuck for another reason. */
    private static void checkOtherRanges(SimCluster cluster) {
        Set<Long> confirmed = cluster.running().stream()
                .filter(machine -> machine.host().confirmed())
                .map(machine -> machine.host().self().getId())
                .collect(toSet());
        for (RangeDescriptor range : cluster.ranges(Span.ALL)) {
            if (!isLed(cluster, range) && hasMajority(cluster, range, confirmed)) {
                // It may be amid an election, as just after a split.
                cluster.await(
                        "a leader of range " + range.getId() + ", which has its majority",
                        ELECTION_SECONDS,
                        () -> isLed(cluster, range)
                                || !cluster.ranges(Wire.span(range)).contains(range));
            }
        }
    }

    private static boolean hasMajority(SimCluster cluster, RangeDescriptor range, Set<Long> usable) {
        return !lacksQuorum(cluster, range, usable)
                && Stream.concat(Stream.of(range.getMembers()), loggedMembers(cluster, range::equals))
                        .noneMatch(members -> isStuck(cluster, members, usable));
    }

    /**
     * With half of a larger cluster's holders lost, the control range needs all its voters. Any other needs the loss to be
     * within one zone of three or more, and all its voters if one of those that are left is in that zone.
     */
    private static boolean lacksQuorum(SimCluster cluster, RangeDescriptor range, Set<Long> usable) {
        ClusterMap roster = new ClusterMap(0);
        cluster.running().forEach(machine -> machine.host().map().servers().forEach(roster::learn));
        Set<Long> holders = cluster.everKnown().routes(Span.ALL).stream()
                .flatMap(route -> voters(route.range()).stream())
                .filter(node -> !isReplaced(roster.server(node)))
                .collect(toSet());
        long left = holders.stream().filter(usable::contains).count();
        boolean whole = usable.containsAll(voters(range));
        Set<String> zonesLost = zones(roster, Sets.difference(holders, usable));
        boolean oneZoneLost = zonesLost.size() == 1 && zones(roster, holders).size() > 2;
        boolean spared = Collections.disjoint(zonesLost, zones(roster, Sets.intersection(voters(range), usable)));
        return holders.size() > Math.max(MembershipLease.SMALL_CLUSTER, 2 * left - 1)
                && !(whole && RangeKind.of(range) == RangeKind.CONTROL)
                && !(oneZoneLost && (whole || spared));
    }

    /** Its successor counts in its place, even once it is back, until the control range lists it again. */
    private static boolean isReplaced(@Nullable Server server) {
        return server != null && server.getState() == Server.State.REPLACED;
    }

    private static Set<Long> voters(RangeDescriptor range) {
        return range.getMembers().getVotersList().stream().map(Ids::nodeOf).collect(toSet());
    }

    private static Set<String> zones(ClusterMap roster, Set<Long> nodes) {
        return roster.servers().stream()
                .filter(server -> nodes.contains(server.getId()))
                .map(Server::getZone)
                .collect(toSet());
    }

    private static boolean isLed(SimCluster cluster, RangeDescriptor range) {
        return cluster.running().stream()
                .flatMap(machine -> machine.ranges().stream())
                .anyMatch(local -> local.leading() && local.hint().getRange().getId() == range.getId());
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
        return loggedMembers(cluster, range -> cluster.ranges(Wire.span(range)).contains(range))
                .anyMatch(members -> isStuck(cluster, members, usable));
    }

    private static Stream<Members> loggedMembers(SimCluster cluster, Predicate<RangeDescriptor> ranges) {
        return cluster.running().stream()
                .flatMap(machine ->
                        SavedState.read(machine.drive.image.recovered(), new SplittableRandom(0)).replicas().stream())
                .filter(copy -> ranges.test(copy.getRange()))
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

    private static boolean lacksMajority(Members members, Set<Long> usable) {
        return lacksMajority(members.getVotersList(), usable) || lacksMajority(members.getOldVotersList(), usable);
    }

    private static boolean lacksMajority(List<Long> voters, Set<Long> usable) {
        return !voters.isEmpty()
                && 2 * voters.stream().map(Ids::nodeOf).filter(usable::contains).count() <= voters.size();
    }
}
