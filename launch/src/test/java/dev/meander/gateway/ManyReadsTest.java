package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ItemKey;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.net.URLEncoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Rig.Shared.class)
class ManyReadsTest {
    private final Rig rig;
    private final Http http;

    ManyReadsTest(Rig rig) {
        this.rig = rig;
        this.http = rig.http;
    }

    @Test
    void eachResultIsTheSingleCallsReply() {
        fill("reads", 20, 3);
        String circle = "'layer':['reads'],'lat':7,'lon':8,'radius_m':5e4";
        String query = "?layer=reads&lat=7&lon=8&radius_m=5e4";
        String filter = "n IN (3,5,19) OR n BETWEEN 10 AND 11";
        JsonNode reply = http.send(
                        "POST",
                        "/v1/reads",
                        body(List.of(
                                "{'op':'get','layer':'reads','id':'i3'}",
                                "{'op':'near','limit':3,'filter':'" + filter + "'," + circle + "}",
                                "{'op':'get','layer':'reads','id':'i3','values':false}",
                                "{'op':'count'," + circle + "}",
                                "{'op':'get','layer':'reads','id':'none'}",
                                "{'op':'near','layer':[{'a':[]}],'lat':{},'lon':[]}",
                                "[1]",
                                "{'op':'get','layer':'reads','id':'i3','limit':1}",
                                "{'op':'put'}")))
                .ok();
        JsonNode results = reply.get("results");
        assertThat(results.get(0)).isEqualTo(http.get(Http.item("reads", "i3")).ok());
        String near = "/v1/near" + query + "&limit=3&filter=" + URLEncoder.encode(filter, UTF_8);
        assertThat(http.get(near).ids()).containsExactly("i3", "i5", "i10");
        assertThat(results.get(1)).isEqualTo(http.get(near).ok());
        assertThat(results.get(2))
                .isEqualTo(http.get(Http.item("reads", "i3") + "?values=false").ok());
        assertThat(results.get(3)).hasToString("{\"count\":20}");
        assertThat(results.findValuesAsString("code"))
                .containsExactly("not_found", "invalid", "invalid", "invalid", "invalid");
        assertThat(reply.get("failed").asInt()).isEqualTo(5);
        http.get("/v1/near" + query + "&filter=n=M").isInvalid("position 3");
    }

    @Test
    void thousandsComeInOrder() {
        fill("thousands", 3000, 3);
        List<String> ids =
                IntStream.range(0, 10_000).mapToObj(i -> "i" + i * 7 % 3000).toList();
        assertThat(rig.client.getAll(
                        ids.stream().map(id -> ItemKey.of("thousands", id)).toList()))
                .map(result -> result.get().orElseThrow().id())
                .isEqualTo(ids);
        List<Search> searches = IntStream.range(0, 1000)
                .mapToObj(i -> Search.circle(7 + i * 7 % 3000 / 100.0, 8, 10).layers("thousands"))
                .toList();
        assertThat(rig.client.searchAll(searches))
                .map(result -> result.get().items().getFirst().id())
                .isEqualTo(ids.subList(0, 1000));
    }

    @Test
    void limitsAreNamed() {
        fill("heavy", 1, 1 << 20);
        String get = "{'op':'get','layer':'heavy','id':'i0'}";
        assertThat(http.send("POST", "/v1/reads", body(List.of())).ok()).hasToString("{\"results\":[],\"failed\":0}");
        http.send("POST", "/v1/reads", body(Collections.nCopies(10_001, get))).isError(413, "too_large", "10000 reads");
        http.send("POST", "/v1/reads", body(Collections.nCopies(40, get))).isError(413, "too_large", "32 MiB");
    }

    private void fill(String layer, int count, int valueBytes) {
        assertThat(rig.client.batch(IntStream.range(0, count)
                        .mapToObj(i -> Write.put(
                                        layer,
                                        "i" + i,
                                        7 + i / 100.0,
                                        8,
                                        "v".repeat(valueBytes).getBytes(UTF_8))
                                .fields(Map.of("n", i)))
                        .toList()))
                .allMatch(Outcome::saved);
    }

    private static String body(List<String> reads) {
        return "{'reads':[" + String.join(",", reads) + "]}";
    }
}
