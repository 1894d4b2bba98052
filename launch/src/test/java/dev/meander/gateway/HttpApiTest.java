package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Item;
import dev.meander.protocol.ItemName;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Rig.Shared.class)
class HttpApiTest {
    private static final String HERE = "{'lat':1,'lon':2}";

    private final Rig rig;
    private final Http http;

    HttpApiTest(Rig rig) {
        this.rig = rig;
        this.http = rig.http;
    }

    @TestFactory
    Stream<DynamicTest> awkwardGeometry() throws IOException {
        return Files.readAllLines(Path.of("../geo/src/test/resources/geometry.jsonl")).stream()
                .map(Http.JSON::readTree)
                .map(test -> DynamicTest.dynamicTest(test.get("name").asString(), () -> check(test)));
    }

    private void check(JsonNode test) {
        String layer = test.get("name").asString();
        for (JsonNode item : test.path("items")) {
            put(layer, item).ok();
        }
        if (test.has("put")) {
            put(layer, test.get("put")).isInvalid("must be");
            assertThat(http.get(Http.item(layer, test.at("/put/id").asString())).status())
                    .isEqualTo(404);
            return;
        }
        StringBuilder near = new StringBuilder("/v1/near?layer=" + layer);
        test.get("query").forEachEntry((name, value) -> near.append("&" + name + "=" + value.asString()));
        if (!test.get("expect").isArray()) {
            http.get(near.toString()).isInvalid("");
            return;
        }
        List<String> expected =
                test.get("expect").valueStream().map(JsonNode::asString).toList();
        if (layer.equals("limit-cuts-through-a-tie")) {
            // The case shows one of several right answers. Ours takes tied items by key, so no layout changes it.
            assertThat(http.get(near.toString().replaceFirst("limit=\\d+", "sort=distance"))
                            .ids())
                    .startsWith(expected.toArray(String[]::new));
            JsonNode tie = test.at("/items/0");
            List<String> chosen = test.get("items")
                    .valueStream()
                    .filter(item -> item.get("lat").equals(tie.get("lat"))
                            && item.get("lon").equals(tie.get("lon")))
                    .map(item -> item.get("id").asString())
                    .sorted(Comparator.comparing(id -> ItemName.of(layer.getBytes(UTF_8), id.getBytes(UTF_8))
                            .groundKey(0)))
                    .limit(expected.size() - 1)
                    .sorted()
                    .toList();
            assertThat(http.get(near.toString()).ids())
                    .containsExactlyElementsOf(Stream.concat(Stream.of(expected.getFirst()), chosen.stream())
                            .toList());
        } else {
            assertThat(http.get(near + "&sort=distance").ids()).isEqualTo(expected);
            assertThat(http.get(near.toString()).ids()).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private Http.Response put(String layer, JsonNode item) {
        return http.send("PUT", Http.item(layer, item.get("id").asString()), item.toString());
    }

    @Test
    void namesThatClientsTakeOutOfAPathCanBeGivenInTheQuery() {
        String item = "/v1/layers/-/items/-?layer=.&id=..";
        http.send("PUT", item, "{'lat':1,'lon':2}").ok();
        assertThat(rig.client.get(".", "..")).isPresent();
        assertThat(http.get(item).ok().get("id").asString()).isEqualTo("..");
        assertThat(http.get("/v1/layers/-/items?layer=.").ids()).containsExactly("..");
        assertThat(http.get("/v1/layers/-/items/-?layer=.").status()).isEqualTo(404);
        http.get("/v1/layers/-/items/other?layer=.&id=..").isInvalid("unknown parameter");
        http.send("DELETE", "/v1/layers/-?layer=.", "").ok();
        assertThat(rig.client.get(".", "..")).isEmpty();
    }

    @Test
    void namesAndValuesComeBackAsGiven() {
        String layer = "a/b +%?";
        for (String id : List.of("x/y", "1+1", "1 1", "%2F", "?#&=", "\"\\\n", "😀", "é".repeat(256))) {
            String version = http.send("PUT", Http.item(layer, id), "{'lat':-0.1,'lon':1e-7,'value':'é\\u0000'}")
                    .ok()
                    .get("version")
                    .asString();
            assertThat(rig.client.get(layer, id))
                    .contains(new Item(layer, id, -0.1, 1e-7, "é\0".getBytes(UTF_8), Long.parseLong(version)));
            assertThat(http.get(Http.item(layer, id)).ok().get("id").asString()).isEqualTo(id);
        }
        assertThat(http.get(Http.item(layer, "") + "1+1").ok().get("id").asString())
                .isEqualTo("1+1");
        assertThat(http.get("/v1/near?lat=0&lon=0&radius_m=2e4&layer=" + URLEncoder.encode(layer, UTF_8))
                        .ids())
                .hasSize(8);
    }

    @Test
    void theLargestBinaryValue() {
        byte[] value = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(value);
        String encoded = Base64.getEncoder().encodeToString(value);
        http.send("PUT", Http.item("binary", "a"), "{'lat':1,'lon':2,'value_base64':'" + encoded + "'}")
                .ok();
        JsonNode found =
                http.get("/v1/near?lat=1&lon=2&radius_m=0&layer=binary").ok();
        assertThat(found.at("/items/0/value_base64").asString()).isEqualTo(encoded);
        assertThat(found.at("/items/0").has("value")).isFalse();
        assertThat(http.get(Http.item("binary", "a")).ok().get("value_base64").asString())
                .isEqualTo(encoded);
    }

    @Test
    void oneRiderGetsTheBike() {
        String bike = Http.item("bikes", "b1");
        http.send("PUT", bike + "?if_present=true", HERE).isError(409, "conflict", "");
        String version = http.send("PUT", bike + "?if_absent=true", HERE)
                .ok()
                .get("version")
                .asString();
        http.send("PUT", bike + "?if_absent=true", HERE).isError(409, "conflict", "");
        List<Integer> statuses = IntStream.range(0, 8)
                .parallel()
                .mapToObj(rider ->
                        http.send("PUT", bike + "?if_version=" + version, HERE).status())
                .toList();
        assertThat(statuses).containsOnlyOnce(200).containsOnly(200, 409);
        http.send("DELETE", bike + "?if_version=" + version, "").isError(409, "conflict", "");
        assertThat(http.send("DELETE", bike, "").body()).isEqualTo("{\"deleted\":true}");
        assertThat(http.send("DELETE", bike, "").body()).isEqualTo("{\"deleted\":false}");
        http.get(bike).isError(404, "not_found", "b1");
    }

    @Test
    void aBatchHasAResultForEachWrite() {
        JsonNode reply = http.send("POST", "/v1/batch", """
                {'writes': [{'layer':'batch','id':'a','lat':1,'lon':2}, {'layer':'batch','id':'b','lat':[91],'lon':2},
                  7, {'layer':'batch','id':'a','lat':1,'lon':2,'if_absent':true},
                  {'layer':'batch','id':'a','op':'delete'}, {'layer':'batch','id':'c','lat':1,'lon':2}]}""").ok();
        assertThat(reply.get("results")
                        .valueStream()
                        .map(result -> result.has("error")
                                ? result.at("/error/code").asString()
                                : result.propertyNames().iterator().next()))
                .containsExactly("version", "invalid", "invalid", "conflict", "deleted", "version");
        assertThat(reply.get("failed").asInt()).isEqualTo(3);
        assertThat(http.get("/v1/near?lat=1&lon=2&radius_m=1&layer=batch").ids())
                .containsExactly("c");
        assertThat(http.send("POST", "/v1/batch", "{'writes':[]}").ok().get("results"))
                .isEmpty();
    }

    @Test
    void boxesCountsAndOtherShapesOfAnswer() {
        rig.client.put("west", "w", 10, 179.5, "text".getBytes(UTF_8));
        rig.client.put("east", "e", 11, -179.5, new byte[0]);
        rig.client.put("east", "far", 10, 0, new byte[0]);
        String box = "?south=10&west=179&north=11&east=-179&layer=west&layer=east";
        assertThat(http.get("/v1/box" + box).ids()).containsExactlyInAnyOrder("w", "e");
        assertThat(http.get("/v1/count" + box).body()).isEqualTo("{\"count\":2}");
        assertThat(http.get("/v1/count?lat=0&lon=0&radius_m=1e9&layer=east").body())
                .isEqualTo("{\"count\":2}");

        String near = "/v1/near?lat=10&lon=179.5&radius_m=5&layer=west";
        assertThat(http.get(near).body().replace('"', '\''))
                .isEqualTo("{'items':[{'layer':'west','id':'w','lat':10.0,'lon':179.5,'distance_m':0.0,"
                        + "'value':'text'}],'count':1}");
        assertThat(http.get(near + "&format=geojson&values=false").body().replace('"', '\''))
                .isEqualTo("{'type':'FeatureCollection','features':[{'type':'Feature','properties':{'layer':'west',"
                        + "'id':'w','distance_m':0.0},'geometry':{'type':'Point','coordinates':[179.5,10.0]}}],"
                        + "'count':1}");
        assertThat(http.get(near + "&versions=true").ok().at("/items/0/version"))
                .isEqualTo(http.get(Http.item("west", "w")).ok().get("version"));
        JsonNode explain = http.get(near + "x&explain=true").ok().get("explain");
        assertThat(explain.get("ranges")).isNotEmpty();
        assertThat(explain.at("/servers/0").asString()).isIn(rig.cluster.names());
    }

    @Test
    void pipelinedRequestsTakeEffectAndAreAnsweredInOrder() throws IOException {
        String path = Http.item("pipeline", "a");
        StringBuilder requests = new StringBuilder();
        for (int lat = 0; lat < 50; lat++) {
            String body = "{\"lat\":" + lat + ",\"lon\":0}";
            requests.append("PUT " + path + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length()
                            + "\r\n\r\n" + body)
                    .append("GET /nowhere HTTP/1.1\r\nHost: localhost\r\n\r\nGET " + path
                            + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
        }
        String replies = Http.raw(http.port(), requests.toString());
        assertThat(Pattern.compile("HTTP/1.1 (\\d+)|\"lat\":(\\d+)")
                        .matcher(replies)
                        .results()
                        .map(found -> Integer.valueOf(found.group(found.group(1) == null ? 2 : 1))))
                .isEqualTo(IntStream.range(0, 50)
                        .boxed()
                        .flatMap(lat -> Stream.of(200, 404, 200, lat))
                        .toList());
    }

    @Test
    void closingLetsARequestInProgressFinish() throws IOException {
        Gateway gateway = rig.gateway(Duration.ofSeconds(10), 1 << 20);
        String body = HERE.replace('\'', '"');
        String put = "PUT " + Http.item("closing", "a") + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body;
        try (Socket socket = Http.open(gateway.httpAddress().getPort(), put.repeat(20))) {
            InputStream in = socket.getInputStream();
            assertThat(in.read()).isEqualTo('H');
            gateway.close();
            assertThat(new String(in.readAllBytes(), UTF_8).split("version", -1))
                    .hasSize(21);
        }
    }

    @Test
    void statusMetricsAndProbes() {
        JsonNode status = http.get("/v1/status").ok();
        assertThat(status.get("nodes").findValuesAsString("name")).isEqualTo(rig.cluster.names());
        assertThat(status.get("ranges").findValuesAsString("kind")).containsOnly("ground", "home", "control");
        assertThat(status.at("/ranges/0/replicas")).hasSize(3);
        http.get("/readyz").ok();
        assertThat(http.metric("meander_cluster_ranges")).isGreaterThanOrEqualTo(3);
        assertThat(http.metric("meander_node_up{node=\"n1\",zone=\"" + rig.cluster.zone("n1") + "\"}"))
                .isOne();
        assertThat(http.metric(
                        "meander_gateway_request_seconds_count{call=\"ready\",outcome=\"ok\",protocol=\"http\"}"))
                .isPositive();
    }

    @Test
    void theDescriptionListsExactlyTheParametersThatEachCallTakes() {
        JsonNode description = http.get("/openapi.json").ok();
        Map<String, String> calls = Map.of(
                "/v1/near", "?lat=0&lon=0&radius_m=1&",
                "/v1/box", "?south=0&west=0&north=1&east=1&",
                "/v1/status", "?");
        calls.forEach((path, query) -> {
            String message =
                    http.get(path + query + "x").json().at("/error/message").asString();
            assertThat(description
                            .get("paths")
                            .get(path)
                            .at("/get/parameters")
                            .valueStream()
                            .map(each -> each.has("$ref")
                                    ? description.at(each.get("$ref").asString().substring(1))
                                    : each)
                            .map(each -> each.get("name").asString()))
                    .containsExactlyInAnyOrder(
                            message.replaceFirst(".* takes ", "").split(", "));
        });
        assertThat(description.findValuesAsString("$ref"))
                .noneMatch(reference -> description.at(reference.substring(1)).isMissingNode());
    }
}
