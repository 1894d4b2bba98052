package dev.meander.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Checks;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The default collector gives an array of just over half a mebibyte a whole one. */
class LargeValuesTest {
    private final FakeCluster cluster = new FakeCluster(3, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyCountWithWhatTheyTakeOfTheHeap(boolean nearest) {
        for (int i = 0; i < 20; i++) {
            cluster.store.put(Checks.name("a", "p" + i), 10 + i / 1e4, 10, ByteString.copyFrom(new byte[530_000]));
        }
        Search circle = Search.circle(10, 10, 1000);
        Search all = nearest ? circle.nearest(20) : circle;

        assertThat(cluster.failure(cluster.client(options -> options.withMaxAnswerBytes(15 << 20))
                        .search(all)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
        assertThat(cluster.loop
                        .await(cluster.client(options -> options.withMaxAnswerBytes(25 << 20))
                                .search(all))
                        .size())
                .isEqualTo(20);
    }
}
