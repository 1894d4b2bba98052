package dev.meander.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.RangeLoad;
import dev.meander.wire.Report;
import org.junit.jupiter.api.Test;

class LoadCalibrationTest {
    private static final int SERVERS = 10;

    private final LoadCalibration calibration = new LoadCalibration();
    private long nanos;

    /** The first server leads a crowd. */
    private void report(float firstBusy, float othersBusy, int seconds) {
        for (int i = 0; i < 2 * seconds * SERVERS; i++) {
            nanos += Timing.REPORT / SERVERS;
            boolean first = i % SERVERS == 0;
            calibration.record(
                    Report.newBuilder()
                            .setBusy(first ? firstBusy : othersBusy)
                            .addLoads(RangeLoad.newBuilder().setCrowded(first))
                            .build(),
                    nanos);
        }
    }

    @Test
    void aCrowdCountsForMoreWhileItSaturatesAServerAndForLongAfter() {
        report(0.8f, 0.5f, 20);
        assertThat(calibration.crowdCost()).isEqualTo(1);
        report(1, 0.5f, 6);
        assertThat(calibration.crowdCost()).isEqualTo(2);
        report(0.8f, 0.5f, 20);
        assertThat(calibration.crowdCost()).isBetween(1.5, 1.9);
        report(0.5f, 0.5f, 100);
        assertThat(calibration.crowdCost()).isEqualTo(1);
    }

    @Test
    void notIfTheOthersAreFullToo() {
        report(0.8f, 0.95f, 20);
        report(1, 0.95f, 20);
        assertThat(calibration.crowdCost()).isEqualTo(1);
    }
}
