package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MergePaceTest {
    private final MergePace pace = new MergePace(2, 0);

    @Test
    void restsInProportionToItsWorkButNotToAStall() {
        assertThat(pace.restNanos(1000, 100_000)).isEqualTo(400_000);
        assertThat(pace.restNanos(2000, 700_000)).isEqualTo(800_000);
        assertThat(pace.restNanos(3000, 9_000_000_000L)).isEqualTo(5_000_000);
    }

    @Test
    void hurriesWhileCheckpointsGainOnIt() {
        pace.runAdded(1000);
        assertThat(pace.restNanos(2000, 100_000)).isZero();
        assertThat(pace.restNanos(20_000, 200_000)).isPositive();
    }

    @Test
    void hurriesOnceRunsPileUp() {
        pace.runAdded(1);
        pace.runAdded(1);
        assertThat(pace.restNanos(1_000_000, 100_000)).isZero();
    }
}
