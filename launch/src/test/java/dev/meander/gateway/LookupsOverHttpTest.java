package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Rig.Shared.class)
class LookupsOverHttpTest {
    private final Http http;

    LookupsOverHttpTest(Rig rig) {
        this.http = rig.http;
    }

    @Test
    void aLookupIsRefusedBeforeItsIndexIsBuiltAndAfterItIsRemoved() {
        put("rides", "a", "{'user':'u17'}");
        http.get("/v1/layers/rides/items?where=user=u17").isInvalid("needs an index");

        assertThat(http.send("PUT", "/v1/layers/rides/indexes/user", "")
                        .ok()
                        .get("ready")
                        .asBoolean())
                .isTrue();
        http.send("PUT", "/v1/layers/rides/indexes/user", "{}").ok();
        assertThat(http.get("/v1/layers/rides/indexes").ok().get("indexes")).hasSize(1);
        assertThat(ids("rides", "where=user=u17")).containsExactly("a");
        assertThat(http.get("/v1/layers/rides/items?where=user=u17&explain=true")
                        .ok()
                        .at("/explain/servers"))
                .isNotEmpty();
        http.get("/v1/layers/rides/items?where=user!=u17").isInvalid("needs an index");
        http.get("/v1/layers/rides/items?filter=user+IN+('u17','u18')").isInvalid("needs an index");

        assertThat(http.send("DELETE", "/v1/layers/rides/indexes/user", "")
                        .ok()
                        .get("deleted")
                        .asBoolean())
                .isTrue();
        http.get("/v1/layers/rides/items?where=user=u17").isInvalid("needs an index");
    }

    @Test
    void aValueIsReadAsASearchReadsIt() {
        http.send("PUT", "/v1/layers/typed/indexes/v", "").ok();
        put("typed", "number", "{'v':12345}");
        put("typed", "text", "{'v':'12345'}");
        put("typed", "padded", "{'v':'012345'}");
        put("typed", "yes", "{'v':true}");
        put("typed", "long", "{'v':8944500000000000001}");
        put("typed", "next", "{'v':8944500000000000002}");
        put("typed", "zero", "{'v':-0.0}");

        assertThat(ids("typed", "where=v=12345")).containsExactlyInAnyOrder("number", "text");
        assertThat(ids("typed", "where=v=%2212345%22")).containsExactly("text");
        assertThat(ids("typed", "where=v=012345")).containsExactlyInAnyOrder("number", "padded");
        assertThat(ids("typed", "filter=v=12345.0")).containsExactly("number");
        assertThat(ids("typed", "where=v=True")).containsExactly("yes");
        assertThat(ids("typed", "where=v=8944500000000000001")).containsExactly("long");
        assertThat(ids("typed", "where=v=0")).containsExactly("zero");
    }

    @Test
    void pagesGiveEachMatchOnceAndAnAddMovesItsItem() {
        http.send("PUT", "/v1/layers/paged/indexes/slots", "").ok();
        for (int i = 0; i < 25; i++) {
            put("paged", "p" + i, "{'slots':3,'n':" + i + "}");
        }
        http.send("PATCH", Http.item("paged", "p24"), "{'add':{'slots':-1}}").ok();

        assertThat(ids("paged", "where=n%3E=10&where=slots=3&limit=4"))
                .hasSize(14)
                .doesNotHaveDuplicates();
        assertThat(ids("paged", "where=slots=2")).containsExactly("p24");
        String cursor = http.get("/v1/layers/paged/items?where=slots=3&limit=1")
                .ok()
                .get("next")
                .asString();
        http.get("/v1/layers/paged/items?where=slots=2&after=" + cursor).isInvalid("another value");
        http.get("/v1/layers/paged/items?where=slots=2&after=0").isInvalid("cursor");
    }

    @Test
    void anIndexWithOptionsOrABadFieldIsRefused() {
        http.send("PUT", "/v1/layers/bad/indexes/user", "{'unique':true}").isInvalid("no options");
        http.send("PUT", "/v1/layers/bad/indexes/user.name", "").isInvalid("a field's name");
    }

    private void put(String layer, String id, String fields) {
        http.send("PUT", Http.item(layer, id), "{'lat':1,'lon':2,'fields':" + fields + "}")
                .ok();
    }

    private List<String> ids(String layer, String query) {
        List<String> ids = new ArrayList<>();
        for (String after = ""; after != null; ) {
            JsonNode page = http.get("/v1/layers/" + layer + "/items?" + query + "&after=" + after)
                    .ok();
            page.get("items").forEach(item -> ids.add(item.get("id").asString()));
            after = page.has("next") ? page.get("next").asString() : null;
        }
        return ids;
    }
}
