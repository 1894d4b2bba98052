package dev.meander.sim.cluster;

import com.google.common.base.Throwables;
import dev.meander.protocol.Network;
import dev.meander.server.recovery.coordinator.RecoveryException;
import dev.meander.server.recovery.coordinator.SnapshotBarrier;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Runs the shipped {@code meander snapshot}, each time in a process of its own. Its methods run the world. */
public final class BarrierCommands {
    private static final long PATIENCE_SECONDS = 120;

    public final Computer computer;
    private final SimCluster cluster;

    public BarrierCommands(SimCluster cluster) {
        this.cluster = cluster;
        this.computer = cluster.network.add("script" + cluster.world.events(), 0);
    }

    /** Gives the barrier's id, or throws {@link RecoveryException}. */
    public long begin(long pauseSeconds) {
        return run(
                (loop, network) -> SnapshotBarrier.begin(loop, network, seeds(), 0, Duration.ofSeconds(pauseSeconds)));
    }

    /** Likewise. */
    public long end(long id) {
        return run((loop, network) -> SnapshotBarrier.end(loop, network, seeds(), 0, id));
    }

    private List<String> seeds() {
        return cluster.machines.stream()
                .map(machine -> machine.computer.address())
                .toList();
    }

    private long run(BiFunction<SimLoop, Network, CompletableFuture<Long>> command) {
        SimLoop loop = new SimLoop(computer);
        CompletableFuture<Long> result = command.apply(loop, cluster.network.attach(loop));
        cluster.await("meander snapshot to end", PATIENCE_SECONDS, result::isDone);
        cluster.network.kill(loop, false);
        cluster.world.trace(
                () -> "snapshot: " + (result.isCompletedExceptionally() ? result.exceptionNow() : result.join()));
        if (result.isCompletedExceptionally()) {
            Throwables.throwIfUnchecked(result.exceptionNow());
        }
        return result.join();
    }
}
