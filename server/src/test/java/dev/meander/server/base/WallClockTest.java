package dev.meander.server.base;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Loop;
import dev.meander.wire.ClockLead;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WallClockTest implements Loop {
    private final CausalClock causal = new CausalClock(this);
    private long wallMillis = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 0, 3_600_000})
    void aMachineThatHasSleptDoubtsItsTimeWhateverTheLead(long leadMillis) {
        WallClock clock = new WallClock(this, causal);
        clock.learn(wallMillis - leadMillis, wallMillis - leadMillis, nanos());
        clock.remember(ClockLead.newBuilder().setLeadMs(leadMillis).build());
        assertThat(clock.isCurrent()).isTrue();

        wallMillis += 60_000;

        assertThat(clock.isCurrent()).isFalse();
    }

    /** With both its clocks stopped, it has seen no leap. */
    @Test
    void deadlinesCountFromTheLatestTimeThatAnyServerHasKeptWhileMostAreOut() {
        WallClock clock = new WallClock(this, causal);
        clock.learn(wallMillis, wallMillis, nanos());

        clock.learnSecondHand(wallMillis, wallMillis + 20_000, nanos());

        assertThat(clock.isCurrent()).isTrue();
        assertThat(clock.latestMillis()).isEqualTo(wallMillis + 20_000);
        assertThat(clock.expiredMillis()).isLessThan(wallMillis);
    }

    @Override
    public long nanos() {
        return 0;
    }

    @Override
    public long wallMicros() {
        return 1000 * wallMillis;
    }

    @Override
    public RandomGenerator random() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        throw new UnsupportedOperationException();
    }
}
