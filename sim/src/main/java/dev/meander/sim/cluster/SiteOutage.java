package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;

import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * All servers lose power, at once or one after another, and some stay dead. Every range keeps a majority, and must have a
 * leader within 30 s of the others' start. It may take one {@code vouch --all}, but not if the power went at once, and the
 * dead are few: one server of four or more, or up to three that are no quorum with any zone.
 */
final class SiteOutage {
    private static final String LED = "every range to be led";

    private final SimCluster cluster;
    private final World world;

    SiteOutage(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
    }

    void run() {
        cluster.await(
                "a moment without moves",
                120,
                () -> cluster.fullyReplicated()
                        && cluster.ranges(Span.ALL).stream().allMatch(RestCheck::isSteady));
        List<Machine> all = new ArrayList<>(cluster.running());
        Collections.shuffle(all, world.random());
        Map<Machine, Long> ids = new HashMap<>();
        all.forEach(machine -> ids.put(machine, machine.host().self().getId()));
        long gapNanos = world.chance(0.5) ? 0 : world.between(1, 2 * SECONDS);
        ClusterMap last = new ClusterMap(1);
        for (Machine machine : all) {
            machine.ranges().forEach(local -> last.learn(local.hint()));
            machine.stop(true);
            if (gapNanos > 0) {
                world.runFor(world.between(0, gapNanos));
            }
        }
        List<RangeDescriptor> ranges =
                last.routes(Span.ALL).stream().map(ClusterMap.Route::range).toList();
        Set<Long> holders = holdersOf(ranges);
        Map<Long, String> zones = all.stream()
                .filter(machine -> holders.contains(ids.get(machine)))
                .collect(Collectors.toMap(ids::get, Machine::zone));
        ClusterQuorum quorum = new ClusterQuorum(zones);
        List<Long> dead = new ArrayList<>();
        for (Machine machine : all) {
            dead.add(ids.get(machine));
            if (!ranges.stream().allMatch(range -> keepsItsMajority(range, dead))
                    || !quorum.isMetBy(node -> !dead.contains(node))
                    || world.chance(0.2)) {
                dead.removeLast();
                machine.start();
            }
        }
        boolean countAnEmptiedServer = !quorum.with(savedHolders(ids)).isMetBy(node -> !dead.contains(node));
        world.trace(() -> "these stay dead: " + dead);
        boolean unaided = gapNanos == 0 && areFew(dead, quorum, zones);
        try {
            awaitService(unaided);
        } catch (Violation failure) {
            if (!countAnEmptiedServer || !failure.toString().contains(LED)) {
                throw failure;
            }
            // A known issue, which OutageScenarioTest shows. The return of the dead must end it.
            world.count("known-issue.emptied-server-counts");
        }
        all.stream().filter(machine -> dead.contains(ids.get(machine))).forEach(Machine::start);
    }

    private static boolean areFew(List<Long> dead, ClusterQuorum quorum, Map<Long, String> zones) {
        if (dead.size() <= 1) {
            return dead.isEmpty() || zones.size() > 3;
        }
        boolean zoned = Set.copyOf(zones.values()).size() > 1;
        return dead.size() <= 3
                && zones.entrySet().stream()
                        .noneMatch(one -> quorum.isMetBy(node -> node == one.getKey()
                                || dead.contains(node)
                                || (zoned && one.getValue().equals(zones.get(node)))));
    }

    /** With their zones. Survivors start from checkpoints, in which a server may hold a replica that it has just given up. */
    private Map<Long, String> savedHolders(Map<Machine, Long> ids) {
        Set<Long> holders = holdersOf(cluster.running().stream()
                .flatMap(machine -> machine.ranges().stream())
                .map(local -> local.hint().getRange())
                .toList());
        return ids.keySet().stream()
                .filter(machine -> holders.contains(ids.get(machine)))
                .collect(Collectors.toMap(ids::get, Machine::zone));
    }

    private static Set<Long> holdersOf(List<RangeDescriptor> ranges) {
        return ranges.stream()
                .flatMap(range -> Wire.replicas(range.getMembers()).stream())
                .map(Ids::nodeOf)
                .collect(Collectors.toSet());
    }

    /** A range that is changing its members has none to spare. */
    private static boolean keepsItsMajority(RangeDescriptor range, List<Long> dead) {
        long lost = Wire.replicas(range.getMembers()).stream()
                .filter(replica -> dead.contains(Ids.nodeOf(replica)))
                .count();
        return lost <= (RestCheck.isSteady(range) ? 1 : 0);
    }

    private void awaitService(boolean unaided) {
        long deadline = world.now() + 30 * SECONDS;
        world.runFor(12 * SECONDS);
        if (unaided) {
            world.count("check.outage-heals");
        } else if (cluster.running().stream()
                .anyMatch(machine -> !machine.host().confirmed())) {
            world.count("check.outage-vouched");
            Vouches.giveToAll(cluster);
        }
        cluster.await(LED, (deadline - world.now()) / SECONDS, () -> {
            Set<Long> led = cluster.running().stream()
                    .flatMap(machine -> machine.ranges().stream())
                    .filter(local -> local.leading())
                    .map(local -> local.hint().getRange().getId())
                    .collect(Collectors.toSet());
            return cluster.ranges(Span.ALL).stream().allMatch(range -> led.contains(range.getId()));
        });
    }
}
