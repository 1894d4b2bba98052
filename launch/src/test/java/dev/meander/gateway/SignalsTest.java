package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What monitoring is told while a cluster fails. */
class SignalsTest {
    @Test
    void whatIsUnknownIsLeftOutAndWhatAlertsNeedStays() throws IOException {
        try (Rig rig = new Rig(3, Map.of())) {
            List<String> names = rig.cluster.names();
            names.subList(1, 3).forEach(rig.cluster::killNode);
            Rig.await(
                    "a server answers without the control range",
                    () -> scrape(rig).matches("(?s).*meander_cluster_current 0.*meander_cluster_reachable 1.*"));
            assertThat(scrape(rig))
                    .contains("meander_cluster_serving 0")
                    .doesNotContain("meander_cluster_items", "meander_node_", "meander_range_");
            assertThat(rig.client.status().getProblemsList())
                    .extracting(ClusterStatus.Problem::getWhat)
                    .anyMatch(what -> what.contains("queries and writes fail"));

            rig.cluster.killNode(names.getFirst());
            assertThat(scrape(rig))
                    .contains("meander_cluster_reachable 0", "meander_cluster_serving 0", "meander_cluster_problems 1");
        }
    }

    private static String scrape(Rig rig) {
        return rig.http.get("/metrics").body();
    }
}
