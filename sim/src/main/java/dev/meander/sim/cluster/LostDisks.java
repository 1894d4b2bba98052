package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;
import static java.util.stream.Collectors.toSet;

import dev.meander.wire.Server;
import java.util.Set;

/** An operator who gives up the lost disks that restarted servers wait for. Only while no fault is in force. */
public final class LostDisks {
    private LostDisks() {}

    public static void giveUpIfAwaited(SimCluster cluster) {
        if (cluster.world.runUntil(
                () -> cluster.running().stream()
                        .allMatch(machine -> machine.host().confirmed()),
                30 * SECONDS)) {
            return;
        }
        Set<Long> running = cluster.running().stream()
                .map(machine -> machine.host().self().getId())
                .collect(toSet());
        for (Machine machine : cluster.running()) {
            for (long node : machine.host().diskState().getAwaitedList()) {
                Server lost = machine.host().map().server(node);
                if (lost != null && !running.contains(node)) {
                    cluster.world.count("disk.awaited-in-vain");
                    machine.host()
                            .map()
                            .learn(lost.toBuilder()
                                    .setState(Server.State.GONE)
                                    .setRevision(1L << 62)
                                    .build());
                }
            }
        }
    }
}
