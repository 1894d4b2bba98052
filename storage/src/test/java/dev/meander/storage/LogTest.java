package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogTest {
    @Test
    void aCrowdedLogGathersBatchesAndNeverSyncsBackToBack() {
        assertThat(Log.gatherNanos(false, 2_000_000)).isEqualTo(200_000);
        assertThat(Log.gatherNanos(true, 2_000_000)).isZero();
        assertThat(Log.gatherNanos(false, 300_000)).isEqualTo(400_000);
        assertThat(Log.gatherNanos(true, 300_000)).isEqualTo(400_000);
    }
}
