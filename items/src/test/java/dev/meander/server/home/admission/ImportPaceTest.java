package dev.meander.server.home.admission;

import static dev.meander.server.home.admission.ImportPace.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ImportPaceTest {
    private static final int INSERT_BYTES = 20_000;
    private static final int TICKS_PER_SECOND = 50;

    private final ImportPace pace = new ImportPace();
    private long now;
    private long begunBytes;
    private int waiting;
    private int refused;
    private boolean starved;

    /** At every fourth tick. */
    private long stolenNanos;

    /** A loop that needs 5 ns for a byte is 3 ms late after 0.6 MB, and 50 ms late after 10 MB. */
    @Test
    void callersGetMostOfTheLoopBackWithinASecond() {
        run(5, false, 5);
        assertThat(run(1, false, 5)).isGreaterThan(200_000_000);

        run(1, true, 5);
        assertThat(run(1, true, 5)).isBetween(15_000_000L, 35_000_000L);
    }

    @Test
    void aServerThatIsAlwaysLateStillImportsAndRefusesWhatWouldTimeOut() {
        run(3, true, 100_000);

        assertThat(run(1, true, 100_000)).isBetween(1_000_000L, 2_500_000L);
        assertThat(refused).isPositive();
    }

    @Test
    void aStarvedServerWithoutCallersGoesOnAtHalfItsRate() {
        run(8, false, 20);
        long before = run(2, false, 20);

        starved = true;
        run(3, false, 20);
        assertThat(run(2, false, 20)).isBetween(before * 3 / 10, before * 6 / 10);

        starved = false;
        assertThat(run(2, false, 20)).isGreaterThan(before * 8 / 10);
    }

    @Test
    void pausesThatTheImportHasNotCausedSlowItOnlyIfTheyAreLong() {
        stolenNanos = 60_000_000;
        run(3, false, 20);
        assertThat(run(1, false, 20)).isGreaterThan(50_000_000);

        stolenNanos = 200_000_000;
        run(8, false, 20);
        assertThat(run(1, false, 20)).isLessThan(3_000_000);
    }

    @Test
    void aStarvedServerWithCallersKeepsToTheLeastRate() {
        run(3, true, 5);
        starved = true;
        run(1, true, 0);

        assertThat(run(1, true, 0)).isLessThan(1_200_000);
    }

    /** The bytes that begin, with more always waiting. */
    private long run(int seconds, boolean hasCallers, long nanosPerByte) {
        long before = begunBytes;
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            for (; waiting < 1000; waiting++) {
                pace.add(
                        INSERT_BYTES,
                        now,
                        () -> {
                            begunBytes += INSERT_BYTES;
                            waiting--;
                        },
                        () -> {
                            refused++;
                            waiting--;
                        });
            }
            long released = begunBytes;
            pace.release(now);
            now += TICK_NANOS;
            long worked = (begunBytes - released) * nanosPerByte;
            pace.tick(worked + (tick % 4 == 0 ? stolenNanos : 0), worked, hasCallers, starved);
        }
        return begunBytes - before;
    }
}
