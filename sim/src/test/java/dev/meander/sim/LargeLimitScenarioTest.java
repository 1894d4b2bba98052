package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.meander.client.Answer;
import dev.meander.client.AsyncClient;
import dev.meander.client.Item;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Past the servers' largest limit the client reads all in a circle, and must itself apply the limit and the cursor. */
class LargeLimitScenarioTest {
    private static final int LIMIT = 10_001;

    private final Stage stage = new Stage(1, 3, Map.of());
    private final AsyncClient client = stage.cluster.addClient(options -> options).client;

    @Test
    void aCircleThatComesInOneReplyIsStillCut() {
        List<Write> northward = IntStream.range(0, LIMIT + 20)
                .mapToObj(i -> Write.put("bikes", "b" + i, 48 + i * 1e-6, 2, new byte[0]))
                .toList();
        Lists.partition(northward, 1000).forEach(batch -> await(client.batch(batch)));
        List<String> ids = northward.stream().map(Write::id).toList();
        Search search = Search.circle(48, 2, 5000).nearest(LIMIT);

        Answer first = await(client.search(search));
        assertThat(first.size()).isEqualTo(LIMIT);
        assertThat(first.items()).map(Item::id).isEqualTo(ids.subList(0, LIMIT));
        assertThat(await(client.count(search))).isEqualTo(LIMIT);

        Answer second = await(client.search(search.after(first.next().orElseThrow())));
        assertThat(second.items()).map(Item::id).isEqualTo(ids.subList(LIMIT, ids.size()));
    }

    private <T> T await(CompletableFuture<T> call) {
        stage.cluster.await("an answer", 30, call::isDone);
        return call.join();
    }
}
