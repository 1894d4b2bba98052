package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Adds, upserts and the item of a conflict, on real servers. */
@ExtendWith(Rig.Shared.class)
class AddOverHttpTest {
    private final Http http;

    AddOverHttpTest(Rig rig) {
        this.http = rig.http;
    }

    @Test
    void anAddIsOneStepWithItsConditionAndAConflictHasTheItem() {
        String path = Http.item("slots", "a");
        http.send("PATCH", path, "{'add':{'slots':-1}}").isError(404, "not_found", "slots/a");
        http.send("PUT", path, "{'lat':1,'lon':2,'value':'v','fields':{'slots':1,'s':'x','old':1},'ttl_s':600}")
                .ok();
        String take =
                "{'lat':-40,'lon':170,'add':{'slots':-1,'km':0.5},'fields':{'old':null},'filter':'slots > 0 AND closed IS NULL'}";
        assertThat(http.send("PATCH", path, take).ok().get("fields"))
                .hasToString("{\"km\":0.5,\"s\":\"x\",\"slots\":0}");

        var conflict = http.send("PATCH", path, take);
        conflict.isError(409, "conflict", "condition");
        JsonNode item = conflict.json().get("item");
        assertThat(item.get("fields")).hasToString("{\"km\":0.5,\"s\":\"x\",\"slots\":0}");
        assertThat(item.get("version")).isEqualTo(http.get(path).ok().get("version"));
        assertThat(item.get("value").asString()).isEqualTo("v");
        assertThat(item.get("ttl_s").asDouble()).isPositive();
    }

    /** Connections go to the gateway's two threads in turn. Those of one keep a long line, which the other's must not pass. */
    @Test
    void writesOfOneItemThroughOneGatewayDoNotOvertakeEachOther(Rig rig) throws Exception {
        String path = Http.item("lines", "a");
        http.send("PUT", path, "{'lat':1,'lon':2}").ok();
        String patch = "{'op':'patch','layer':'lines','id':'a','fields':{'n':1}}";
        String batch = "{'writes':[" + String.join(",", Collections.nCopies(300, patch)) + "]}";
        try (Gateway gateway = rig.gateway(Duration.ofSeconds(60), 64 << 20)) {
            var line = CompletableFuture.supplyAsync(() -> new Http(gateway).send("POST", "/v1/batch", batch));
            Rig.await("the line has formed", () -> http.get(path).ok().has("fields"));
            while (!line.isDone()) {
                Http.raw(gateway.respAddress().getPort(), "GEOADD lines 3 4 a\r\n");
            }

            assertThat(line.join().ok().get("failed").asInt()).isZero();
        }
    }

    @Test
    void aSumIsExactOrRefused() {
        String path = Http.item("sums", "a");
        http.send("PUT", path, "{'lat':1,'lon':2,'fields':{'n':9007199254740991,'s':'7'}}")
                .ok();
        assertThat(http.send("PATCH", path, "{'add':{'n':2}}")
                        .ok()
                        .at("/fields/n")
                        .asLong())
                .isEqualTo(9007199254740993L);
        http.send("PATCH", path, "{'add':{'n':0.5}}").isError(409, "conflict", "exactly");
        http.send("PATCH", path, "{'add':{'n':9223372036854775807}}").isError(409, "conflict", "exactly");
        http.send("PATCH", path, "{'add':{'n':1,'s':1}}").isError(409, "conflict", "not a number");
        String fifteen = IntStream.range(0, 15).mapToObj(i -> "'f" + i + "':1").collect(Collectors.joining(","));
        http.send("PATCH", path, "{'add':{" + fifteen + "}}").isError(413, "too_large", "16 fields");
        http.send("PATCH", path, "{'add':{'n':'1'}}").isInvalid("only a number");
        http.send("PATCH", path, "{'add':{'n':1},'fields':{'n':null}}").isInvalid("both set and add");
        http.send("PUT", path, "{'lat':1,'lon':2,'add':{'n':1}}").isInvalid("only a patch");
        assertThat(http.send("PATCH", path, "{'add':{'n':-9007199254740992}}")
                        .ok()
                        .at("/fields/n")
                        .asLong())
                .isOne();
    }

    @Test
    void anUpsertInsertsWhateverItsConditionSays() {
        String path = Http.item("upserts", "a") + "?upsert=true";
        http.send("PATCH", path, "{'fields':{'seen':5}}").isInvalid("position");
        http.send("PATCH", path + "&where=seen%3C5", "{'lat':1,'lon':2,'fields':{'seen':5}}")
                .ok();
        http.send("PATCH", path + "&where=seen%3C4", "{'lat':3,'lon':4,'fields':{'seen':4}}")
                .isError(409, "conflict", "condition");
        http.send("PATCH", path + "&where=seen%3C6", "{'lat':5,'lon':6,'fields':{'seen':6}}")
                .ok();
    }

    @Test
    void addsThatWaitForEachOtherAreNotFolded() {
        String add = "{'op':'patch','layer':'visits','id':'a','lat':1,'lon':2,'upsert':true,'add':{'n':1}}";
        JsonNode reply = http.send(
                        "POST", "/v1/batch", "{'writes':[" + String.join(",", Collections.nCopies(4, add)) + "]}")
                .ok();
        assertThat(reply.findValuesAsString("n")).containsExactly("1", "2", "3", "4");
    }
}
