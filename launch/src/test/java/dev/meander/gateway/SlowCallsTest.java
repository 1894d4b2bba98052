package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.net.Security;
import dev.meander.net.SlowCallLog;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/** A gateway for which every call is slow. */
@ExtendWith(Rig.Shared.class)
class SlowCallsTest {
    private static final String LAYER = "slow\"}\nWARN another line";

    private final Queue<String> lines = new ConcurrentLinkedQueue<>();

    @Test
    void theLogNamesCallerAndLayerAndNoItem(Rig rig) {
        GatewayConfig config = new GatewayConfig(
                        rig.cluster.addresses(), "127.0.0.1:0", "127.0.0.1:0", 1, Security.none())
                .withSlowCalls(new SlowCallLog(Duration.ZERO, lines::add));
        try (Gateway gateway = Gateway.start(config);
                Jedis redis = new Jedis("127.0.0.1", gateway.respAddress().getPort())) {
            Http http = new Http(gateway);
            JsonNode put = logged(
                    "put",
                    () -> http.send(
                            "PUT",
                            Http.item(LAYER, "secret"),
                            "{'lat': 1, 'lon': 2}",
                            "X-Request-Id",
                            "put-1",
                            "User-Agent",
                            "app/1",
                            "X-Forwarded-For",
                            "192.0.2.1"));
            assertThat(put.get("caller").asString()).matches("127\\.0\\.0\\.1:\\d+");
            assertThat(put.get("forwarded_for").asString()).isEqualTo("192.0.2.1");
            assertThat(put.at("/request_ids/0").asString()).isEqualTo("put-1");
            assertThat(put.get("agent").asString()).isEqualTo("app/1");
            assertThat(put.at("/layers/0").asString()).isEqualTo(LAYER);

            assertThat(logged("near", () -> http.get("/v1/near?lat=1&lon=2&radius_m=x&layer=a&layer=b"))
                            .toString())
                    .contains("\"outcome\":\"invalid\"", "\"layers\":[\"a\",\"b\"]");
            String batch = "{'writes': [{'layer': 'slow', 'id': 'secret', 'op': 'delete'}]}";
            assertThat(logged("batch", () -> http.send("POST", "/v1/batch", batch))
                            .at("/layers/0")
                            .asString())
                    .isEqualTo("slow");

            redis.clientSetname("worker-7");
            JsonNode geopos = logged("geopos", () -> redis.geopos(LAYER, "secret"));
            assertThat(geopos.get("agent").asString()).isEqualTo("worker-7");
            assertThat(geopos.at("/layers/0").asString()).isEqualTo(LAYER);

            assertThat(lines).noneMatch(line -> line.contains("\n") || line.contains("secret"));
            assertThat(http.metric("meander_gateway_slow_calls_total")).isGreaterThanOrEqualTo(lines.size() - 1);
        }
    }

    /** Repeats the call until it gets one of the few lines that a second has. */
    private JsonNode logged(String name, Runnable call) {
        String mark = "\"call\":\"" + name + "\"";
        Rig.await(name + " is logged", () -> {
            call.run();
            return lines.stream().anyMatch(line -> line.contains(mark));
        });
        String line =
                lines.stream().filter(each -> each.contains(mark)).findFirst().orElseThrow();
        return Http.JSON.readTree(line.substring(line.indexOf('{')));
    }
}
