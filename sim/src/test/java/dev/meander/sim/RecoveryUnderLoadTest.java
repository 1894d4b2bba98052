package dev.meander.sim;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.cluster.LeaseCheck;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Meddler;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.Workload;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two servers are lost at the same instant, amid random calls, splits, merges and moves, and the recovery is
 * interrupted at random. Every ground range is left with a reader, which has every acknowledged write. So nothing may be
 * lost, and the whole history must keep the promises.
 */
class RecoveryUnderLoadTest {
    static LongStream seeds() {
        long first = Long.getLong("recovery.first", 1);
        return LongStream.range(first, first + Long.getLong("recovery.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingThatASurvivorHoldsIsLost(long seed) {
        check(seed, 60 * MILLIS, RecoveryUnderLoadTest::interruptRuns);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norIfSurvivorsFailForLongAndRunsAreOvertaken(long seed) {
        check(seed, 600 * MILLIS, RecoveryUnderLoadTest::suspendRuns);
    }

    private static List<Runnable> interruptRuns(SimCluster cluster, Operator operator) {
        World world = cluster.world;
        while (world.chance(0.6)) {
            Operator.Run run = operator.begin(true);
            world.runFor(
                    world.chance(0.5)
                            ? world.between(MILLIS, 3 * SECONDS)
                            : 6 * SECONDS + world.between(100 * MILLIS, 4 * SECONDS));
            if (world.chance(0.3)) {
                // A server that fails meanwhile may stop the run, and must cost nothing more.
                Machine crashed = world.pick(cluster.running());
                crashed.stop(true);
                world.runFor(world.between(MILLIS, SECONDS));
                crashed.start();
                world.runFor(world.between(MILLIS, 3 * SECONDS));
            }
            run.interrupt();
        }
        return List.of();
    }

    /** Each of the result lets a run go on. */
    private static List<Runnable> suspendRuns(SimCluster cluster, Operator operator) {
        World world = cluster.world;
        List<Runnable> resumes = new ArrayList<>();
        do {
            // So that every survivor is there when the run begins.
            world.runFor(3 * SECONDS);
            Operator.Run run = operator.begin(true);
            if (world.chance(0.5)) {
                world.runFor(world.between(2 * SECONDS, 10 * SECONDS));
                Machine crashed = world.pick(cluster.running());
                crashed.stop(true);
                world.runFor(world.between(SECONDS, 20 * SECONDS));
                crashed.start();
            }
            String step = world.pick(List.of("Fencing", "Founding", "Holding", "Comparing"));
            world.runUntil(() -> run.hasSaid(step) || run.hasEnded(), 120 * SECONDS);
            world.runFor(world.between(MICROS, 50 * MILLIS));
            resumes.add(run.suspend());
        } while (world.chance(0.4));
        world.runFor(3 * SECONDS);
        return resumes;
    }

    /** {@code earlierRuns} come before the one that finishes, and give what is to be done after that. */
    private static void check(
            long seed, long pauseNanos, BiFunction<SimCluster, Operator, List<Runnable>> earlierRuns) {
        Stage stage = new Stage(
                seed,
                3 + (int) (seed % 4),
                Map.of("range.max-items", "30", "snapshot.chunk-bytes", "200", "notes.retention-ms", "4000"));
        World world = stage.world;
        SimCluster cluster = stage.cluster;
        cluster.addClient(options -> options);
        Workload workload = new Workload(world, List.copyOf(cluster.clients), pauseNanos, false);
        Meddler meddler = new Meddler(
                cluster, List.of(Meddler.Kind.values()), workload::groundKey, world.between(10 * MILLIS, SECONDS));
        LeaseCheck leases = new LeaseCheck(cluster);
        leases.start();
        workload.start();
        meddler.start();
        world.runFor(world.between(SECONDS, 6 * SECONDS));

        List<Machine> machines = new ArrayList<>(cluster.machines);
        Collections.shuffle(machines, world.random());
        List<Machine> victims = machines.subList(0, 2);
        victims.forEach(victim -> victim.stop(true));
        if (world.chance(0.5)) {
            // What the survivors had applied since their last checkpoints is now only in their logs.
            machines.subList(2, machines.size()).forEach(survivor -> {
                survivor.stop(true);
                if (world.chance(0.3)) {
                    survivor.drive.setAside();
                }
                survivor.start();
            });
        }
        victims.getFirst().wipe();
        victims.getFirst().start();

        Operator operator = new Operator(cluster);
        List<Runnable> afterwards = earlierRuns.apply(cluster, operator);
        operator.recover();
        world.runFor(2 * SECONDS);
        afterwards.forEach(Runnable::run);
        victims.getLast().start();
        world.runFor(3 * SECONDS);

        workload.stop();
        meddler.stop();
        leases.stop();
        assertThat(stage.finish()).containsKey("check.items-owed");
    }
}
