package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Rig.Shared.class)
class RequestIdsTest {
    private static final Pattern RETURNED = Pattern.compile("x-request-id: (.*)");

    @Test
    void aServersLogNamesTheIdThatTheCallerGaveTheGateway() throws IOException {
        try (Rig own = new Rig(1, Map.of())) {
            own.cluster.stopNode("n1");
            own.cluster.prefix("n1", List.of("sh", "-c", "exec \"$@\" --slow-call-ms=0", "-"));
            own.cluster.startNode("n1");

            awaitLine(own, "write", "PUT", Http.item("traced", "a"), "{'lat':1,'lon':2}");
            awaitLine(own, "query", "GET", "/v1/near?lat=1&lon=2&radius_m=9", "");
            awaitLine(own, "locate", "GET", Http.item("traced", "a"), "");
            own.http
                    .send("DELETE", "/v1/layers/traced", "", "X-Request-Id", "drop\"1")
                    .ok();
            assertThat(log(own)).containsPattern("Drop of the layer \"traced\" .*, request \"drop.+1\"");
        }
    }

    /** Repeats the call until it gets one of the few lines that a second has. */
    private static void awaitLine(Rig rig, String call, String method, String path, String body) {
        Pattern line = Pattern.compile("\"call\":\"%s\".*\"request_ids\":\\[\"my-%1$s\"]".formatted(call));
        Rig.await(call + " is logged", () -> {
            rig.http.send(method, path, body, "X-Request-Id", "my-" + call);
            return line.matcher(log(rig)).find();
        });
    }

    @Test
    void everyReplyHasTheCallersIdOrElseANewOne(Rig rig) throws IOException {
        StringBuilder requests = new StringBuilder();
        for (String id : List.of("mine", "has a space", "x".repeat(129))) {
            requests.append("GET /nowhere HTTP/1.1\r\nHost: localhost\r\nX-Request-Id: " + id + "\r\n\r\n");
        }
        requests.append("GET /v1/near?lat=1&lon=2&radius_m=9 HTTP/1.1\r\nHost: localhost\r\n\r\n");

        List<String> returned = RETURNED.matcher(Http.raw(rig.http.port(), requests.toString()))
                .results()
                .map(found -> found.group(1))
                .toList();

        assertThat(returned).hasSize(4).startsWith("mine").doesNotHaveDuplicates();
        assertThat(returned.subList(1, 4)).allMatch(id -> id.matches("[0-9a-f]{16}"));
    }

    @Test
    void explainGivesTheTimeOfEachStageOnTheShortPathAndOnTheLong(Rig rig) {
        Rig.fill(rig.client, "staged", 4000, 33, 33, "v".repeat(200));
        for (String size : List.of("radius_m=5000", "radius_m=500000")) {
            long began = System.nanoTime();
            JsonNode explain = rig.http
                    .get("/v1/near?layer=staged&lat=33.5&lon=33.5&explain=true&" + size)
                    .ok()
                    .get("explain");

            JsonNode stages = explain.get("stages_ms");
            double total = stages.get("total").asDouble();
            assertThat(total).isLessThan((System.nanoTime() - began) / 1e6);
            assertThat(stages.valueStream().mapToDouble(JsonNode::asDouble).sum() - total)
                    .isCloseTo(total, within(0.01));
            assertThat(stages.valueStream()).allMatch(stage -> stage.asDouble() >= 0);
            assertThat(stages.get("search").asDouble()).isPositive();
            assertThat(rig.cluster.names())
                    .contains(explain.get("slowest_server").asString());
        }
    }

    private static String log(Rig rig) {
        try {
            return Files.readString(rig.cluster.log("n1"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
