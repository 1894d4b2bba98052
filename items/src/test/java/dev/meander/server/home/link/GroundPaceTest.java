package dev.meander.server.home.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GroundPaceTest {
    private static final long MS = 1_000_000;

    private final GroundPace pace = new GroundPace();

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
