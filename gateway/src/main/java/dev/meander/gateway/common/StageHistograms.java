package dev.meander.gateway.common;

import com.google.common.base.Ascii;
import dev.meander.protocol.StageTimes;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.stream.IntStream;

/** {@link StageTimes} for Prometheus. */
public final class StageHistograms {
    private StageHistograms() {}

    public static <S extends Enum<S>> HistogramSnapshot of(String prefix, StageTimes<S> times) {
        double[] bounds = IntStream.range(0, StageTimes.BUCKETS)
                .mapToDouble(StageTimes::boundSeconds)
                .toArray();
        HistogramSnapshot.Builder histogram = HistogramSnapshot.builder()
                .name(prefix + "stage_seconds")
                .help("Time in each stage of a read or a write");
        for (S stage : times.stages()) {
            histogram.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .labels(Labels.of("stage", Ascii.toLowerCase(stage.name())))
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, times.counts(stage)))
                    .sum(times.sumNanos(stage) / 1e9)
                    .build());
        }
        return histogram.build();
    }
}
