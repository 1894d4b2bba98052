package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.meander.wire.Activity;
import dev.meander.wire.CallRates;
import dev.meander.wire.Refused;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallHistoryTest {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1000 * MILLI;
    private static final long START = -77 * SECOND;

    private final CallCounter counter = new CallCounter();
    private final CallHistory history = new CallHistory(START, CallHistory.CHARTED_NANOS);
    private long now = START;

    @ParameterizedTest
    @ValueSource(longs = {40_000, 1_048_576, 1_300_000, 250_000_000, 10_000_000_000L})
    void theP99IsWithinAnEighthAndPassesOverTheSlowestHundredth(long nanos) {
        calls(980, 0);
        calls(11, nanos);
        calls(9, Long.MAX_VALUE);
        pass(2 * SECOND);

        assertThat(history.rates(now).getP99Ms() * 1e6).isCloseTo((double) nanos, withinPercentage(12.6));
    }

    @Test
    void aSteadyRateIsLevelWhateverTheRhythmOfTheTalliesAndOnlyFiveMinutesAreKept() {
        for (int i = 0; i < 1000; i++) {
            calls(70, MILLI);
            pass(700 * MILLI);
        }

        assertThat(history.activity(now, SECOND).getStepsList())
                .hasSizeBetween(149, 150)
                .allSatisfy(step -> assertThat(step.getCallsPerS()).isCloseTo(100f, withinPercentage(0.1)));
    }

    @Test
    void aLateTallyCountsForTheTimeThatItCovers() {
        calls(60, MILLI);
        counter.refused("a", "10.0.0.1:5", "overloaded");
        pass(6 * SECOND);

        Activity activity = history.activity(now + 3 * SECOND, 0);

        assertThat(activity.getStepsList()).map(CallRates::getCallsPerS).containsExactly(10f, 10f, 10f, 0f);
        assertThat(activity.getSteps(0).getFailuresPerS()).isEqualTo(1f / 6);
        assertThat(activity.getEndedMsAgo()).isEqualTo(1000);
    }

    @Test
    void refusalsAreCountedByHostForAMinuteAndEndlessHostsShareALine() {
        for (int i = 0; i < 1000; i++) {
            counter.refused("team", "10.0.0.1:" + i, "grant_limit");
            counter.refused("", "[2001:db8::" + i + "]:80", "unauthorized");
        }
        pass(SECOND);

        assertThat(history.activity(now, 0).getRefusedList())
                .map(each -> each.getCaller() + " " + each.getHost() + " " + each.getCause())
                .hasSize(10)
                .startsWith("team 10.0.0.1 grant_limit", "  unauthorized");
        assertThat(history.activity(now + 30 * SECOND, 0).getRefused(0))
                .extracting(Refused::getCount, Refused::getLastMsAgo)
                .containsExactly(1000L, 29_000);
        assertThat(history.activity(now + 62 * SECOND, 0).getRefusedList()).isEmpty();
    }

    private void calls(int count, long nanos) {
        for (int i = 0; i < count; i++) {
            counter.ended(nanos);
        }
    }

    private void pass(long nanos) {
        now += nanos;
        history.add(counter.drain(nanos), now);
    }
}
