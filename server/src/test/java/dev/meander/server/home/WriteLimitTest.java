package dev.meander.server.home;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteLimitTest {
    private static final long QUICK = 5_000_000;
    private static final long SLOW = 900_000_000;

    private final WriteLimit limit = new WriteLimit(40_000);

    @Test
    void aStandingQueueLowersItAndQuickWritesRestoreIt() {
        limit.saved(SLOW);
        limit.tick(8000);
        assertThat(limit.admits(7000)).isFalse();
        ticks(SLOW, 50);
        assertThat(limit.admits(999)).isTrue();
        assertThat(limit.admits(1000)).isFalse();
        ticks(QUICK, 50);
        assertThat(limit.admits(39_999)).isTrue();
        assertThat(limit.admits(40_000)).isFalse();
    }

    @Test
    void aStalledRangeLeavesItAlone() {
        limit.tick(8000);
        limit.saved(SLOW);
        limit.saved(QUICK);
        limit.tick(8000);
        assertThat(limit.admits(39_999)).isTrue();
    }

    @Test
    void catchingUpAfterAStallLeavesItAloneUnlessTheQueueStands() {
        ticks(QUICK, 1);
        stall(20);
        ticks(SLOW, 5);
        assertThat(limit.admits(39_999)).isTrue();

        stall(20);
        ticks(SLOW, 1);
        assertThat(limit.admits(7000)).isFalse();
    }

    private void stall(int ticks) {
        for (int i = 0; i < ticks; i++) {
            limit.tick(8000);
        }
    }

    private void ticks(long tookNanos, int count) {
        for (int i = 0; i < count; i++) {
            limit.saved(tookNanos);
            limit.tick(8000);
        }
    }
}
