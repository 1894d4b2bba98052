package dev.meander.sim.cluster;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.meander.geo.Span;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.server.recovery.coordinator.Looks;
import dev.meander.server.recovery.coordinator.Recovery;
import dev.meander.server.recovery.coordinator.RecoveryException;
import dev.meander.server.recovery.coordinator.RestoredDisks;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.Failure;
import dev.meander.wire.Look;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the shipped recovery, in a process of its own. Its methods run the world, so they are not for use in an event. */
public final class Operator {
    private static final long PATIENCE_SECONDS = 600;

    public final Computer computer;
    /** For its later runs; 0 for a random amount. */
    public long passBytes;

    /** For its later runs; empty for the addresses of all servers. */
    public List<String> seeds = List.of();

    /** While it has no look of its own, it is held to one that showed every disk as silent and no copy. That takes no simulated time. */
    public boolean hasSeenTheWorst = true;

    /** For its later runs: whether they get {@code --salvage}. */
    public boolean salvages = true;

    private final SimCluster cluster;
    private final World world;
    private final Files files = new Files();

    private final class Files implements Looks.Store {
        private final Map<Long, Look> byCluster = new HashMap<>();

        @Override
        public Look read(long id) {
            Look kept = byCluster.getOrDefault(id, Look.getDefaultInstance());
            if (kept.getCluster() != 0 || !hasSeenTheWorst) {
                return kept;
            }
            Look.Builder worst = Look.newBuilder().setCluster(id).addDamaged(Wire.of(Span.ALL));
            cluster.machines.forEach(machine -> worst.addAllSilent(machine.disks));
            return worst.build();
        }

        @Override
        public void write(long id, Look look) {
            byCluster.put(id, look);
        }
    }

    /** One run, which may still be going. */
    public final class Run {
        private final SimLoop loop = new SimLoop(computer);
        private final CompletableFuture<Findings> result;
        private final List<String> lines = new ArrayList<>();

        private Run(boolean acceptLoss, @Nullable String plan) {
            cluster.machines.forEach(machine -> machine.mayRebuild |= acceptLoss);
            List<String> all = Lists.transform(cluster.machines, machine -> machine.computer.address());
            Recovery recovery = new Recovery(
                    loop,
                    cluster.network.attach(loop),
                    seeds.isEmpty() ? List.copyOf(all) : seeds,
                    0,
                    passBytes != 0 ? passBytes : 400 * world.between(20, 100_000),
                    files,
                    this::said);
            result = recovery.start(acceptLoss, plan, salvages, _ -> {});
        }

        private void said(String line) {
            world.trace(() -> "recovery: " + line);
            lines.add(line);
        }

        /** Whether it has printed a line of progress that begins so. */
        public boolean hasSaid(String beginning) {
            return lines.stream().anyMatch(line -> line.startsWith(beginning));
        }

        /** As Ctrl-Z would, until the result is run. */
        public Runnable suspend() {
            loop.pause();
            return loop::resume;
        }

        public boolean hasEnded() {
            return result.isDone();
        }

        /** As Ctrl-C would. */
        public void interrupt() {
            cluster.network.kill(loop, false);
        }

        /** Throws {@link RecoveryException} if it could not go on. */
        public Findings await() {
            cluster.await("the recovery to end", PATIENCE_SECONDS, this::hasEnded);
            interrupt();
            if (result.isCompletedExceptionally()) {
                Throwables.throwIfUnchecked(result.exceptionNow());
            }
            world.trace(() -> "recovery: " + result.join());
            RestoredDisks restored = result.join().restored();
            if (restored.needSalvage() && cluster.machines.stream().noneMatch(machine -> machine.everRestored)) {
                throw new Violation("salvage without a restore", restored.misfit() + cluster.describe());
            }
            return result.join();
        }
    }

    public Operator(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.computer = cluster.network.add("operator" + world.events(), 0);
    }

    /** Says what a recovery would do. */
    public Findings look() {
        return begin(false).await();
    }

    /** Returns when the cluster serves. At least two servers must answer, if only with empty disks. */
    public Findings recover() {
        try {
            Findings findings = acceptAnyLoss();
            world.count("recovery.ranges", findings.lost().size());
            world.count("recovery.items-mended", findings.disagreements());
            return findings;
        } catch (RecoveryException e) {
            throw new Violation("recovery", e.getMessage() + cluster.describe());
        }
    }

    /** Ground with no copy is given up only by the code of a plan that has shown it. */
    private Findings acceptAnyLoss() {
        try {
            return begin(true).await();
        } catch (RecoveryException e) {
            if (e.code() != Failure.Code.CONFLICT) {
                throw e;
            }
            Findings shown = look();
            if (shown.lost().stream()
                    .noneMatch(range ->
                            range.kind() == RangeKind.GROUND && range.copies().isEmpty())) {
                throw e;
            }
            return carryOut(shown).await();
        }
    }

    public Run begin(boolean acceptLoss) {
        return new Run(acceptLoss, null);
    }

    /** Accepts the loss that a look has shown, and no other. */
    public Run carryOut(Findings shown) {
        return new Run(true, shown.plan());
    }
}
