package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import dev.meander.client.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Request keys on real servers. */
@ExtendWith(Rig.Shared.class)
class RequestKeysOverHttpTest {
    private static final String KEY = "Idempotency-Key";
    private static final String BOOK = "{'add':{'slots':-1}}";

    private final Rig rig;
    private final Http http;

    RequestKeysOverHttpTest(Rig rig) {
        this.rig = rig;
        this.http = rig.http;
    }

    @Test
    void eachKindOfWriteIsReplayedWithItsFirstOutcome() {
        String path = Http.item("replays", "a");
        JsonNode put = http.send("PUT", path, "{'lat':1,'lon':2,'fields':{'slots':5,'a':1}}", KEY, "1")
                .ok();
        JsonNode add = http.send("PATCH", path, BOOK, KEY, "2").ok();
        http.send("PATCH", path + "?where=slots=9", BOOK, KEY, "3").isError(409, "conflict", "condition");
        http.send("DELETE", path, "", KEY, "4").ok();
        http.send("PUT", path, "{'lat':3,'lon':4,'fields':{'slots':9}}").ok();

        assertThat(List.of(put, add)).noneMatch(reply -> reply.has("replayed"));
        assertThat(http.send("PUT", path, "{'fields':{'a':1.0,'slots':5},'lon':2.0,'lat':1}", KEY, "1")
                        .ok())
                .hasToString(replayOf(put));
        assertThat(http.send("PATCH", path, BOOK, KEY, "2").ok()).hasToString(replayOf(add));
        var conflict = http.send("PATCH", path + "?where=slots=9", BOOK, KEY, "3");
        conflict.isError(409, "conflict", "condition");
        assertThat(conflict.json().get("replayed").asBoolean()).isTrue();
        assertThat(http.send("DELETE", path, "", KEY, "4").ok()).hasToString("{\"deleted\":true,\"replayed\":true}");
        assertThat(http.get(path).ok().get("fields")).hasToString("{\"slots\":9}");
    }

    @Test
    void aKeyIsTheSameInAHeaderInABatchAndInJava() throws Exception {
        String body = "{\"lat\":1,\"lon\":2}";
        String reply = Http.raw(
                http.port(),
                "PUT " + Http.item("doors", "a") + " HTTP/1.0\r\n" + KEY + ": "
                        + new String("clé".getBytes(UTF_8), ISO_8859_1) + "\r\nContent-Length: " + body.length()
                        + "\r\n\r\n" + body);
        assertThat(reply).contains("version").doesNotContain("replayed");

        assertThat(http.send("POST", "/v1/batch", "{'writes':[{'layer':'doors','id':'a','lat':1,'lon':2,'key':'clé'}]}")
                        .ok()
                        .at("/results/0/replayed")
                        .asBoolean())
                .isTrue();
        assertThat(rig.client
                        .write(Write.put("doors", "a", 1, 2, new byte[0]).key("clé"))
                        .replayed())
                .isTrue();
    }

    @Test
    void theHeaderOfABatchCoversEachOfItsWrites() {
        String add = "{'op':'patch','layer':'batched','id':'a','lat':1,'lon':2,'upsert':true,'add':{'n':1}}";
        String batch = "{'writes':[" + add + ",{'lat':'x'}," + add + "]}";
        http.send("POST", "/v1/batch", batch, KEY, "k").ok();

        JsonNode results = http.send("POST", "/v1/batch", batch, KEY, "k").ok().get("results");

        assertThat(results.findValuesAsString("replayed")).containsExactly("true", "true");
        assertThat(results.findValuesAsString("n")).containsExactly("1", "2");
    }

    @Test
    void anotherBatchUnderTheSameHeaderAppliesNoAddAgain() {
        String add = "{'op':'patch','layer':'rebatched','id':'a','lat':1,'lon':2,'upsert':true,'add':{'n':1}}";
        http.send("POST", "/v1/batch", "{'writes':[{'lat':'x'}," + add + "]}", KEY, "k")
                .ok();

        JsonNode error = http.send("POST", "/v1/batch", "{'writes':[" + add + "]}", KEY, "k")
                .ok()
                .at("/results/0/error");

        assertThat(error.toString()).contains("invalid", "another request");
        assertThat(http.get(Http.item("rebatched", "a")).ok().at("/fields/n").asInt())
                .isOne();
    }

    @Test
    void aQuotedKeyIsTheSameAsTheBareOne() {
        String path = Http.item("quoted", "a");
        JsonNode put = http.send("PUT", path, "{'lat':1,'lon':2}", KEY, "a\"b").ok();

        assertThat(http.send("PUT", path, "{'lat':1,'lon':2}", KEY, "\"a\\\"b\"")
                        .ok())
                .hasToString(replayOf(put));
    }

    @Test
    void aKeyThatCannotHoldIsRefused() {
        String path = Http.item("misused", "a");
        String body = "{'lat':1,'lon':2}";
        http.send("PUT", path, body, KEY, "k".repeat(128)).ok();

        http.send("PUT", path, "{'lat':1,'lon':3}", KEY, "k".repeat(128)).isInvalid("another request");
        http.send("PUT", path, body, KEY, "k".repeat(129)).isInvalid("128 bytes");
        http.send("PUT", path, "{'lat':1,'lon':2,'key':''}").isInvalid("128 bytes");
        http.send("PUT", path, "{'lat':1,'lon':2,'key':'a'}", KEY, "b").isInvalid("the body's key");
        http.send("PUT", path, body, KEY, "a", KEY, "b").isInvalid("at most");
        http.send("DELETE", "/v1/layers/misused", "", KEY, "a").isInvalid("takes none");
        assertThat(http.get(path).ok().get("lon").asInt()).isEqualTo(2);
    }

    /** The gateways' short timeouts leave writes in doubt. Every tenth booking is also sent again after it has succeeded. */
    @Test
    void twoHundredBookingsWithRetriesTakeTwoHundredSlotsThroughKills() throws Exception {
        String path = Http.item("lockers", "a");
        try (Rig own = new Rig(3, Map.of());
                Gateway one = own.gateway(Duration.ofMillis(700), 64 << 20);
                Gateway two = own.gateway(Duration.ofMillis(700), 64 << 20);
                ExecutorService callers = Executors.newFixedThreadPool(8)) {
            own.http
                    .send("PUT", path, "{'lat':1,'lon':2,'fields':{'slots':1000}}")
                    .ok();
            List<Http> gateways = List.of(new Http(one), new Http(two));
            AtomicInteger done = new AtomicInteger();
            List<Future<Integer>> bookings = IntStream.range(0, 200)
                    .mapToObj(i -> callers.submit(() -> {
                        int left = book(gateways, path, i).at("/fields/slots").asInt();
                        int count = done.incrementAndGet();
                        if (count % 50 == 0 && count < 200) {
                            synchronized (own) {
                                String server = "n" + count / 50;
                                own.cluster.killNode(server);
                                Thread.sleep(2000);
                                own.cluster.startNode(server);
                            }
                        }
                        return left;
                    }))
                    .toList();
            List<Integer> left = bookings.stream().map(Futures::getUnchecked).toList();
            own.cluster.kill();
            own.cluster.start();

            for (int i = 0; i < 200; i += 10) {
                JsonNode repeat = book(gateways.reversed(), path, i);
                assertThat(repeat.get("replayed").asBoolean()).isTrue();
                assertThat(repeat.at("/fields/slots").asInt()).isEqualTo(left.get(i));
            }
            assertThat(left)
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(800, 1000).boxed().toList());
            assertThat(own.http.get(path).ok().at("/fields/slots").asInt()).isEqualTo(800);
        }
    }

    private static JsonNode book(List<Http> gateways, String path, int number) throws InterruptedException {
        for (int tries = 0; ; tries++) {
            var reply = gateways.get((number + tries) % 2).send("PATCH", path, BOOK, KEY, "booking-" + number);
            if (!List.of(429, 503, 504).contains(reply.status()) || tries == 600) {
                return reply.ok();
            }
            Thread.sleep(100);
        }
    }

    private static String replayOf(JsonNode reply) {
        return reply.toString().replaceFirst("}$", ",\"replayed\":true}");
    }
}
