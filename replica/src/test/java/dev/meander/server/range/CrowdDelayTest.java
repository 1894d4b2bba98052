package dev.meander.server.range;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrowdDelayTest {
    private static final long MILLI = 1_000_000;
    private static final long PERIOD = 500 * MILLI;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a crowd that waits, 5000, 100, 5, 3, true",
        "a prompt crowd, 5000, 20, 5, 20, false",
        "one long pause, 5000, 2000, 5, 1, false",
        "few steps on a slow disk, 500, 100, 5, 20, false",
        "distant replicas, 5000, 130, 120, 20, false"
    })
    void onlyACrowdThatKeepsWaitingFillsAServer(
            String what, int steps, long millis, long leastMillis, int periods, boolean full) {
        CrowdDelay delay = new CrowdDelay();
        for (int period = 1; period <= periods; period++) {
            delay.completed(steps, millis * MILLI);
            delay.endPeriod(PERIOD, (double) (leastMillis * MILLI));
        }

        assertThat(delay.busy() == 1).as(what).isEqualTo(full);
    }
}
