package dev.meander.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEEDS = Integer.getInteger("raft.seeds", 2000);

    @Test
    void staysSafeUnderFaultsAndRecoversAfterThem() {
        List<String> failures = new ArrayList<>();
        long committed = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            try {
                committed += new Simulation(seed).run();
            } catch (AssertionError | RuntimeException e) {
                failures.add("seed " + seed + ": " + e);
            }
        }
        assertThat(failures).as("%d of %d runs failed", failures.size(), SEEDS).isEmpty();
        assertThat(committed / SEEDS).isGreaterThan(200);
    }
}
