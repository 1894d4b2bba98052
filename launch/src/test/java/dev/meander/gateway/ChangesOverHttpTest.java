package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The change feed, on real servers. */
@ExtendWith(Rig.Shared.class)
class ChangesOverHttpTest {
    private final Http http;

    ChangesOverHttpTest(Rig rig) {
        this.http = rig.http;
    }

    @Test
    void aWaitEndsOnceItsCallerHasClosedItsSide() throws IOException {
        String target = "/v1/changes?layer=forsaken&wait_s=300&cursor=" + open("layer=forsaken");

        assertThat(Http.raw(http.port(), "GET " + target + " HTTP/1.1\r\nHost: localhost\r\n\r\n"))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void eachKindOfChangeComesInItsForm() {
        String cursor = open("layer=told");
        Instant began = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        String path = Http.item("told", "a");
        http.send("PUT", path, "{'lat':1,'lon':2,'value':'v','fields':{'n':80}}")
                .ok();
        String version = http.send("PATCH", path, "{'lat':-40,'lon':170}")
                .ok()
                .get("version")
                .asString();
        http.send("DELETE", path, "").ok();
        http.send("PUT", path, "{'lat':1,'lon':2}").ok();
        http.send("DELETE", "/v1/layers/told", "").ok();
        http.send("PUT", path, "{'lat':1,'lon':2,'ttl_s':1}").ok();

        JsonNode page = http.send("POST", "/v1/changes", "{'layer':['told'],'limit':6,'cursor':'" + cursor + "'}")
                .ok();
        assertThat(page.findValuesAsString("op")).containsExactly("put", "put", "delete", "put", "drop", "put");
        assertThat(page.findValuesAsString("time"))
                .hasSize(6)
                .isSorted()
                .allSatisfy(time -> assertThat(Instant.parse(time)).isBetween(began, Instant.now()));
        assertThat(((ObjectNode) page.at("/changes/1"))
                        .without("time")
                        .toString()
                        .replace('"', '\''))
                .isEqualTo("{'op':'put','layer':'told','id':'a','lat':-40.0,'lon':170.0,'version':'" + version
                        + "','value':'v','fields':{'n':80}}");
        assertThat(page.at("/changes/2").propertyNames()).containsExactly("op", "time", "layer", "id", "version");
        assertThat(page.at("/changes/4").propertyNames()).containsExactly("op", "time", "layer");
        assertThat(page("layer=told&wait_s=20", page.get("cursor").asString()).findValuesAsString("op"))
                .containsExactly("expire");
    }

    @Test
    void slicesOfASnapshotHaveEachItemOnce() {
        List<String> ids = IntStream.range(0, 50).mapToObj(Integer::toString).toList();
        ids.forEach(id -> http.send("PUT", Http.item("sliced", id), "{'lat':" + id + ",'lon':2}")
                .ok());

        List<String> given = new ArrayList<>();
        for (int slice = 0; slice < 3; slice++) {
            String query = "layer=sliced&limit=7&slice=" + slice + "/3";
            JsonNode page = http.get("/v1/changes?start=snapshot&" + query).ok();
            for (;
                    !page.get("changes").isEmpty();
                    page = page(query, page.get("cursor").asString())) {
                given.addAll(page.findValuesAsString("id"));
            }
        }
        assertThat(given).containsExactlyInAnyOrderElementsOf(ids);
        assertThat(http.get("/v1/changes?start=snapshot&layer=sliced&south=3&west=0&north=4&east=5")
                        .ok()
                        .findValuesAsString("id"))
                .containsExactlyInAnyOrder("3", "4");
    }

    @Test
    void putsThatAreNotFoldedAllCome() {
        String cursor = open("layer=unfolded");
        String writes = IntStream.range(0, 20)
                .mapToObj(i -> "{'layer':'unfolded','id':'a','lon':0,'lat':" + i + "}")
                .collect(Collectors.joining(","));
        JsonNode results = http.send("POST", "/v1/batch?fold=false", "{'writes':[" + writes + "]}")
                .ok();

        assertThat(page("layer=unfolded", cursor).findValuesAsString("version"))
                .isEqualTo(results.findValuesAsString("version"));
        assertThat(page("layer=unfolded&lat=7&lon=0&radius_m=5", cursor).findValuesAsString("lat"))
                .containsExactly("7.0");
    }

    @Test
    void badInputIsNamed() {
        String cursor = open("layer=one");
        http.get("/v1/changes?layer=other&cursor=" + cursor).isInvalid("another layer");
        http.get("/v1/changes?layer=one&cursor=x").isInvalid("malformed");
        http.get("/v1/changes?layer=one&start=snapshot&cursor=" + cursor).isInvalid("not both");
        http.get("/v1/changes?slice=4/4").isInvalid("no slice 4 of 4");
        http.get("/v1/changes?slice=4").isInvalid("0/4");
        http.get("/v1/changes?wait_s=1e30").isInvalid("from 0 to 300 s");
        http.get("/v1/changes?limit=0").isInvalid("limit");
        http.get("/v1/changes?lat=1&lon=2").isInvalid("radius_m is missing");
        http.send("POST", "/v1/changes", "{'layer':[]}").isInvalid("at least one");
        http.send("POST", "/v1/changes", "{'layers':'one'}").isInvalid("unknown parameter");
    }

    private String open(String query) {
        JsonNode page = http.get("/v1/changes?" + query).ok();
        assertThat(page.get("changes")).isEmpty();
        return page.get("cursor").asString();
    }

    private JsonNode page(String query, String cursor) {
        return http.get("/v1/changes?" + query + "&cursor=" + cursor).ok();
    }
}
