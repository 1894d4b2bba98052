package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.meander.client.Item;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Searches with an order or along a route, on real servers. */
@ExtendWith(Rig.Shared.class)
class RanksOverHttpTest {
    private static final String WESTWARD = "{'type':'LineString','coordinates':[[-179.99,0],[179.99,0]]}";

    private final Rig rig;
    private final Http http;

    RanksOverHttpTest(Rig rig) {
        this.rig = rig;
        this.http = rig.http;
    }

    private void put(String layer, String id, double lat, double lon, String fields) {
        http.send("PUT", Http.item(layer, id), "{'lat':" + lat + ",'lon':" + lon + ",'fields':{" + fields + "}}")
                .ok();
    }

    @Test
    void everyAreaGivesItsBestByAFieldAndThoseWithoutItLast() {
        put("rated", "none", 61, 61, "");
        put("rated", "text", 61.001, 61, "'r':'9'");
        put("rated", "far", 61.003, 61, "'r':4.5");
        put("rated", "near", 61.002, 61, "'r':4.5");
        put("rated", "odd", 61.005, 61, "'r':9007199254740993");
        put("rated", "even", 61.004, 61, "'r':9007199254740992");
        put("rated", "outside", 63, 61, "'r':1e300");
        String terms = "?layer=rated&lat=61&lon=61&order=";
        String square = "{'type':'Polygon','coordinates':[[[60,60],[62,60],[62,62],[60,62],[60,60]]]}";

        var best = http.get("/v1/near" + terms + "-r&radius_m=5000&limit=5");
        assertThat(best.ids()).containsExactly("odd", "even", "near", "far", "none");
        assertThat(best.ok().has("next")).isFalse();
        assertThat(http.get("/v1/box" + terms + "r&south=60&west=60&north=62&east=62&limit=3")
                        .ids())
                .containsExactly("near", "far", "even");
        assertThat(http.send("POST", "/v1/within" + terms + "-r&limit=1&where=r%3C5", square)
                        .ids())
                .containsExactly("near");
        assertThat(http.send("POST", "/v1/within" + terms + "r", square).ids())
                .containsExactly("near", "far", "even", "odd", "none", "text");
        List<Item> bare = rig.client
                .search(Search.circle(61, 61, 5000)
                        .layers("rated")
                        .orderBy("-r")
                        .limit(2)
                        .withoutFields())
                .items();
        assertThat(bare).map(item -> item.id() + item.fields()).containsExactly("odd{}", "even{}");
    }

    @Test
    void itemsComeInOrderAlongARouteAcrossTheAntimeridian() {
        put("stops", "last", 0, 179.9895, "'n':1");
        put("stops", "middle", 0.0005, 180, "'n':2");
        put("stops", "first", 0, -179.995, "'n':0");
        put("stops", "aside", 0.002, 180, "'n':3");
        String path = "/v1/along?layer=stops&radius_m=100";

        var all = http.send("POST", path, WESTWARD);
        assertThat(all.ids()).containsExactly("first", "middle", "last");
        JsonNode middle = all.ok().at("/items/1");
        assertThat(middle.get("distance_m").asDouble()).isCloseTo(55.6, within(0.01));
        assertThat(middle.get("along_m").asDouble()).isCloseTo(1111.95, within(0.01));
        assertThat(http.send("POST", path + "&limit=1&where=n%3E0", "{'type':'Feature','geometry':" + WESTWARD + "}")
                        .ids())
                .containsExactly("middle");
        assertThat(http.send("POST", path + "&limit=2&order=-n", WESTWARD).ids())
                .containsExactly("middle", "last");
        String longest = IntStream.range(0, 32_000)
                .mapToObj(i -> String.format(Locale.ROOT, "[%.7f,0]", Math.IEEEremainder(179.99 + i * 6e-7, 360)))
                .collect(Collectors.joining(",", "{'type':'LineString','coordinates':[", "]}"));
        assertThat(http.send("POST", path, longest).ids()).containsExactly("last", "middle", "first");

        JsonNode results = http.send(
                        "POST",
                        "/v1/reads",
                        "{'reads':[{'route':{'type':'Point'},'op':'along'},{'op':'along','radius_m':1},"
                                + "{'op':'along','layer':'stops','radius_m':100,'route':" + WESTWARD + "},"
                                + "{'op':'near','layer':'stops','lat':0,'lon':180,'radius_m':500,'order':'-n','limit':1}]}")
                .ok()
                .get("results");
        assertThat(results.at("/0/error/message").asString()).contains("LineString");
        assertThat(results.at("/1/error/message").asString()).contains("one route");
        assertThat(results.get(2)).isEqualTo(all.ok());
        assertThat(results.at("/3/items/0/id").asString()).isEqualTo("aside");
    }

    @Test
    void theBestComeWholeThoughTheyDoNotFitOneReply() {
        List<Write> puts = IntStream.range(0, 12)
                .mapToObj(i ->
                        Write.put("heavy", "h" + i, -61, 61, new byte[1 << 20]).fields(Map.of("n", i)))
                .toList();
        assertThat(rig.client.batch(puts)).allMatch(Outcome::saved);
        Search best = Search.circle(-61, 61, 10).layers("heavy").orderBy("-n");

        for (int limit : new int[] {10, 20_000}) {
            assertThat(rig.client.search(best.limit(limit)).items())
                    .allMatch(item -> item.value().length == 1 << 20)
                    .map(Item::id)
                    .hasSize(Math.min(12, limit))
                    .startsWith("h11", "h10", "h9");
        }
    }

    @Test
    void whatCannotBeMeantIsRefused() {
        String near = "/v1/near?lat=0&lon=0&radius_m=1&limit=1&order=";
        http.get(near + "a,b").isInvalid("letters");
        http.get(near + "-").isInvalid("letters");
        http.get(near + "a&sort=distance").isInvalid("either order or sort");
        put("paged", "a", 0, 0, "");
        String cursor = http.get("/v1/near?lat=0&lon=0&radius_m=1&limit=1")
                .ok()
                .get("next")
                .asString();
        http.get(near + "a&after=" + cursor).isInvalid("no pages");
        http.send("POST", "/v1/along", WESTWARD).isInvalid("radius_m");
        http.send("POST", "/v1/along?radius_m=1&lat=1", WESTWARD).isInvalid("lat");
        http.send("POST", "/v1/along?radius_m=1", "{'type':'LineString','coordinates':[[0,0]]}")
                .isInvalid("at least 2");
        http.send("POST", "/v1/along?radius_m=1", "{'type':'MultiLineString','coordinates':[]}")
                .isInvalid("at least 2");
        http.send("POST", "/v1/along?radius_m=1", "{'type':'MultiPoint','coordinates':[]}")
                .isInvalid("must be LineString");
        http.send(
                        "POST",
                        "/v1/along?radius_m=1",
                        "{'type':'LineString','coordinates':[" + "[1,2],".repeat(32_000) + "[1,2]]}")
                .isError(413, "too_large", "32000 vertices");
    }
}
