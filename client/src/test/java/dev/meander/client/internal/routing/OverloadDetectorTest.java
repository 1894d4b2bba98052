package dev.meander.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A thread whose servers answer 1,000 calls a second. */
class OverloadDetectorTest {
    private static final long STEP_NANOS = 100_000_000;

    private final OverloadDetector detector = new OverloadDetector();
    private long now;

    @Test
    void aBacklogThatStandsIsShedForAsLongAsMuchOfItMustBe() {
        assertThat(run(5, 1000, 500)).isTrue();

        assertThat(run(30, 10, 500)).isTrue();
    }

    @Test
    void aFewCallsThatStillWaitDoNotKeepTheSheddingGoing() {
        assertThat(run(5, 1000, 500)).isTrue();

        assertThat(run(4, 10, 30)).isFalse();
    }

    @Test
    void aBacklogThatIsSmallBesideAllAnswersIsNoOverload() {
        assertThat(run(30, 300, 0)).isFalse();
    }

    @Test
    void serversThatKeepComingBackExcuseABacklogOnlyForSomeSeconds() {
        for (int second = 0; second < 15; second++) {
            detector.cameBack(now);
            assertThat(run(1, 1000, 500) && second < 8).isFalse();
        }

        assertThat(detector.isShedding(now)).isTrue();
    }

    /** Whether it sheds at the end. */
    private boolean run(int seconds, int waiting, int shedPerSecond) {
        for (int step = 0; step < 10 * seconds; step++) {
            now += STEP_NANOS;
            detector.answered(100);
            if (detector.shedsReads(waiting, now)) {
                detector.shed(shedPerSecond / 10);
            }
        }
        return detector.isShedding(now);
    }
}
