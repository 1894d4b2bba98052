package dev.meander.server.home;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BurstsTest {
    private static final long MILLIS = 1_000_000;

    private final Bursts bursts = new Bursts();

    private boolean admitsAtTick(long millis) {
        bursts.tick(millis * MILLIS);
        boolean admitted = bursts.admits(1);
        bursts.flushed();
        return admitted;
    }

    @Test
    void aSwampedServerGetsOneBurstPerDelayUntilItAnswersPromptly() {
        bursts.answered(1, 700 * MILLIS, 1000 * MILLIS);
        assertThat(bursts.admits(1)).isFalse();
        assertThat(bursts.admits(2)).isTrue();
        assertThat(admitsAtTick(1100)).isTrue();
        assertThat(bursts.admits(1)).isFalse();
        assertThat(admitsAtTick(1300)).isFalse();
        assertThat(admitsAtTick(1400)).isTrue();
        bursts.answered(1, 1400 * MILLIS, 1410 * MILLIS);
        assertThat(bursts.admits(1)).isTrue();
    }

    @Test
    void oneSlowRangeDoesNotHoldUpTheOthersOnItsServer() {
        bursts.answered(1, 2500 * MILLIS, 2510 * MILLIS);
        bursts.answered(1, 1000 * MILLIS, 3000 * MILLIS);
        assertThat(bursts.admits(1)).isTrue();
    }
}
