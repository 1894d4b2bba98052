package dev.meander.gateway.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ClientStage;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.StageTimes;
import dev.meander.wire.ClusterStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MetricsTest {
    private final Metrics metrics = new Metrics(new Limits(1 << 20, false), new SlowCallLog(Duration.ofHours(1)));

    @Test
    void totalsThatAreTooLowAreLeftOut() {
        assertThat(scrape(false)).contains("meander_cluster_items", "meander_cluster_splits_total");
        assertThat(scrape(true))
                .contains("meander_cluster_version")
                .doesNotContain("meander_cluster_items", "meander_cluster_splits_total");
    }

    private String scrape(boolean partial) {
        ClusterStatus status =
                ClusterStatus.newBuilder().setCurrent(true).setPartial(partial).build();
        return new String(metrics.scrape(status, true, new StageTimes<>(ClientStage.class)), UTF_8);
    }
}
