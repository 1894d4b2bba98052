package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogTest {
    @Test
    void syncsFollowSoonerAsTheirGroupsFillFasterButNeverBackToBack() {
        assertThat(Log.intervalNanos(1000, 2_000_000)).isEqualTo(2_000_000);
        assertThat(Log.intervalNanos(20_000, 2_000_000)).isEqualTo(1_000_000);
        assertThat(Log.intervalNanos(1_000_000, 2_000_000)).isEqualTo(700_000);
        assertThat(Log.intervalNanos(0, 0)).isPositive();
    }
}
