package dev.meander.server.home.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules, in front of a model queue that finishes so many writes each millisecond. */
class WindowTest {
    private static final long MS = 1_000_000;
    private static final int CAPACITY = 10;
    private static final long TIME_NANOS = 3700 * MS;
    private static final Failure OVERLOADED = Wire.failure(Failure.Code.OVERLOADED, "");

    private record Logged(long offeredNanos, long loggedNanos, Places places) {}

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Logged> queue = new ArrayDeque<>();
    private long now;
    private final Window window = new Window(() -> now, tasks::add, () -> OVERLOADED);

    /** What a write takes with none ahead of it. */
    private long delayNanos;

    private boolean excused;
    private int finished;
    private int refused;
    private int handedBack;
    private long longestNanos;

    @ParameterizedTest
    @ValueSource(ints = {11, 30, 100})
    void aQueueThatIsOfferedTooMuchStaysBusyAndShort(int offered) {
        run(10_000, offered, CAPACITY);
        assertThat(longestNanos).isLessThan(2000 * MS);
        run(10_000, offered, CAPACITY);
        assertThat(finished).isEqualTo(10_000 * CAPACITY);
        assertThat(longestNanos).isLessThan(1000 * MS);

        run(2000, CAPACITY / 2, CAPACITY);
        assertThat(window.isLate()).isFalse();
    }

    @Test
    void aStallAndTheCatchingUpAfterItRefuseNothing() {
        for (int failure = 0; failure < 3; failure++) {
            run(2200, 6, 0);
            assertThat(refused + handedBack).isZero();
            run(5000, 6, CAPACITY);
            assertThat(refused + handedBack).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 90})
    void aStallJustAfterASlowSpellRefusesNothing(int millisAfterTick) {
        run(300, 1, 0);
        run(1500 + millisAfterTick, 1, 1);
        assertThat(refused + handedBack).isZero();
        assertThat(window.isLate()).isTrue();

        run(2200, 1, 0);
        assertThat(refused + handedBack).isZero();
        run(3000, 1, CAPACITY);
        assertThat(refused + handedBack).isZero();
    }

    @Test
    void aStallRefusesNothingInAQueueThatHasOnlyJustTurnedLate() {
        run(200, 1, 0);
        run(2000, 1, 1);
        run(100, 1, 0);
        run(200, 1, 1);
        assertThat(window.isLate()).isTrue();
        run(2200, 1, 0);
        assertThat(refused + handedBack).isZero();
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
        assertThat(longestNanos).isLessThan(2000 * MS);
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
    void writesWhoseTimeRunsOutInTheLineAreHandedBackUnlogged() {
        run(1, 3000, 0);
        run(3900, 0, 0);

        assertThat(queue).hasSizeLessThan(1100);
        assertThat(handedBack).isEqualTo(3000 - queue.size());
    }

    @Test
    void aBurstThatIsTooLargeIsGivenOnlyWhatFinishesInTime() {
        run(1, 10_000, 1);
        run(6000, 0, 1);

        assertThat(finished).isGreaterThan(1500);
        assertThat(longestNanos).isLessThan(TIME_NANOS);
        assertThat(refused).isEqualTo(10_000 - 1 - finished);
    }

    @Test
    void aQueueThatAnswersInBurstsIsGivenNothingThatItWouldFinishLate() {
        run(1, 5000, 0);
        for (int burst = 0; burst < 4; burst++) {
            run(799, 0, 0);
            run(1, 0, 1024);
        }

        assertThat(queue).isEmpty();
    }

    @Test
    void aFailureExcusesAQueueThatFallsBehindButNotOneThatWasOverloadedAlready() {
        excused = true;
        run(2500, 6, 2);
        assertThat(refused).isZero();

        excused = false;
        run(5000, 30, CAPACITY);
        excused = true;
        run(5000, 30, CAPACITY);
        assertThat(longestNanos).isLessThan(1000 * MS);
    }

    @Test
    void aBurstIsTakenWhole() {
        run(1, 20_000, CAPACITY);
        run(2100, 0, CAPACITY);
        assertThat(finished).isEqualTo(20_000 - CAPACITY);
    }

    @ParameterizedTest
    @CsvSource({"30, 700", "20, 1400", "14, 3500"})
    void soIsOneThatComesLittleByLittle(int offered, int millis) {
        run(1000, CAPACITY / 2, CAPACITY);
        run(millis, offered, CAPACITY);
        assertThat(refused + handedBack).isZero();
        run(5000, CAPACITY / 2, CAPACITY);
        assertThat(refused + handedBack).isZero();
    }

    @Test
    void itAboutDoublesWithEachRoundTripOfAQuickQueue() {
        delayNanos = 10 * MS;
        run(1, 14_000, 0);
        run(40, 0, Integer.MAX_VALUE);
        assertThat(finished).isEqualTo(14_000);
    }

    @Test
    void aQueueThatIsSlowButKeepsUpRefusesNothingOnceItIsKnown() {
        delayNanos = 500 * MS;
        run(10_000, 3, CAPACITY);
        run(10_000, 3, CAPACITY);
        assertThat(refused + handedBack).isZero();
        assertThat(longestNanos).isLessThan(600 * MS);
    }

    private void run(int millis, int offered, int capacity) {
        finished = 0;
        refused = 0;
        handedBack = 0;
        longestNanos = 0;
        for (int milli = 0; milli < millis; milli++) {
            now += MS;
            for (int i = 0; i < offered; i++) {
                offer();
            }
            for (int i = 0; i < capacity && !queue.isEmpty() && now - queue.element().loggedNanos >= delayNanos; i++) {
                longestNanos = Math.max(longestNanos, now - queue.element().offeredNanos);
                window.finished(1, now);
                queue.remove().places.doneInAll(now);
                finished++;
            }
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            if (now % (100 * MS) == 0) {
                window.tick(queue.isEmpty() ? 0 : now - queue.element().loggedNanos, delayNanos, 4000 * MS, excused);
            }
        }
    }

    private void offer() {
        long offeredNanos = now;
        if (window.isStuck()) {
            refused++;
        } else {
            Places places = new Places(() -> now);
            new Asking(List.of(window), () -> true, verdict -> {
                        if (verdict == null) {
                            queue.add(new Logged(offeredNanos, now, places));
                        } else if (verdict.equals(OVERLOADED)) {
                            refused++;
                        } else {
                            handedBack++;
                        }
                    })
                    .ask(places, now + TIME_NANOS);
        }
    }
}
