package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.client.Write;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeCountTest {
    @Test
    void aCountBelowTheLimitOfAReplyIsAnsweredThoughTheAreaHasMore() throws IOException {
        try (Rig rig = new Rig(1, Map.of())) {
            for (int first = 0; first < 1_020_000; first += 10_000) {
                List<Write> writes = IntStream.range(first, first + 10_000)
                        .mapToObj(i -> Write.put("many", "" + i, 1 + i % 1000 * 1e-4, 1 + i * 1e-7, new byte[0]))
                        .toList();
                assertThat(rig.client.async().load(writes).join()).allMatch(Outcome::saved);
            }

            String reply = Http.raw(rig.respPort(), "GEOSEARCH many FROMLONLAT 1 1 BYRADIUS 100 km COUNT 600000\r\n");

            assertThat(reply.lines().findFirst()).hasValue("*600000");
        }
    }
}
