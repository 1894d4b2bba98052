package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.Overload.Outcome;
import org.junit.jupiter.api.Test;

/** Many clients, and servers that pay for every message. Before there were windows, each of these ended with no goodput for good. */
class OverloadScenarioTest {
    /** Six servers carry this with a search's p99 within 25 ms. */
    private static final int CAPACITY = 3000;

    private final Overload scenes = new Overload(1, 6, 48, CAPACITY);

    @Test
    void goodputHoldsAtFiveTimesCapacityAndCallsStopFailingWithTheOverload() {
        Outcome outcome = scenes.load(5);

        int seconds = outcome.during().size();
        assertThat(outcome.total().searches().good() / seconds)
                .as("%s", outcome)
                .isGreaterThan(CAPACITY * 8 / 10 * 9 / 10);
        assertThat(outcome.total().writes().good() / seconds)
                .as("%s", outcome)
                .isGreaterThan(CAPACITY * 2 / 10 * 9 / 10);
        assertThat(outcome.total().searches().goodMillis.getValueAtPercentile(99))
                .as("%s", outcome)
                .isLessThan(100);
        assertThat(outcome.failingSeconds()).as("%s", outcome).isLessThanOrEqualTo(2);
    }

    @Test
    void aPauseOfAllForTwoSecondsFailsNoCall() {
        Outcome outcome = scenes.pause(2);

        assertThat(outcome.total().failed() + outcome.failedAfter())
                .as("%s", outcome)
                .isZero();
    }

    @Test
    void callsStopFailingSoonAfterALongerPause() {
        Outcome outcome = scenes.pause(8);

        assertThat(outcome.failingSeconds()).as("%s", outcome).isLessThanOrEqualTo(3);
    }

    @Test
    void andSoonAfterARestartOfAll() {
        Outcome outcome = scenes.restart();

        assertThat(outcome.failingSeconds()).as("%s", outcome).isLessThanOrEqualTo(3);
    }

    @Test
    void aZoneDiesAndReturnsAndNoCallFails() {
        Outcome outcome = scenes.zone();

        assertThat(outcome.total().failed() + outcome.failedAfter())
                .as("%s", outcome)
                .isZero();
    }
}
