package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchOutcomeTest {
    private static final String BATCH = "{\"writes\": [{\"id\": \"bad\"}, {\"id\": \"a\", \"lat\": 1, \"lon\": 2}]}";

    @Test
    void aBatchCountsAsFailedIfTheClusterFailsAnyOfItsWrites() throws IOException {
        try (Rig rig = new Rig(1, Map.of())) {
            rig.cluster.kill();
            try (Gateway gateway = rig.gateway(Duration.ofSeconds(1), 64 << 20)) {
                Http http = new Http(gateway);
                assertThat(http.send("POST", "/v1/batch", BATCH).ok().findValuesAsString("code"))
                        .containsExactly("invalid", "unavailable");
                assertThat(http.get("/metrics").body())
                        .contains("request_seconds_count{call=\"batch\",outcome=\"unavailable\",protocol=\"http\"} 1")
                        .doesNotContain("call=\"batch\",outcome=\"ok\"");
            }
        }
    }
}
