package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.client.Search;
import dev.meander.geo.Tile;
import dev.meander.net.Security;
import dev.meander.wire.VectorTile;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Rig.Shared.class)
class TilesTest {
    private static final String SITE = "https://maps.example.test";

    @Test
    void aGridAndATileCountWhatASearchFinds(Rig rig) throws Exception {
        Rig.fill(rig.client, "tiled", 20_000, 61, 101, "");
        Multiset<Tile> expected = HashMultiset.create();
        rig.client
                .search(Search.box(61.1, 101.1, 62, 102).layers("tiled"))
                .items()
                .forEach(item -> expected.add(Tile.of(12, item.lat(), item.lon())));

        Multiset<Tile> counted = HashMultiset.create();
        for (JsonNode cell : rig.http
                .get("/v1/grid?south=61.1&west=101.1&north=62&east=102&zoom=12&layer=tiled")
                .ok()
                .get("cells")) {
            Tile tile = new Tile(12, cell.get("x").asInt(), cell.get("y").asInt());
            assertThat(Tile.of(12, cell.get("lat").asDouble(), cell.get("lon").asDouble()))
                    .isEqualTo(tile);
            counted.add(tile, cell.get("count").asInt());
        }
        assertThat(counted).isEqualTo(expected);

        VectorTile.Layer layer = tile(rig, "tiled/2/3/1.mvt").getLayers(0);
        assertThat(layer.getKeysList()).containsExactly("count");
        assertThat(layer.getFeaturesList().stream()
                        .mapToLong(
                                feature -> layer.getValues(feature.getTags(1)).getWhole())
                        .sum())
                .isEqualTo(20_000);
    }

    @Test
    void aTileHasItsFewItemsAndNoneOfItsNeighbours(Rig rig) throws Exception {
        rig.http
                .send("PUT", Http.item("corner", "a"), "{'lat':0,'lon':-90,'fields':{'count':2.5,'free':true}}")
                .ok();

        VectorTile.Layer layer = tile(rig, "corner/1/0/1.mvt?where=free=true").getLayers(0);
        assertThat(layer.getName()).isEqualTo("corner");
        assertThat(layer.getKeysList()).containsExactly("id", "fields.count", "free");
        assertThat(layer.getValues(0).getText()).isEqualTo("a");
        assertThat(layer.getFeatures(0).getGeometryList()).containsExactly(9, 2 * 2048, 0);
        assertThat(tile(rig, "corner/1/0/0.mvt").getLayersList()).isEmpty();
        assertThat(tile(rig, "corner/1/0/1.mvt?where=free=false").getLayersList())
                .isEmpty();
    }

    @Test
    void aLargeNegativeNumberHasItsSignInTheHighBits(Rig rig) throws Exception {
        rig.http
                .send("PUT", Http.item("signed", "a"), "{'lat':1,'lon':2,'fields':{'n':-5000000000000000000}}")
                .ok();

        assertThat(tile(rig, "signed/0/0/0.mvt").getLayers(0).getValues(1).getNegative())
                .isEqualTo(-5000000000000000000L);
    }

    @Test
    void aBoxPastLongitude180IsWrapped(Rig rig) {
        rig.client.put("wrapped", "a", -70, 179.5, new byte[0]);
        rig.client.put("wrapped", "b", -70, -179.5, new byte[0]);
        for (String sides : List.of("west=179&east=181", "west=-181&east=-179", "west=-400&east=400")) {
            String box = "?south=-71&north=-69&layer=wrapped&" + sides;
            assertThat(rig.http.get("/v1/grid" + box + "&zoom=2").ok().findValuesAsString("x"))
                    .containsExactly("0", "3");
            assertThat(rig.http.get("/v1/box" + box).ids()).containsExactlyInAnyOrder("a", "b");
        }
    }

    @Test
    void badInputIsNamed(Rig rig) {
        String grid = "/v1/grid?south=0&west=0&north=1&east=1";
        rig.http.get(grid).isInvalid("zoom is missing");
        rig.http.get(grid + "&zoom=31").isInvalid("from 0 to 30");
        rig.http.get(grid + "&zoom=2.5").isInvalid("whole number");
        rig.http.get(grid + "&zoom=2&limit=1").isInvalid("unknown parameter");
        rig.http.get("/v1/tiles/a/2/4/0.mvt").isInvalid("from 0 to 3");
        rig.http.get("/v1/tiles/a/0/0/-1.mvt").isInvalid("from 0 to 0");
        rig.http.get("/v1/tiles/a/0/0/0.mvt?layer=b").isInvalid("unknown parameter");
        rig.http.get("/v1/tiles/a/0/0/0.png").isError(404, "not_found", ".mvt");
    }

    @Test
    void onlyANamedSiteMayReadAndWithoutTokensNoneMayWrite(Rig rig) throws Exception {
        GatewayConfig config = new GatewayConfig(rig.cluster.addresses(), "127.0.0.1:0", null, 1, Security.none());
        for (String bad : List.of("*", "null", SITE + "/", "maps.example.test")) {
            assertThatThrownBy(() -> config.withCorsOrigins(List.of(bad))).hasMessageContaining("an origin is");
        }
        try (Gateway gateway = Gateway.start(config.withCorsOrigins(List.of("https://Maps.example.test:443")))) {
            Http http = new Http(gateway);
            assertThat(sharing(http, "GET", "/v1/layers", SITE)).isEqualTo("200 " + SITE);
            assertThat(sharing(http, "OPTIONS", "/v1/layers", SITE)).isEqualTo("200 " + SITE);
            assertThat(sharing(http, "GET", "/v1/grid", SITE)).isEqualTo("400 " + SITE);
            assertThat(sharing(http, "DELETE", "/v1/layers/shared", SITE)).isEqualTo("401 " + SITE);
            assertThat(sharing(http, "GET", "/v1/layers", SITE + ".other.test")).isEqualTo("401 nobody");
            assertThat(sharing(http, "OPTIONS", "/v1/layers", "null")).isEqualTo("405 nobody");
        }
    }

    /** The status, and whose pages may read the response. */
    private static String sharing(Http http, String method, String path, String origin) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(http.base() + path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header("Origin", origin)
                .build();
        HttpResponse<Void> response = http.client().send(request, HttpResponse.BodyHandlers.discarding());
        return response.statusCode() + " "
                + response.headers().firstValue("access-control-allow-origin").orElse("nobody");
    }

    private static VectorTile tile(Rig rig, String path) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(rig.http.base() + "/v1/tiles/" + path))
                .build();
        HttpResponse<byte[]> response = rig.http.client().send(request, HttpResponse.BodyHandlers.ofByteArray());
        assertThat(response.headers().firstValue("content-type")).hasValue("application/vnd.mapbox-vector-tile");
        return VectorTile.parseFrom(response.body());
    }
}
