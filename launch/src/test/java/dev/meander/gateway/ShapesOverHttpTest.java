package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Rig.Shared.class)
class ShapesOverHttpTest {
    private static final String WEST =
            "{'type':'Polygon','coordinates':[[[60.0,-60.0],[62.0,-60.0],[62.0,-58.0],[60.0,-58.0],[60.0,-60.0]]]}";
    private static final String EAST = WEST.replace("[62.0", "[63.0").replace("[60.0", "[61.0");

    private final Http http;

    ShapesOverHttpTest(Rig rig) {
        this.http = rig.http;
    }

    @Test
    void aShapeIsFoundByItsOutlineAndIsAPointToOtherSearches() {
        String path = Http.item("districts", "d");
        String cursor =
                http.get("/v1/changes?layer=districts").ok().get("cursor").asString();
        http.send("PUT", path, "{'geometry':" + WEST + ",'value':'v','fields':{'n':1}}")
                .ok();

        JsonNode item = http.get(path).ok();
        assertThat(item.get("geometry")).hasToString(WEST.replace('\'', '"'));
        assertThat(item.get("lat").asDouble()).isBetween(-59.1, -58.9);
        assertThat(http.get("/v1/changes?layer=districts&wait_s=20&cursor=" + cursor)
                        .ok()
                        .at("/changes/0/geometry"))
                .isEqualTo(item.get("geometry"));
        JsonNode point = http.get("/v1/near?layer=districts&lat=-59&lon=61&radius_m=9000")
                .ok()
                .at("/items/0");
        assertThat(point.propertyNames()).containsExactly("layer", "id", "lat", "lon", "distance_m", "value", "fields");
        assertThat(point.get("value").asString()).isEqualTo("v");
        assertThat(ids("districts", 60.5, "&where=n=1")).containsExactly("d");
        assertThat(ids("districts", 60.5, "&filter=n%3E1")).isEmpty();
        assertThat(ids("districts", 62.5, "")).isEmpty();
        assertThat(lookUp("districts", 60.5, "&geometry=true").at("/items/0/geometry"))
                .isEqualTo(item.get("geometry"));
    }

    @Test
    void aPatchChangesTheOutlineOrTheValueAndKeepsTheOther() {
        String path = Http.item("parks", "p");
        http.send("PUT", path, "{'lat':1,'lon':2,'value':'first','fields':{'n':1}}")
                .ok();
        http.send("PATCH", path, "{'geometry':" + WEST + "}").ok();
        assertThat(lookUp("parks", 60.5, "").at("/items/0/value").asString()).isEqualTo("first");
        assertThat(http.get(path).ok().get("lat").asDouble()).isEqualTo(1);

        String large = "x".repeat(1 << 20);
        http.send("PATCH", path, "{'value':'" + large + "'}").ok();
        assertThat(http.send("PATCH", path, "{'geometry':" + EAST + ",'add':{'n':1}}")
                        .ok()
                        .get("fields"))
                .hasToString("{\"n\":2}");
        assertThat(ids("parks", 60.5, "")).isEmpty();
        assertThat(lookUp("parks", 62.5, "").at("/items/0/value").asString()).isEqualTo(large);

        http.send("PATCH", path, "{'geometry':null}").ok();
        assertThat(ids("parks", 62.5, "")).isEmpty();
        assertThat(http.get(path).ok().get("value").asString()).isEqualTo(large);
    }

    @Test
    void aWriteCanRequireAPositionInsideOrOutsideShapes() {
        http.send("PUT", Http.item("service", "s"), "{'geometry':" + WEST + "}").ok();
        http.send("PUT", Http.item("no-parking", "z7"), "{'geometry':" + EAST + "}")
                .ok();
        String bike = Http.item("parked", "b");
        String rules = "?inside=service&outside=no-parking";
        http.send("PUT", bike + rules, "{'lat':-59,'lon':60.5}", "Idempotency-Key", "k")
                .ok();

        Http.Response inTheWay = http.send("PATCH", bike + rules, "{'lat':-59,'lon':61.5}");
        inTheWay.isError(409, "conflict", "no-parking");
        assertThat(inTheWay.json().get("zones")).hasToString("[\"z7\"]");
        assertThat(inTheWay.json().at("/item/lon").asDouble()).isEqualTo(60.5);
        assertThat(http.send("PUT", bike + rules, "{'lat':0,'lon':0}").json().get("zones"))
                .isEmpty();
        http.send("PATCH", bike + "?outside=service", "{'value':'stays'}").isError(409, "conflict", "service");

        http.send("DELETE", "/v1/layers/service", "").ok();
        http.send("PATCH", bike + rules, "{'value':'stays'}").isError(409, "conflict", "no shape");
        assertThat(http.send("PUT", bike + rules, "{'lat':-59,'lon':60.5}", "Idempotency-Key", "k")
                        .ok()
                        .has("replayed"))
                .isTrue();
        http.send("PUT", bike, "{'lat':-59,'lon':60.5}", "Idempotency-Key", "k").isError(400, "invalid", "key");
    }

    @Test
    void aBadOutlineInABatchSpoilsOnlyItsOwnWrite() {
        String huge = IntStream.range(0, 90_000).mapToObj(i -> "[1,2]").collect(Collectors.joining(","));
        JsonNode reply = http.send(
                        "POST",
                        "/v1/batch",
                        "{'writes':[{'layer':'lots','id':'a','geometry':{'type':'Polygon','coordinates':[[" + huge
                                + "]]}},"
                                + "{'layer':'lots','id':'b','geometry':{'type':'LineString','coordinates':[[1,2],[3,4]]}},"
                                + "{'layer':'lots','id':'c','geometry':" + WEST + "}]}")
                .ok();

        assertThat(reply.findValuesAsString("code")).containsExactly("too_large", "invalid");
        assertThat(http.send("POST", "/v1/reads", "{'reads':[{'op':'containing','layer':'lots','lat':-59,'lon':61}]}")
                        .ok()
                        .findValuesAsString("id"))
                .containsExactly("c");
    }

    private JsonNode lookUp(String layer, double lon, String more) {
        return http.get("/v1/containing?layer=" + layer + "&lat=-59&lon=" + lon + more)
                .ok();
    }

    private List<String> ids(String layer, double lon, String more) {
        return lookUp(layer, lon, more).findValuesAsString("id");
    }
}
