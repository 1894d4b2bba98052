package dev.meander.sim.cluster;

import com.google.common.collect.Lists;
import dev.meander.server.recovery.coordinator.Vouching;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the shipped {@code meander vouch}, in a process of its own. It runs the world, so it is not for use in an event. */
public final class Vouches {
    private Vouches() {}

    /** Whether the restarted server comes to wait for nothing but the operator's word, or is confirmed without. */
    public static boolean isAskedFor(SimCluster cluster, Machine machine) {
        cluster.await(
                "a verdict on the disk of " + machine,
                30,
                () -> machine.host().confirmed() || machine.host().diskState().getVouchable());
        return !machine.host().confirmed();
    }

    /** For a server that has stopped at about the same moment as a peer which stays down. */
    public static void giveIfAsked(SimCluster cluster, Machine machine) {
        if (isAskedFor(cluster, machine)) {
            give(cluster, machine);
        }
    }

    public static void give(SimCluster cluster, Machine machine) {
        run(cluster, machine.host().self().getName());
    }

    public static void giveToAll(SimCluster cluster) {
        run(cluster, null);
    }

    private static void run(SimCluster cluster, @Nullable String name) {
        SimLoop loop = new SimLoop(cluster.network.add("voucher" + cluster.world.events(), 0));
        List<String> seeds = List.copyOf(Lists.transform(cluster.machines, any -> any.computer.address()));
        CompletableFuture<Vouching.Outcome> result = Vouching.start(loop, cluster.network.attach(loop), seeds, 0, name);
        cluster.await("the end of `vouch`", 60, result::isDone);
        cluster.network.kill(loop, false);
        if (result.isCompletedExceptionally()) {
            throw new Violation("vouch", result.exceptionNow().getMessage() + cluster.describe());
        }
    }
}
