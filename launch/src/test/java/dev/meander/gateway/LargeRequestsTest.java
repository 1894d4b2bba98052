package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.ClientOptions;
import dev.meander.client.Item;
import dev.meander.client.ItemKey;
import dev.meander.client.ItemPage;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.net.Security;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Requests that are within the documented limits, but take much memory or time. */
@ExtendWith(Rig.Shared.class)
class LargeRequestsTest {
    private static final String FILTERED_READ =
            "{'op':'near','lat':1,'lon':2,'radius_m':3,'filter':'delivery_zone_of_last_stop IN ("
                    + list(250, String::valueOf) + ")'}";

    private final Rig rig;
    private final ClientOptions options;

    LargeRequestsTest(Rig rig) {
        this.rig = rig;
        this.options = ClientOptions.of(rig.cluster.addresses());
    }

    @Test
    void aPageOfAListingEndsAtAboutEightMebibytes() {
        fillWithMegabytes("paged", 20);

        assertThat(rig.http.get("/v1/layers/paged/items").ids().size()).isLessThan(16);
    }

    /** The first items of a page say nothing of the rest. */
    @Test
    void aListingGetsPastLargeValuesAmongSmallOnes() {
        Rig.fill(rig.client, "mixed", 60, 1, 2, "");
        List<Item> inOrder = rig.client.list("mixed", 100, null).items();
        inOrder.stream().skip(36).forEach(item -> rig.client.put("mixed", item.id(), 1, 2, new byte[1_000_000]));

        try (MeanderClient client = MeanderClient.connect(options.withMaxAnswerBytes(8 << 20))) {
            List<Item> listed = new ArrayList<>();
            String after = null;
            do {
                ItemPage page = client.list("mixed", 100, after);
                listed.addAll(page.items());
                after = page.next().orElse(null);
            } while (after != null);
            assertThat(listed).map(Item::id).hasSize(60).doesNotHaveDuplicates();
        }
    }

    @Test
    void aSlowCallerHoldsThePagesTextWhereThatIsSmallerThanItsItems() throws IOException {
        Map<String, Object> fields = IntStream.range(0, 16).boxed().collect(toMap(i -> "f" + i, i -> i));
        List<Write> puts = IntStream.range(0, 5000)
                .mapToObj(i -> Write.put("slow", "" + i, 1, 2, new byte[0]).fields(fields))
                .toList();
        assertThat(rig.client.batch(puts)).allMatch(Outcome::saved);

        try (Gateway gateway = gateway(options, 64 << 20)) {
            Http http = new Http(gateway);
            try (Socket slow = Http.open(
                    http.port(), "GET /v1/layers/slow/items?limit=5000 HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
                assertThat(slow.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");

                Rig.await("the items are let go", () -> http.metric("meander_gateway_held_bytes") < 3e6);
            }
        }
    }

    @Test
    void previewsCountAsWhatTheyShow() {
        fillWithMegabytes("previewed", 8);
        String reads =
                "{'reads':[" + list(8, i -> "{'op':'get','layer':'previewed','id':'" + i + "','preview':true}") + "]}";
        try (Gateway gateway = gateway(options.withMaxAnswerBytes(4 << 20), 64 << 20)) {
            new Http(gateway).send("POST", "/v1/reads", reads).ok();
        }
    }

    @Test
    void fieldsCountTowardsTheMemoryOfManyGets() {
        Map<String, Object> fields = IntStream.range(0, 16).boxed().collect(toMap(i -> "f" + i, _ -> "x".repeat(64)));
        List<Write> puts = IntStream.range(0, 3000)
                .mapToObj(i -> Write.put("wide", "" + i, 1, 2, new byte[0]).fields(fields))
                .toList();
        assertThat(rig.client.batch(puts)).allMatch(Outcome::saved);
        List<ItemKey> keys =
                puts.stream().map(put -> ItemKey.of(put.layer(), put.id())).toList();

        try (MeanderClient client = MeanderClient.connect(options.withMaxAnswerBytes(1 << 20))) {
            assertThatThrownBy(() -> client.getAll(keys)).hasMessageContaining("maxAnswerBytes");
        }
    }

    /** They are all compiled at once, to about 10 KB each. */
    @Test
    void filtersCountTowardsAGatewaysMemory() {
        String reads = "{'reads':[" + list(3000, _ -> FILTERED_READ) + "]}";
        try (Gateway gateway = gateway(options, 16 << 20)) {
            int status = new Http(gateway).send("POST", "/v1/reads", reads).status();

            assertThat(status).isEqualTo(429);
        }
    }

    /** Each read is invalid only by its last member, so that the request is nothing but their parsing. */
    @Test
    void manyReadsLeaveTheirThreadToOthersByTurns() {
        String reads = "{'reads':[" + list(10_000, _ -> FILTERED_READ.replace("}", ",'odd':1}")) + "]}";
        try (Gateway gateway = gateway(options, 256 << 20)) {
            Http http = new Http(gateway);
            long began = System.nanoTime();
            long longest = 0;
            for (var large = CompletableFuture.runAsync(
                            () -> http.send("POST", "/v1/reads", reads).ok());
                    !large.isDone(); ) {
                long asked = System.nanoTime();
                http.get("/healthz").ok();
                longest = Math.max(longest, System.nanoTime() - asked);
            }
            double share = (double) longest / (System.nanoTime() - began);

            assertThat(share).as("the longest wait's share").isLessThan(0.1);
        }
    }

    @Test
    void manyWideFencesHoldUpNoOthers() throws Exception {
        try (Gateway gateway = gateway(options, 1 << 30)) {
            int port = new Http(gateway).port();
            long _ = nanosToWatchOneFence(port);
            long began = System.nanoTime();
            long longest = 0;

            try (Socket large = Http.open(port, fences(100_000))) {
                while (large.getInputStream().available() == 0) {
                    longest = Math.max(longest, nanosToWatchOneFence(port));
                    Thread.sleep(Duration.ofMillis(20));
                }
            }

            assertThat((double) longest / (System.nanoTime() - began))
                    .as("the longest wait's share")
                    .isLessThan(0.3);
        }
    }

    @Test
    void theFencesOfACallerThatHasGoneHoldUpNoOthers() throws Exception {
        try (Gateway gateway = gateway(options, 1 << 30)) {
            int port = new Http(gateway).port();
            // A gateway's first call is slow by itself.
            long _ = nanosToWatchOneFence(port);
            Http.open(port, fences(100_000)).close();

            for (int call = 0; call < 200; call++) {
                try (Socket small = Http.open(port, fences(1))) {
                    small.setSoTimeout(500);
                    assertThat(small.getInputStream().read()).isEqualTo('H');
                }
                Thread.sleep(Duration.ofMillis(50));
            }
        }
    }

    @Test
    void theFencesOfACallerThatHasGoneAreNotBuilt() throws Exception {
        try (Gateway gateway = gateway(options, 1 << 30)) {
            Http http = new Http(gateway);
            try (Socket large = Http.open(http.port(), fences(200_000))) {
                Rig.await("the building has begun", () -> http.metric("meander_gateway_held_bytes") > 80e6);
                large.setSoLinger(true, 0);
            }

            Rig.await("the call has ended", () -> http.metric("meander_gateway_held_bytes") < 1e6);
            assertThat(http.get("/metrics").body().lines())
                    .anyMatch(line -> line.matches(".*fences.*unavailable.* 1(\\.0)?"));
        }
    }

    private static long nanosToWatchOneFence(int port) throws IOException {
        long began = System.nanoTime();
        try (Socket small = Http.open(port, fences(1))) {
            assertThat(small.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");
        }
        return System.nanoTime() - began;
    }

    static String circles(int count, double radius) {
        String features = list(
                count,
                i -> "{'type':'Feature','id':" + i + ",'geometry':{'type':'Point','coordinates':[" + i % 180 + ","
                        + i % 79 + "]},'properties':{'radius_m':" + radius + "}}");
        return ("{'type':'FeatureCollection','features':[" + features + "]}").replace('\'', '"');
    }

    private static String fences(int count) {
        String body = circles(count, 5e6);
        return "POST /v1/fences?layer=fenced HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body;
    }

    private void fillWithMegabytes(String layer, int count) {
        IntStream.range(0, count).forEach(i -> rig.client.put(layer, "" + i, 1, 2, new byte[1_000_000]));
    }

    private static Gateway gateway(ClientOptions options, long bufferBytes) {
        return Gateway.start(new GatewayConfig(options, "127.0.0.1:0", "127.0.0.1:0", 1, Security.none(), bufferBytes));
    }

    static String list(int count, IntFunction<String> element) {
        return IntStream.range(0, count).mapToObj(element).collect(joining(","));
    }
}
