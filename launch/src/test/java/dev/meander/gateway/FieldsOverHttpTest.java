package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Fields, patches, expiry, pages, polygons and layers, on real servers. */
@ExtendWith(Rig.Shared.class)
class FieldsOverHttpTest {
    private record Bike(String id, double lat, double lon, int battery) {
        double meters() {
            return Geo.distanceMeters(-33.5, 18.5, lat, lon);
        }
    }

    private final Rig rig;
    private final Http http;

    FieldsOverHttpTest(Rig rig) {
        this.rig = rig;
        this.http = rig.http;
    }

    @Test
    void aDeleteMayCarryTheEmptyFieldsThatGeneratedClientsSend() {
        http.send("PUT", Http.item("generated", "a"), "{'lat':1,'lon':2}").ok();
        String delete = "{'op':'delete','layer':'generated','id':'a','fields':{},'where':[],'add':{}}";

        assertThat(http.send("POST", "/v1/batch", "{'writes':[" + delete + "]}").body())
                .contains("\"deleted\":true");
    }

    @Test
    void aPatchChangesOnlyWhatItNames() {
        String path = Http.item("patched", "a");
        http.send("PATCH", path, "{'lat':1,'lon':2}").isError(404, "not_found", "patched/a");
        http.send("PUT", path, "{'lat':1,'lon':2,'value':'v','fields':{'n':80,'s':'free','ok':true},'ttl_s':600}")
                .ok();
        http.send("PATCH", path, "{'lat':-40,'lon':170}").ok();
        http.send("PATCH", path + "?where=s=free", "{'fields':{'s':'taken','ok':null,'km':0.5}}")
                .ok();
        http.send("PATCH", path + "?where=s=free", "{'value':'late'}").isError(409, "conflict", "condition");
        http.send("DELETE", path + "?where=n%3E80", "").isError(409, "conflict", "condition");
        String fourteen = IntStream.range(0, 14).mapToObj(i -> "'f" + i + "':1").collect(Collectors.joining(","));
        http.send("PATCH", path, "{'fields':{" + fourteen + "}}").isError(413, "too_large", "16 fields");

        JsonNode item = http.get(path).ok();
        assertThat(item.get("fields")).hasToString("{\"km\":0.5,\"n\":80,\"s\":\"taken\"}");
        assertThat(item.get("value").asString()).isEqualTo("v");
        assertThat(item.get("lon").asDouble()).isEqualTo(170);
        assertThat(item.get("ttl_s").asDouble()).isBetween(500.0, 601.0);
        http.send("PUT", path, "{'lat':1,'lon':2}").ok();
        assertThat(http.get(path).ok().propertyNames()).doesNotContain("fields", "ttl_s");
    }

    @Test
    void aSearchShowsEveryKindOfFieldAsAGetDoes() {
        List<String> bodies = List.of(
                "'fields':{'a':-7,'b':0.1,'c':70000,'d':9007199254740993,'e':1e300,'f':false,'g':true,'h':'','i':'é\\n'}",
                "'fields':{'only':1},'ttl_s':600",
                "'ttl_s':600",
                "'value':'no fields'");
        for (int i = 0; i < bodies.size(); i++) {
            http.send("PUT", Http.item("kinds", "i" + i), "{'lat':7,'lon':7," + bodies.get(i) + "}")
                    .ok();
        }

        JsonNode found =
                http.get("/v1/near?lat=7&lon=7&radius_m=1&layer=kinds").ok().get("items");

        assertThat(found).hasSize(bodies.size()).allSatisfy(item -> {
            JsonNode got =
                    http.get(Http.item("kinds", item.get("id").asString())).ok();
            assertThat(String.valueOf(item.get("fields"))).isEqualTo(String.valueOf(got.get("fields")));
            assertThat(item.has("ttl_s")).isEqualTo(got.has("ttl_s"));
        });
    }

    @Test
    void badInputIsNamed() {
        String path = Http.item("refused", "a");
        http.send("PATCH", path, "{'lat':1}").isInvalid("lon is missing");
        http.send("PUT", path, "{'lat':1,'lon':2,'fields':{'a':[1]}}").isInvalid("field a must be");
        http.send("PUT", path, "{'lat':1,'lon':2,'fields':{'a-b':1}}").isInvalid("letters");
        http.send("PUT", path, "{'lat':1,'lon':2,'ttl_s':0}").isInvalid("time to live");
        http.send("PUT", path, "{'lat':1,'lon':2,'ttl_s':1e300}").isInvalid("100 years");
        http.get("/v1/near?lat=0&lon=0&radius_m=1&where=battery").isInvalid("battery>30");
        http.get("/v1/near?lat=0&lon=0&radius_m=1&limit=1&after=x").isInvalid("cursor");
        http.send("POST", "/v1/within", "{'type':'Point','coordinates':[0,0]}").isInvalid("Polygon");
        http.send("POST", "/v1/within", polygon("[0,0],[1,0],[1,1],[0,1]")).isInvalid("not closed");
        http.send("POST", "/v1/within", polygon("[0,0],[1,1],[1,0],[0,1],[0,0]"))
                .isInvalid("intersects itself");
        http.send("POST", "/v1/within", polygon("[1,2],".repeat(100_001) + "[1,2]"))
                .isError(413, "too_large", "32000 vertices");
        assertThat(http.send(
                                "POST",
                                "/v1/batch",
                                "{'writes':[{'id':'a','op':'patch','fields':{'a':{'b':[]}},'where':[{}]},{'layer':'refused','id':'b','lat':1,'lon':2}]}")
                        .ok()
                        .get("failed")
                        .asInt())
                .isOne();
    }

    @Test
    void aPatchRefusesANullThatWouldDoNothing() {
        String path = Http.item("nulls", "a");
        http.send("PUT", path, "{'lat':1,'lon':2,'value':null,'fields':null}").ok();
        http.send("PATCH", path, "{'value':null}").isInvalid("value cannot be null");
        http.send("PATCH", path, "{'fields':null}").isInvalid("fields cannot be null");
        http.send("PATCH", path, "{'value':null,'value_base64':'AA=='}").ok();
    }

    @Test
    void wholeNumbersAreExactInRepliesSearchesAndConditionalWrites() {
        List<Long> owners =
                List.of(9007199254740992L, 9007199254740993L, Long.MAX_VALUE - 1, Long.MAX_VALUE, Long.MIN_VALUE);
        for (long owner : owners) {
            http.send("PUT", Http.item("owned", "i" + owner), "{'lat':1,'lon':2,'fields':{'user':" + owner + "}}")
                    .ok();
        }
        String search = "/v1/near?layer=owned&lat=1&lon=2&radius_m=1&where=";
        for (long owner : owners) {
            assertThat(http.get(Http.item("owned", "i" + owner)).ok().get("fields"))
                    .hasToString("{\"user\":" + owner + "}");
            assertThat(rig.client.get("owned", "i" + owner).orElseThrow().fields())
                    .containsEntry("user", owner);
            assertThat(http.get(search + "user=" + owner).ids()).containsExactly("i" + owner);
            assertThat(http.get(search + "user%3E" + owner).ids()).hasSize((int)
                    owners.stream().filter(other -> other > owner).count());
        }
        String path = Http.item("owned", "i9007199254740993");
        http.send("DELETE", path + "?where=user=9007199254740992", "").isError(409, "conflict", "condition");
        http.send("PATCH", path, "{'fields':{'user':18446744073709551615}}").isInvalid("exactly");
        assertThat(http.get(search + "user=18446744073709551615").ids()).isEmpty();
        http.get(search + "user%3E18446744073709551615").isInvalid("exactly");
        assertThat(http.send(
                                "POST",
                                "/v1/batch",
                                "{'writes':[{'layer':'owned','id':'a','fields':{'n':1e999,'m':1},'lat':3,'lon':3},{'layer':'owned','id':'b','lat':3,'lon':3}]}")
                        .ok()
                        .get("failed")
                        .asInt())
                .isOne();
    }

    @Test
    void aConditionMeansWhatItSaysOrIsRefused() {
        http.send("PUT", Http.item("typed", "text"), "{'lat':1,'lon':2,'fields':{'user':'12345','free':true}}")
                .ok();
        http.send("PUT", Http.item("typed", "number"), "{'lat':1,'lon':2,'fields':{'user':12345}}")
                .ok();
        String search = "/v1/near?layer=typed&lat=1&lon=2&radius_m=1&where=";

        assertThat(http.get(search + "user=12345").ids()).containsExactlyInAnyOrder("text", "number");
        assertThat(http.get(search + "user=%2212345%22").ids()).containsExactly("text");
        assertThat(http.get(search + "free=True").ids()).containsExactly("text");
        http.get(search + "user==12345").isInvalid("operator");
        http.get(search + "user%3E1+AND+free=true").isInvalid("several conditions");
        http.send("DELETE", Http.item("typed", "text") + "?where=user!=12345", "")
                .isError(409, "conflict", "condition");
        http.send("DELETE", Http.item("typed", "text") + "?where=user=12345", "")
                .ok();
    }

    @Test
    void aCursorIsGoodOnlyForItsOwnSearch() {
        IntStream.range(0, 5).forEach(i -> rig.client.put("paged", "i" + i, 1, i / 1000.0, new byte[0]));
        String near = "/v1/near?layer=paged&layer=none&lat=1&lon=0&radius_m=1000";
        String cursor = http.get(near + "&limit=2").ok().get("next").asString();
        String after = "&limit=9&after=" + cursor;

        assertThat(http.get(near + after).ids()).containsExactly("i2", "i3", "i4");
        for (String other : List.of(
                near.replace("lon=0", "lon=0.004"),
                near.replace("=1000", "=999"),
                near.replace("&layer=none", ""),
                near + "&where=n=1",
                "/v1/box?layer=paged&layer=none&lat=1&lon=0&radius_m=1000&south=0&north=2&west=-1&east=1")) {
            http.get(other + after).isInvalid("another search");
        }
        Search page = Search.circle(1, 0, 1000).nearest(9).after(cursor).layers("none", "paged");
        assertThat(rig.client.count(page.withoutValues())).isEqualTo(3);
        assertThat(rig.client.async().search(page.from(1, 1))).isCompletedExceptionally();

        // Release 0.4.0 gave only the bookmark, which follows the first 9 bytes, or 12 characters.
        assertThat(http.get(near + "&limit=9&after=" + cursor.substring(12)).ids())
                .containsExactly("i2", "i3", "i4");
    }

    @Test
    void ofManyRidersOneGetsTheBikeHoweverOftenItReports() {
        rig.client.write(Write.put("raced", "a", 1, 2, new byte[0]).fields(Map.of("state", "free")));
        List<Write> writes = IntStream.range(0, 40)
                .mapToObj(i -> i % 2 == 0
                        ? Write.patch("raced", "a").at(i, -i)
                        : Write.patch("raced", "a")
                                .fields(Map.of("state", "rider" + i))
                                .where("state=free"))
                .toList();
        try (MeanderClient other = rig.cluster.connect()) {
            CompletableFuture<List<Outcome>> theirs = other.async().batch(writes);
            assertThat(Stream.concat(rig.client.batch(writes).stream(), theirs.join().stream())
                            .filter(Outcome::saved))
                    .hasSize(41);
        }
    }

    @Test
    void anItemGoesWhenItsTimeIsUp() {
        String path = Http.item("fleeting", "a");
        long began = System.nanoTime();
        http.send("PUT", path, "{'lat':1,'lon':2,'ttl_s':1.5}").ok();
        Rig.await("the expiry", () -> http.get(path).status() == 404);
        assertThat(System.nanoTime() - began).isGreaterThan(1_500_000_000L);
        assertThat(rig.client.count("fleeting")).isZero();
    }

    @Test
    void filtersPagesAndShapesAgreeWithBruteForceUntilTheLayerIsDropped() {
        SplittableRandom random = new SplittableRandom(1);
        List<Bike> bikes = IntStream.range(0, 60_000)
                .mapToObj(i -> i % 50 == 0
                        ? new Bike("b" + i, -33.501, 18.5, random.nextInt(100))
                        : new Bike("b" + i, -34 + random.nextDouble(), 18 + random.nextDouble(), random.nextInt(100)))
                .toList();
        assertThat(rig.client.batch(bikes.stream()
                        .map(bike -> Write.put("fleet", bike.id, bike.lat, bike.lon, new byte[0])
                                .fields(Map.of("battery", bike.battery, "drained", 99 - bike.battery)))
                        .toList()))
                .allMatch(Outcome::saved);
        String from = "layer=fleet&lat=-33.5&lon=18.5";

        checkPages(
                bikes,
                bike -> bike.battery >= 30 && bike.meters() <= 8000,
                "GET",
                "/v1/near?radius_m=8000&where=battery%3E=30&" + from,
                "");
        checkPages(
                bikes,
                bike -> bike.battery == 7 && bike.lon >= 18.6,
                "GET",
                "/v1/box?south=-35&north=0&west=18.6&east=20&where=battery=7&" + from,
                "");
        // Meridians are great circles, and the other two edges are far from any bike.
        checkPages(
                bikes,
                bike -> bike.battery < 5 && bike.lon >= 18.1 && bike.lon <= 18.3,
                "POST",
                "/v1/within?where=battery%3C5&" + from,
                polygon("[18.1,-35],[18.3,-35],[18.3,-32],[18.1,-32],[18.1,-35]"));
        assertThat(http.get("/v1/count?radius_m=1e6&where=battery!=1&" + from)
                        .ok()
                        .get("count")
                        .asLong())
                .isEqualTo(bikes.stream().filter(bike -> bike.battery != 1).count());

        // No summary rules these out, so a server gives up, and the client reads on in pages.
        rig.client.write(Write.put("fleet", "odd", -10, 18, new byte[0]).fields(Map.of("battery", 99, "drained", 99)));
        assertThat(http.get("/v1/near?radius_m=2e7&limit=3&where=battery%3E60&where=drained%3E60&" + from)
                        .ids())
                .containsExactly("odd");

        assertThat(http.get("/v1/layers").ok().get("layers").valueStream().map(JsonNode::toString))
                .contains("{\"layer\":\"fleet\",\"count\":60001}");
        assertThat(http.send("DELETE", "/v1/layers/fleet", "").ok().get("count").asInt())
                .isEqualTo(60_001);
        assertThat(http.get("/v1/near?radius_m=2e7&" + from).ids()).isEmpty();
        assertThat(http.get("/v1/layers").ok().findValuesAsString("layer")).doesNotContain("fleet");
    }

    /** The figures are those of Valkey 9.1. */
    @Test
    void redisMovesKeepTheRestAndPolygonsAreValkeys() throws IOException {
        rig.client.write(Write.put("sicily", "Palermo", 0, 0, new byte[] {1}).fields(Map.of("n", 1)));
        String replies = Http.raw(
                rig.respPort(),
                "GEOADD sicily CH 13.361389 38.115556 Palermo 15.087269 37.502669 Catania 14 38.4 Sea\r\nGEOSEARCH sicily BYPOLYGON 3 12 38.5 16 37.5 14 36 ASC WITHDIST\r\n");
        assertThat(replies)
                .startsWith(":3")
                .containsSubsequence("*2", "Catania", "96855.5440", "Palermo", "102962.0328")
                .doesNotContain("Sea");
        Item moved = rig.client.get("sicily", "Palermo").orElseThrow();
        assertThat(moved.value()).containsExactly(1);
        assertThat(moved.fields()).isEqualTo(Map.of("n", 1.0));
    }

    private void checkPages(List<Bike> bikes, Predicate<Bike> matches, String method, String path, String body) {
        List<Bike> expected = bikes.stream().filter(matches).toList();
        List<JsonNode> found = new ArrayList<>();
        for (String after = ""; after != null; ) {
            JsonNode page = http.send(method, path + "&limit=37" + after, body).ok();
            page.get("items").forEach(found::add);
            assertThat(page.has("next")).isEqualTo(page.get("count").asInt() == 37);
            after = page.has("next") ? "&after=" + page.get("next").asString() : null;
        }
        assertThat(expected).hasSizeGreaterThan(100);
        assertThat(found.stream().map(item -> item.get("distance_m").asDouble()).toList())
                .isSorted();
        assertThat(found.stream().map(item -> item.get("id").asString()).sorted())
                .containsExactlyElementsOf(
                        expected.stream().map(Bike::id).sorted().toList());
        assertThat(http.send(method, path, body).ids()).hasSameSizeAs(expected);
    }

    private static String polygon(String ring) {
        return "{'coordinates':[[" + ring + "]],'type':'Polygon'}";
    }
}
