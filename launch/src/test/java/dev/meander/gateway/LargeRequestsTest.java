package dev.meander.gateway;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.ClientOptions;
import dev.meander.client.ItemKey;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.net.Security;
import dev.meander.testkit.KnownIssue;
import java.net.Socket;
import java.time.Duration;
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

        KnownIssue.shows(
                "20",
                () -> assertThat(rig.http.get("/v1/layers/paged/items").ids().size())
                        .isLessThan(16));
    }

    @Test
    void previewsCountAsWhatTheyShow() {
        fillWithMegabytes("previewed", 8);
        String reads =
                "{'reads':[" + list(8, i -> "{'op':'get','layer':'previewed','id':'" + i + "','preview':true}") + "]}";
        try (Gateway gateway = gateway(options.withMaxAnswerBytes(4 << 20), 64 << 20)) {
            KnownIssue.shows(
                    "too_large",
                    () -> new Http(gateway).send("POST", "/v1/reads", reads).ok());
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
            KnownIssue.shows(
                    "to raise a throwable",
                    () -> assertThatThrownBy(() -> client.getAll(keys)).hasMessageContaining("maxAnswerBytes"));
        }
    }

    /** They are all compiled at once, to about 15 KB each. */
    @Test
    void filtersCountTowardsAGatewaysMemory() {
        String reads = "{'reads':[" + list(3000, _ -> FILTERED_READ) + "]}";
        try (Gateway gateway = gateway(options, 16 << 20)) {
            int status = new Http(gateway).send("POST", "/v1/reads", reads).status();

            KnownIssue.shows("200", () -> assertThat(status).isEqualTo(429));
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

            KnownIssue.shows(
                    "longest wait",
                    () -> assertThat(share).as("the longest wait's share").isLessThan(0.1));
        }
    }

    @Test
    void theFencesOfACallerThatHasGoneHoldUpNoOthers() throws Exception {
        try (Gateway gateway = gateway(options, 1 << 30)) {
            int port = new Http(gateway).port();
            Http.open(port, fences(100_000)).close();

            KnownIssue.shows("timed out", () -> {
                for (int call = 0; call < 200; call++) {
                    try (Socket small = Http.open(port, fences(1))) {
                        small.setSoTimeout(500);
                        assertThat(small.getInputStream().read()).isEqualTo('H');
                    }
                    Thread.sleep(Duration.ofMillis(50));
                }
            });
        }
    }

    private static String fences(int count) {
        String features = list(
                count,
                i -> "{'type':'Feature','id':" + i + ",'geometry':{'type':'Point','coordinates':[" + i % 180 + ","
                        + i % 79 + "]},'properties':{'radius_m':5e6}}");
        String body = ("{'type':'FeatureCollection','features':[" + features + "]}").replace('\'', '"');
        return "POST /v1/fences?layer=fenced HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body;
    }

    private void fillWithMegabytes(String layer, int count) {
        IntStream.range(0, count).forEach(i -> rig.client.put(layer, "" + i, 1, 2, new byte[1_000_000]));
    }

    private static Gateway gateway(ClientOptions options, long bufferBytes) {
        return Gateway.start(new GatewayConfig(options, "127.0.0.1:0", "127.0.0.1:0", 1, Security.none(), bufferBytes));
    }

    private static String list(int count, IntFunction<String> element) {
        return IntStream.range(0, count).mapToObj(element).collect(joining(","));
    }
}
