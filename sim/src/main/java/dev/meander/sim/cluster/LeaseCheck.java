package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;

import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.Ids;
import dev.meander.server.config.Setting;
import dev.meander.server.range.core.Replica;
import dev.meander.sim.world.Violation;
import dev.meander.wire.DiskState;
import dev.meander.wire.Members;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks into all servers at once, so that a wrong lease is caught even if no query comes to use it. A replica that may
 * answer must have applied all that any other knows to be complete, and no part of its span may have begun a log of its
 * own. Where a machine's clock has just stood still, the replica may believe in its lease, but no witnesses may be there
 * to confirm it.
 */
public final class LeaseCheck {
    private static final long EVERY_NANOS = 70 * MILLIS;
    /** A new range's log begins after this index. */
    private static final long BIRTH_INDEX = 1;

    private final SimCluster cluster;
    private final Map<Machine, Long> missedNanos = new HashMap<>();
    private final Map<Machine, Long> believedUntil = new HashMap<>();
    private boolean stopped;

    public LeaseCheck(SimCluster cluster) {
        this.cluster = cluster;
    }

    public void start() {
        if (!stopped) {
            check();
            cluster.world.after(EVERY_NANOS, this::start);
        }
    }

    public void stop() {
        stopped = true;
    }

    private void check() {
        List<Replica> all = cluster.running().stream()
                .flatMap(machine -> machine.node().groundReplicas().stream())
                .toList();
        for (Machine machine : cluster.running()) {
            boolean slept = hasJustSlept(machine);
            long now = machine.loop().nanos();
            for (Replica reader : machine.node().groundReplicas()) {
                if (reader.mayAnswer(now)
                        && (!slept || hasWitnesses(machine, reader))
                        && all.stream().anyMatch(other -> isAhead(other, reader))) {
                    throw new Violation(
                            "lease",
                            machine + " may answer for range " + reader.id() + " at entry " + reader.applied()
                                    + ", which is out of date" + cluster.describe());
                }
            }
        }
    }

    /** Whether a client could have the lease confirmed now. */
    private boolean hasWitnesses(Machine holder, Replica reader) {
        CausalClock clock = holder.host().calls().causalClock();
        long endNanos = clock.leastAt(reader.leaseEndNanos() - reader.leaseNanos()) + reader.leaseNanos();
        Set<Long> agreeing = cluster.running().stream()
                .map(Machine::host)
                .filter(host -> host.diskState().getVerdict() == DiskState.Verdict.CONFIRMED
                        && host.calls().causalClock().now() < endNanos)
                .map(host -> host.self().getId())
                .collect(Collectors.toSet());
        Members members = reader.descriptor().getMembers();
        return clock.now() < endNanos
                && Stream.of(members.getVotersList(), members.getOldVotersList())
                        .allMatch(voters -> 2
                                        * voters.stream()
                                                .map(Ids::nodeOf)
                                                .filter(agreeing::contains)
                                                .count()
                                >= voters.size());
    }

    private boolean hasJustSlept(Machine machine) {
        long missed = machine.computer.missedNanos();
        if (missed != missedNanos.getOrDefault(machine, 0L)) {
            missedNanos.put(machine, missed);
            believedUntil.put(
                    machine, cluster.world.now() + (long) (cluster.settings.nanos(Setting.LEASE_MS) * Clocks.DRIFT));
        }
        return cluster.world.now() < believedUntil.getOrDefault(machine, 0L);
    }

    private static boolean isAhead(Replica other, Replica reader) {
        if (other.id() == reader.id()) {
            return other.complete() > reader.applied();
        }
        // A range that has absorbed the reader's starts before it, and numbers its entries in its own way.
        return other.complete() > BIRTH_INDEX
                && reader.span().contains(other.span().start())
                && other.descriptor().getGeneration() > reader.descriptor().getGeneration();
    }
}
