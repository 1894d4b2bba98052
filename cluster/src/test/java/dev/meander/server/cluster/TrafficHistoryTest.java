package dev.meander.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.placement.Traffic;
import org.junit.jupiter.api.Test;

class TrafficHistoryTest {
    private final TrafficHistory history = new TrafficHistory(0);
    private long nanos;

    /** Returns the most that counted as lasting meanwhile. */
    private double report(double writes, int seconds) {
        double most = 0;
        for (long end = nanos + seconds * Timing.SECOND; nanos < end; ) {
            nanos += Timing.REPORT;
            history.record(new Traffic(writes, 0), nanos);
            most = Math.max(most, history.lasting().writes());
        }
        return most;
    }

    @Test
    void burstsNeverCountAsLasting() {
        report(100, 10);
        for (int burst = 0; burst < 10; burst++) {
            assertThat(report(10_000, 2)).isLessThan(200);
            report(100, 2);
        }
    }

    @Test
    void aSurgeCountsWithinFiveSecondsAndStopsCountingAtOnce() {
        report(100, 10);
        assertThat(report(10_000, 5)).isGreaterThan(9000);
        assertThat(history.usual().writes()).isLessThan(1000);
        assertThat(report(100, 1)).isLessThan(200);
    }

    @Test
    void aNewPieceOfASurgeCountsWithoutThatWait() {
        assertThat(report(10_000, 2)).isGreaterThan(6000);
    }
}
