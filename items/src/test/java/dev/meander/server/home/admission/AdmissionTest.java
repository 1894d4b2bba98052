package dev.meander.server.home.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.testkit.KnownIssue;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule, in front of a model queue that finishes so many writes each millisecond. */
class AdmissionTest {
    private static final long MS = 1_000_000;
    private static final int CAPACITY = 10;

    private final Admission admission = new Admission();
    private final ArrayDeque<Long> queue = new ArrayDeque<>();
    private long now;
    private int finished;
    private int refused;
    private long longestNanos;

    @ParameterizedTest
    @ValueSource(ints = {11, 30, 100})
    void aQueueThatIsOfferedTooMuchStaysBusyAndShort(int offered) {
        run(10_000, offered, CAPACITY);
        run(10_000, offered, CAPACITY);
        assertThat(finished).isEqualTo(10_000 * CAPACITY);
        assertThat(longestNanos).isLessThan(1000 * MS);

        run(2000, CAPACITY / 2, CAPACITY);
        assertThat(admission.isLate()).isFalse();
    }

    @Test
    void aStallAndTheCatchingUpAfterItRefuseNothing() {
        for (int failure = 0; failure < 3; failure++) {
            run(2200, 6, 0);
            assertThat(refused).isZero();
            run(5000, 6, CAPACITY);
            assertThat(refused).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 90})
    void aStallJustAfterASlowSpellRefusesNothing(int millisAfterTick) {
        run(300, 1, 0);
        run(1500 + millisAfterTick, 1, 1);
        assertThat(refused).isZero();
        assertThat(admission.isLate()).isTrue();

        run(2200, 1, 0);
        assertThat(refused).isZero();
        run(3000, 1, CAPACITY);
        assertThat(refused).isZero();
    }

    @Test
    void aStallRefusesNothingInAQueueThatHasOnlyJustTurnedLate() {
        run(200, 1, 0);
        run(2000, 1, 1);
        run(100, 1, 0);
        run(200, 1, 1);
        assertThat(admission.isLate()).isTrue();
        run(2200, 1, 0);
        assertThat(refused).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {130, 250, 400})
    void aQueueThatFinishesInLumpsIsStillKeptShort(int lumpMillis) {
        long longest = 0;
        for (int lump = 0; lump < 100; lump++) {
            run(lumpMillis - 1, 30, 0);
            run(1, 30, lumpMillis * CAPACITY);
            longest = lump < 50 ? 0 : Math.max(longest, longestNanos);
        }
        assertThat(longest).isLessThan(2000 * MS);
    }

    @Test
    void anOverloadWhoseFirstWritesFinishInTimeDoesNotPassForASlowSpell() {
        run(400, 3 * CAPACITY, 1);
        run(1500, 3 * CAPACITY, 0);
        run(10_000, 3 * CAPACITY, CAPACITY);
        assertThat(longestNanos).isLessThan(3000 * MS);
    }

    @Test
    void anOverloadThatBeginsWithAStallHasWritesWaitTwoSecondsAtMost() {
        run(1200, 3 * CAPACITY, 0);
        run(10_000, 3 * CAPACITY, CAPACITY);
        KnownIssue.shows(
                "longest wait",
                () -> assertThat(longestNanos).as("longest wait").isLessThan(2000 * MS));
    }

    @Test
    void aStallThatOutlastsAFailureRefusesEverythingUntilItEnds() {
        run(4200, 1, 0);
        run(1000, 1, 0);
        assertThat(refused).isEqualTo(1000);
        run(1000, 1, CAPACITY);
        run(1000, 1, CAPACITY);
        assertThat(refused).isZero();
    }

    @Test
    void aFailureExcusesAQueueThatFallsBehindButNotOneThatWasOverloadedAlready() {
        admission.setCatchingUp(true);
        run(2500, 6, 2);
        assertThat(refused).isZero();

        admission.setCatchingUp(false);
        run(5000, 30, CAPACITY);
        admission.setCatchingUp(true);
        run(5000, 30, CAPACITY);
        assertThat(longestNanos).isLessThan(1000 * MS);
    }

    @Test
    void aBurstIsTakenWhole() {
        run(1, 20_000, CAPACITY);
        assertThat(refused).isZero();
    }

    private void run(int millis, int offered, int capacity) {
        finished = 0;
        refused = 0;
        longestNanos = 0;
        for (int milli = 0; milli < millis; milli++) {
            now += MS;
            for (int i = 0; i < offered; i++) {
                if (admission.admit()) {
                    queue.add(now);
                } else {
                    refused++;
                }
            }
            for (int i = 0; i < capacity && !queue.isEmpty(); i++, finished++) {
                longestNanos = Math.max(longestNanos, now - queue.element());
                admission.finished(1, queue.remove(), now);
            }
            if (now % (100 * MS) == 0) {
                admission.observe(queue.size(), queue.isEmpty() ? 0 : now - queue.element(), 4000 * MS);
            }
        }
    }
}
