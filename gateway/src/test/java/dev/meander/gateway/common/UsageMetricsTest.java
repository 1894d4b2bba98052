package dev.meander.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class UsageMetricsTest {
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final UsageMetrics usage = new UsageMetrics("", registry);

    @Test
    void aCallCountsForItsOnlyLayer() {
        usage.record("fleet", List.of("bikes", "bikes"), 1);
        usage.record("fleet", List.of("bikes", "vans"), 1);
        usage.record("fleet", List.of(), 1);
        assertThat(calls()).isEqualTo(Map.of("fleet/bikes", 1.0, "fleet/", 2.0));
    }

    @Test
    void namesPastTheBoundsAreCountedTogether() {
        for (int i = 0; i < 10_000; i++) {
            usage.record("c" + i % 100, List.of("l" + i / 100), 1);
        }
        assertThat(calls()).hasSize((UsageMetrics.MAX_CALLERS + 1) * (UsageMetrics.MAX_LAYERS_OF_CALLER + 1));
        assertThat(calls().values().stream().mapToDouble(count -> count).sum()).isEqualTo(10_000);
    }

    private Map<String, Double> calls() {
        return ((CounterSnapshot) registry.scrape().get(0))
                .getDataPoints().stream()
                        .collect(Collectors.toMap(
                                point -> point.getLabels().get("caller") + "/"
                                        + point.getLabels().get("layer"),
                                CounterSnapshot.CounterDataPointSnapshot::getValue));
    }
}
