package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@ExtendWith(Rig.Shared.class)
class PolicyOverHttpTest {
    private final Http http;

    PolicyOverHttpTest(Rig rig) {
        this.http = rig.http;
    }

    @Test
    void aDropOfAProtectedLayerIs409UntilThatIsLifted() {
        http.send("PUT", Http.item("guarded", "a"), "{'lat':1,'lon':2}").ok();
        http.send("PUT", "/v1/layers/guarded/policy", "{'protected':true}").ok();
        assertThat(http.get("/v1/layers/guarded/policy").ok().get("protected").asBoolean())
                .isTrue();
        assertThat(http.send("DELETE", "/v1/layers/guarded", "").status()).isEqualTo(409);

        http.send("PUT", "/v1/layers/guarded/policy", "{'protected':false}").ok();
        assertThat(http.send("DELETE", "/v1/layers/guarded", "")
                        .ok()
                        .get("count")
                        .asInt())
                .isOne();
    }

    @Test
    void allRequestsUnderOneNameDropOnce() {
        String name =
                http.send("POST", "/v1/layers/named/drops", "").ok().get("drop").asString();
        http.send("PUT", Http.item("named", "old"), "{'lat':1,'lon':2}").ok();
        JsonNode first =
                http.send("DELETE", "/v1/layers/named?drop=" + name, "").ok();
        http.send("PUT", Http.item("named", "new"), "{'lat':1,'lon':2}").ok();

        assertThat(http.send("DELETE", "/v1/layers/named?drop=" + name, "").ok())
                .isEqualTo(first);
        assertThat(http.get("/v1/layers/named/items").ok().findValuesAsString("id"))
                .containsExactly("new");
        http.send("DELETE", "/v1/layers/other?drop=" + name, "").isInvalid("no name of a drop");
        http.send("DELETE", "/v1/layers/named?drop=", "").isInvalid("no name of a drop");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "[]", "{'protected':'false'}", "{'protect':true}", "{'protected':true,'x':1}"})
    void aBodyThatIsNoPolicyIsRefused(String body) {
        http.send("PUT", "/v1/layers/unguarded/policy", body).isInvalid("a policy is");
    }
}
