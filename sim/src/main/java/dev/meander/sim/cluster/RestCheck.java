package dev.meander.sim.cluster;

import static java.util.stream.Collectors.toSet;

import dev.meander.geo.Span;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.cluster.Host.LocalRange;
import dev.meander.server.reconfig.Barriers;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** In a cluster that is left alone, every split, merge, move and repair must come to an end. */
public final class RestCheck {
    /** From so many servers on, the control range has five replicas. */
    private static final int LARGE_CLUSTER = 128;

    private final SimCluster cluster;

    public RestCheck(SimCluster cluster) {
        this.cluster = cluster;
    }

    /** Runs the world until no range has changed for a second. */
    public void awaitRest(long seconds) {
        World world = cluster.world;
        long deadline = world.now() + seconds * World.SECONDS;
        while (true) {
            Optional<String> unrest = unrest();
            List<RangeDescriptor> before = cluster.ranges(Span.ALL);
            world.runFor(World.SECONDS);
            if (unrest.isEmpty() && unrest().isEmpty() && before.equals(cluster.ranges(Span.ALL))) {
                return;
            }
            if (world.now() > deadline) {
                throw new Violation(
                        "liveness",
                        unrest.orElse("ranges keep changing") + " after " + seconds + " s of calm"
                                + cluster.describe());
            }
        }
    }

    /** What keeps the cluster from being at rest, if anything. */
    Optional<String> unrest() {
        if (!cluster.fullyReplicated()) {
            return Optional.of("not fully replicated");
        }
        List<RangeDescriptor> ranges = cluster.ranges(Span.ALL);
        if (ranges.stream().anyMatch(Barriers::isInForce)) {
            return Optional.of("a barrier is in force");
        }
        for (RangeDescriptor range : ranges) {
            if (!isSteady(range, copies(range))) {
                return Optional.of("a move or a merge is unfinished in range " + range.getId());
            }
        }
        Set<RangeDescriptor> current = Set.copyOf(ranges);
        List<LocalRange> replicas = cluster.machines.stream()
                .flatMap(machine -> machine.ranges().stream())
                .toList();
        if (replicas.size() != ranges.stream().mapToInt(this::copies).sum()
                || !replicas.stream()
                        .allMatch(local -> current.contains(local.hint().getRange()))) {
            return Optional.of("a replica is stale, stray or missing");
        }
        Set<RangeDescriptor> led = replicas.stream()
                .filter(LocalRange::leading)
                .map(local -> local.hint().getRange())
                .collect(toSet());
        return led.equals(current) ? Optional.empty() : Optional.of("a range has no leader");
    }

    private int copies(RangeDescriptor range) {
        boolean large = cluster.machines.size() >= LARGE_CLUSTER;
        return large && RangeKind.of(range) == RangeKind.CONTROL ? 5 : SimCluster.REPLICAS;
    }

    static boolean isSteady(RangeDescriptor range) {
        return isSteady(range, SimCluster.REPLICAS);
    }

    private static boolean isSteady(RangeDescriptor range, int copies) {
        return Wire.replicas(range.getMembers()).size() == copies
                && range.getMembers().getOldVotersCount() == 0
                && range.getJoining() == 0
                && range.getLeaving() == 0
                && !range.hasMerge()
                && range.getFrozenInto() == 0;
    }
}
