package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.cluster.Fault;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    /** With this many seeds, even the rarest path must have come up. */
    private static final int FULL_RUN = 2000;

    private static final int SEEDS = Integer.getInteger(
            "sim.seeds", Math.clamp(30L * Runtime.getRuntime().availableProcessors(), 60, FULL_RUN));
    private static final List<String> RARE_PATHS = List.of(
            "calls_relayed",
            "changes_resumed",
            "check.changes-owed",
            "check.items-owed",
            "check.routing",
            "disk.given-up",
            "disk.unsynced-write-lost",
            "leases_waited_out",
            "merges",
            "merges_abandoned",
            "moves_across_ranges",
            "net.late-message",
            "notes_forgotten",
            "read.chased",
            "readers_dropped",
            "replica_moves_abandoned",
            "run.without-faults",
            "watch.fence-leave",
            "watch.resumed",
            "watch.update",
            "snapshots_overlapping",
            "splits_by_size",
            "write.refused",
            "write.unknown",
            "writes_repeated");
    private static final List<String> RAREST_PATHS = List.of(
            "check.other-ground-serves",
            "detours",
            "disaster.items-lost",
            "disaster.items-owed",
            "snapshots.restored",
            "disk.damaged",
            "disk.restored",
            "disk.wiped",
            "floor_refusals",
            "queries_waited",
            "ranges_evicted",
            "recovery.runs",
            "snapshots_over_merge",
            "splits_by_load",
            "survivor.items-owed",
            "upgrade.old-build-refused",
            "upgrade.switched",
            "writes_overloaded");

    @Test
    void everyPromiseHoldsAndTheRarePathsRan() {
        Seeds.Summary summary = Seeds.run(1, SEEDS, failure -> {});

        assertThat(summary.failures)
                .as("to see why: sim/simulate replay SEED")
                .map(Seeds::headline)
                .isEmpty();
        assertThat(RARE_PATHS).allMatch(path -> summary.totals.getOrDefault(path, 0L) > 0);
        if (SEEDS >= FULL_RUN) {
            assertThat(RAREST_PATHS).allMatch(path -> summary.totals.getOrDefault(path, 0L) > 0);
            assertThat(Arrays.stream(Fault.values()).map(Fault::label)).allMatch(summary.totals::containsKey);
        }
    }

    @Test
    void andUnderALoadOfFilters() {
        Seeds.Summary summary = Seeds.run(Simulation.FIRST_FILTERING, SEEDS / 10, failure -> {});

        assertThat(summary.failures).map(Seeds::headline).isEmpty();
        assertThat(summary.totals.get("read.among-searches")).isPositive();
    }

    @Test
    void everyPromiseHoldsForShapes() {
        Seeds.Summary summary = Seeds.run(Simulation.FIRST_SHAPING, SEEDS / 20, failure -> {});

        assertThat(summary.failures).map(Seeds::headline).isEmpty();
        assertThat(summary.totals.get("check.pieces")).isPositive();
    }

    @Test
    void everyPromiseHoldsForOrdersAndRoutes() {
        Seeds.Summary summary = Seeds.run(Simulation.FIRST_RANKING, SEEDS / 40, failure -> {});

        assertThat(summary.failures).map(Seeds::headline).isEmpty();
        assertThat(summary.totals.get("read.ranked")).isPositive();
    }

    @Test
    void everyPromiseHoldsForLookupsByField() {
        Seeds.Summary summary = Seeds.run(Simulation.FIRST_INDEXING, SEEDS / 40, failure -> {});

        assertThat(summary.failures).map(Seeds::headline).isEmpty();
        assertThat(summary.totals.get("read.by_field")).isPositive();
    }

    @Test
    void aSeedGivesTheSameRunWithOrWithoutATrace() {
        List<Long> fingerprints = LongStream.rangeClosed(1, 8)
                .parallel()
                .mapToObj(seed -> {
                    Simulation.Result first = Simulation.run(seed, null);
                    Simulation.Result again =
                            Simulation.run(seed, seed == 1 ? new PrintStream(OutputStream.nullOutputStream()) : null);
                    assertThat(again).isEqualTo(first);
                    return first.fingerprint();
                })
                .toList();

        assertThat(fingerprints).doesNotHaveDuplicates();
    }
}
