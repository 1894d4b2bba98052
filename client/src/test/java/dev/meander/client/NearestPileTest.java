package dev.meander.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Checks;
import dev.meander.protocol.ItemName;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A nearest N that is too large for one reply reads a whole pile, and keeps little of it. */
class NearestPileTest {
    private static final Search BESIDE = Search.circle(10.001, 10, 1000);

    private final FakeCluster cluster = new FakeCluster(3, 1);
    private final AsyncClient client =
            cluster.client(options -> options.withPageBytes(500).withMaxAnswerBytes(70_000));

    @BeforeEach
    void fill() {
        for (int i = 100; i < 400; i++) {
            ItemName name = Checks.name("a", "p" + i);
            cluster.store.put(name, 10, 10, ByteString.copyFromUtf8(name.id().repeat(250)));
        }
    }

    @Test
    void onlyTheRowsThatAreKeptCountAgainstTheLimit() {
        List<Item> bare = cluster.loop
                .await(cluster.client().search(BESIDE.nearest(50).withoutValues()))
                .items();

        // The second finds all of the memory given back.
        for (int round = 0; round < 2; round++) {
            List<Item> items =
                    cluster.loop.await(client.search(BESIDE.nearest(50))).items();

            assertThat(items).hasSize(50).zipSatisfy(bare, (item, expected) -> {
                assertThat(item.id()).isEqualTo(expected.id());
                assertThat(item.version()).isEqualTo(expected.version());
                assertThat(List.of(item.lat(), item.lon())).containsExactly(10.0, 10.0);
                assertThat(item.value()).asString().isEqualTo(item.id().repeat(250));
            });
        }
    }

    @Test
    void anAnswerThatIsItselfTooLargeIsRefused() {
        assertThat(cluster.failure(client.search(BESIDE.nearest(100))).code()).isEqualTo(ErrorCode.TOO_LARGE);
    }
}
