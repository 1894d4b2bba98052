package dev.meander.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Checks;
import dev.meander.testkit.FreshJvm;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** In the first four heaps each value takes 2 MiB, though two are reported as a power of two. In the others the values share pages. */
    @ParameterizedTest
    @CsvSource({
        "200, 530000, 40",
        "100, 300000, 20",
        "255, 530000, 40",
        "127, 300000, 20",
        "258, 530000, 100",
        "130, 300000, 150"
    })
    void theyCountWithWhatTheyTakeOfASmallHeapUnderZgc(int heapMib, String valueBytes, String fitting)
            throws Exception {
        Process application =
                FreshJvm.start(List.of("-XX:+UseZGC", "-Xmx" + heapMib + "m"), Application.class, valueBytes, fitting);

        assertThat(application.waitFor()).as("exit code").isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-XX:+UseG1GC", "-XX:+UseZGC"})
    void aSmallHeapNeedsNoManagementModule(String collector) throws Exception {
        List<String> flags =
                List.of(collector, "-Xmx200m", "--limit-modules", "java.base,java.logging,jdk.unsupported");

        assertThat(FreshJvm.start(flags, Application.class, "530000", "10").waitFor())
                .as("exit code")
                .isZero();
    }

    static final class Application {
        private Application() {}

        public static void main(String[] args) {
            FakeCluster cluster = new FakeCluster(3, 1);
            ByteString value = ByteString.copyFrom(new byte[Integer.parseInt(args[0])]);
            int fitting = Integer.parseInt(args[1]);
            for (int i = 0; i < 1000; i++) {
                cluster.store.put(Checks.name(i < fitting ? "few" : "many", "p" + i), 10 + i / 1e6, 10, value);
            }
            AsyncClient client = cluster.client(options -> options.withPageBytes(1));
            Search circle = Search.circle(10, 10, 1000);

            assertThat(cluster.loop.await(client.search(circle.layers("few"))).size())
                    .isEqualTo(fitting);
            assertThat(cluster.failure(client.search(circle.layers("many"))))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
        }
    }
}
