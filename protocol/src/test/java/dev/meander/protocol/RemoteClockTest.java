package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RemoteClockTest {
    private static final long MILLIS = 1_000_000;

    private final RemoteClock clock = new RemoteClock();

    @Test
    void saysNothingOfAMomentThatNoReadingCameBefore() {
        clock.observe(5, 100);

        assertThat(clock.leastAt(99)).isEqualTo(RemoteClock.UNKNOWN);
        assertThat(clock.leastAt(100)).isEqualTo(RemoteClock.UNKNOWN);
        assertThat(clock.leastAt(101)).isBetween(5L, 6L);
        assertThat(clock.leastAt(101 + RemoteClock.MEMORY_NANOS)).isEqualTo(RemoteClock.UNKNOWN);
    }

    @Test
    void aBusyLinkKeepsItsEarlierReadings() {
        for (long now = 0; now < 20_000 * MILLIS; now += MILLIS) {
            clock.observe(now, now);
        }

        assertThat(clock.leastAt(18_200 * MILLIS)).isBetween(18_175 * MILLIS, 18_200 * MILLIS);
    }

    @Test
    void neverOverestimatesThroughDelayDriftAndPausesOfThisMachine() {
        SplittableRandom random = new SplittableRandom(1);
        long remote = 7_000 * MILLIS;
        long local = 0;
        for (int i = 0; i < 100_000; i++) {
            long step = random.nextLong(1, 900 * MILLIS);
            long reading = remote;
            remote += step;
            local += random.nextInt(50) == 0 ? 0 : (long) (step * random.nextDouble(0.96, Clocks.DRIFT));
            assertThat(clock.leastAt(local)).isLessThanOrEqualTo(remote + 1);
            clock.observe(random.nextBoolean() ? reading : remote, local);
        }
    }
}
