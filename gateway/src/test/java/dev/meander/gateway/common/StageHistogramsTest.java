package dev.meander.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ClientStage;
import dev.meander.protocol.StageTimes;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import org.junit.jupiter.api.Test;

class StageHistogramsTest {
    @Test
    void aDurationCountsInTheFirstBucketWhoseBoundItDoesNotPass() {
        StageTimes<ClientStage> times = new StageTimes<>(ClientStage.class);
        for (long nanos : new long[] {0, 4000, 4001, 7999, 60_000_000_000L}) {
            times.record(ClientStage.READ_QUEUE, nanos);
        }

        String text =
                PrometheusTextFormatWriter.create().toDebugString(MetricSnapshots.of(StageHistograms.of("a_", times)));

        assertThat(text.replace('"', '\''))
                .contains(
                        "a_stage_seconds_bucket{stage='read_queue',le='4.0E-6'} 2",
                        "a_stage_seconds_bucket{stage='read_queue',le='8.0E-6'} 4",
                        "a_stage_seconds_bucket{stage='read_queue',le='1.048576'} 4",
                        "a_stage_seconds_count{stage='read_queue'} 5",
                        "a_stage_seconds_sum{stage='read_queue'} 60.000016",
                        "a_stage_seconds_count{stage='write_queue'} 0");
    }
}
