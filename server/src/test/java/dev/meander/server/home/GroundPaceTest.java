package dev.meander.server.home;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GroundPaceTest {
    private static final long MS = 1_000_000;

    private final GroundPace pace = new GroundPace();

    @Test
    void oneFailureRefusesNothing() {
        pace.waiting(0);
        assertThat(pace.isLate(2300 * MS)).isTrue();
        assertThat(pace.isSwamped(2300 * MS, 4000 * MS)).isFalse();
        pace.answered(0, 2300 * MS);
        pace.waiting(100 * MS);
        assertThat(pace.isSwamped(2400 * MS, 4000 * MS)).isFalse();
        assertThat(pace.isSwamped(4200 * MS, 4000 * MS)).isTrue();
    }

    @Test
    void aStandingQueueShortensThePatienceUntilAReplyIsQuick() {
        pace.answered(0, 1500 * MS);
        pace.waiting(1600 * MS);
        assertThat(pace.isSwamped(2700 * MS, 4000 * MS)).isTrue();
        pace.answered(2690 * MS, 2700 * MS);
        assertThat(pace.isSwamped(2700 * MS, 4000 * MS)).isFalse();
    }

    @Test
    void aSlowRangeIsCalledLessOftenAndSuspectedLater() {
        assertThat(pace.mayCall(0, 10 * MS, 10 * MS)).isTrue();
        assertThat(pace.suspects(0, 0, 500 * MS)).isTrue();
        pace.answered(0, 600 * MS);
        assertThat(pace.mayCall(600 * MS, 600 * MS, 800 * MS)).isFalse();
        assertThat(pace.mayCall(600 * MS, 600 * MS, 1000 * MS)).isTrue();
        assertThat(pace.suspects(600 * MS, 0, 1300 * MS)).isFalse();
    }
}
