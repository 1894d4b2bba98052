package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.client.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;
import redis.clients.jedis.resps.Tuple;
import tools.jackson.databind.JsonNode;

/** A layer by pages, over HTTP and as ZSCAN. */
@ExtendWith(Rig.Shared.class)
class ListingTest {
    private final Rig rig;

    ListingTest(Rig rig) {
        this.rig = rig;
    }

    @Test
    void eachItemComesOnceThoughAllMoveBetweenPages() {
        List<String> ids = ids(1000);
        put("listed", ids, 0, 1);
        put("unlisted", ids, 0, 1);
        List<String> listed = new ArrayList<>();
        String after = "";
        for (int pages = 1; pages <= 4; pages++) {
            JsonNode page = rig.http
                    .get("/v1/layers/listed/items?limit=250&after=" + after)
                    .ok();
            listed.addAll(page.findValuesAsString("id"));
            assertThat(page.has("next")).isEqualTo(pages < 4);
            after = pages < 4 ? page.get("next").asString() : "";
            put("listed", ids, 20 * pages, 1);
        }
        assertThat(listed).containsExactlyInAnyOrderElementsOf(ids);
        assertThat(rig.http.get("/v1/layers/nothing/items").ok()).hasToString("{\"items\":[],\"count\":0}");
        rig.http.get("/v1/layers/listed/items?after=invalid").isInvalid("cursor");
        rig.http.get("/v1/layers/listed/items?limit=10001").isError(413, "too_large", "10000");
    }

    @Test
    void largeValuesEndAPageEarly() {
        put("bulky", ids(40), 0, 300_000);
        var first = rig.client.list("bulky", 100, null);
        var second = rig.client.list("bulky", 100, first.next().orElseThrow());
        assertThat(first.items().size() + second.items().size()).isEqualTo(40);
        assertThat(second.next()).isEmpty();
    }

    @Test
    void zscanGivesEachMatchOnceWithItsScore() {
        put("scanned", ids(120), 10, 0);
        try (Jedis jedis = new Jedis("127.0.0.1", rig.respPort())) {
            Map.of(
                            "*",
                            ".*",
                            "i1?",
                            "i1.",
                            "*1*0",
                            ".*1.*0",
                            "i[^2-9]",
                            "i[01]",
                            "\\i[93]*",
                            "i[93].*",
                            "",
                            "",
                            "i\\*",
                            "")
                    .forEach((glob, regex) -> assertThat(scan(
                                    jedis, "scanned", new ScanParams().count(50).match(glob)))
                            .as(glob)
                            .allMatch(member -> member.getScore() == jedis.zscore("scanned", member.getElement()))
                            .map(Tuple::getElement)
                            .containsExactlyInAnyOrderElementsOf(ids(120).stream()
                                    .filter(id -> id.matches(regex))
                                    .toList()));
        }
    }

    private static List<Tuple> scan(Jedis jedis, String key, ScanParams options) {
        List<Tuple> members = new ArrayList<>();
        String cursor = "0";
        do {
            ScanResult<Tuple> page = jedis.zscan(key, cursor, options);
            members.addAll(page.getResult());
            cursor = page.getCursor();
            assertThat(Long.parseLong(cursor)).isLessThan(1L << 53);
        } while (!cursor.equals("0"));
        return members;
    }

    private void put(String layer, List<String> ids, double lat, int valueBytes) {
        assertThat(rig.client.batch(ids.stream()
                        .map(id -> Write.put(layer, id, lat, id.hashCode() % 180, new byte[valueBytes]))
                        .toList()))
                .allMatch(Outcome::saved);
    }

    private static List<String> ids(int count) {
        return IntStream.range(0, count).mapToObj(i -> "i" + i).toList();
    }
}
