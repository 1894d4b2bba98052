package dev.meander.sim.cluster;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.meander.protocol.ItemName;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.server.recovery.coordinator.Recovery;
import dev.meander.server.recovery.coordinator.RecoveryException;
import dev.meander.server.recovery.coordinator.RestoredDisks;
import dev.meander.server.recovery.coordinator.UnsureFile;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Runs the shipped recovery, in a process of its own. Its methods run the world, so they are not for use in an event. */
public final class Operator {
    private static final long PATIENCE_SECONDS = 600;
    private static final int MAX_PLANS = 3;

    public final Computer computer;
    /** For its later runs; 0 for a random amount. */
    public long passBytes;

    /** For its later runs; empty for the addresses of all servers. */
    public List<String> seeds = List.of();

    /** For its later runs: whether they get {@code --salvage}. */
    public boolean salvages = true;

    /** The rows that its runs have written to their files. */
    public final List<Change> unsureRows = new ArrayList<>();

    /** The time from which the deadlines of the last of those count. */
    public long unsureMillis;

    /** Whether writing to those files fails. */
    public boolean diskIsFull;

    private final SimCluster cluster;
    private final World world;

    /** One run, which may still be going. */
    public final class Run {
        private final SimLoop loop = new SimLoop(computer);
        private final CompletableFuture<Findings> result;
        private final List<String> lines = new ArrayList<>();

        private Run(@Nullable String plan) {
            cluster.machines.forEach(machine -> machine.mayRebuild |= plan != null);
            List<String> all = Lists.transform(cluster.machines, machine -> machine.computer.address());
            Recovery recovery = new Recovery(
                    loop,
                    cluster.network.attach(loop),
                    seeds.isEmpty() ? List.copyOf(all) : seeds,
                    0,
                    passBytes != 0 ? passBytes : 400 * world.between(20, 100_000),
                    new File(),
                    this::said);
            result = recovery.start(plan, salvages, _ -> {});
        }

        private void said(String line) {
            world.trace(() -> "recovery: " + line);
            lines.add(line);
            if (line.startsWith("Holding")) {
                world.count(line.contains("lost ranges") ? "recovery.narrow" : "recovery.whole");
            }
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

    private final class File implements UnsureFile {
        @Override
        public String append(List<Change> rows, long clusterMillis) {
            requireRoom();
            unsureRows.addAll(rows);
            unsureMillis = clusterMillis;
            world.count("recovery.rows-unsure", rows.size());
            return computer.address();
        }

        @Override
        public Removed remove(List<String> files, ToLongFunction<ItemName> upTo) {
            requireRoom();
            Set<ItemName> before = names();
            unsureRows.removeIf(row -> row.getVersion() <= upTo.applyAsLong(ItemName.of(row.getName())));
            return new Removed(
                    Sets.difference(before, names()), unsureRows.isEmpty() ? Set.of(computer.address()) : Set.of());
        }

        private void requireRoom() {
            if (diskIsFull) {
                throw new RecoveryException(Failure.Code.UNAVAILABLE, "the operator's disk is full");
            }
        }

        private Set<ItemName> names() {
            return unsureRows.stream().map(row -> ItemName.of(row.getName())).collect(toSet());
        }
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

    /** For some time after a failure, more ranges may stop between a look and the run. It then reads the new plan. */
    private Findings acceptAnyLoss() {
        for (int attempt = 1; ; attempt++) {
            try {
                return begin(true).await();
            } catch (RecoveryException e) {
                if (e.code() != Failure.Code.CONFLICT || attempt == MAX_PLANS) {
                    throw e;
                }
                world.count("recovery.plans-outdated");
            }
        }
    }

    /** With {@code acceptLoss}, it first waits for a look, and agrees to whatever that shows. */
    public Run begin(boolean acceptLoss) {
        return acceptLoss ? carryOut(look()) : new Run(null);
    }

    /** Accepts the loss that a look has shown, and no other. */
    public Run carryOut(Findings shown) {
        return new Run(shown.plan());
    }
}
