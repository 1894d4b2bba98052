package dev.meander.gateway;

import static dev.meander.gateway.LargeRequestsTest.list;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.meander.client.Feed;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.net.Security;
import dev.meander.testkit.FreshJvm;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;

/** Each kind of call at its limits, many at once, against a gateway that ends if its small heap runs out. Each is answered or refused. */
@ExtendWith(Rig.Shared.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SmallHeapTest {
    private static final int MOST = 10_000;
    private static final String HERE = "lat=61&lon=62&radius_m=5000";
    private static final String FILTER =
            "'filter':'delivery_zone_of_last_stop IN (" + list(250, String::valueOf) + ")'";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Rig rig;
    private String cursor;
    private Process gateway;
    private int httpPort;
    private int redisPort;

    SmallHeapTest(Rig rig) {
        this.rig = rig;
    }

    @BeforeAll
    void fill() {
        cursor = rig.client.changes(Feed.of("heavy")).cursor();
        // JSON takes six bytes for each of these.
        IntStream.range(0, 20).forEach(i -> rig.client.put("heavy", "" + i, 61 + i * 1e-4, 62, new byte[1 << 20]));
        Map<String, Object> fields =
                IntStream.range(0, 16).boxed().collect(toMap(i -> "f".repeat(30) + i, _ -> "x".repeat(64)));
        List<Write> puts = IntStream.range(0, MOST)
                .mapToObj(i -> Write.put("broad", "" + i, 61 + i * 1e-6, 62, new byte[0])
                        .fields(fields))
                .toList();
        Lists.partition(puts, 1000)
                .forEach(batch -> assertThat(rig.client.batch(batch)).allMatch(Outcome::saved));
    }

    @BeforeEach
    void startUnlessRunning() throws IOException {
        if (gateway == null || !gateway.isAlive()) {
            gateway = FreshJvm.start(
                    List.of(
                            "-Xmx300m",
                            "-XX:+UseG1GC",
                            "-XX:+ExitOnOutOfMemoryError",
                            "-XX:-UsePerfData",
                            "--enable-native-access=ALL-UNNAMED",
                            "--sun-misc-unsafe-memory-access=allow"),
                    Apart.class,
                    rig.cluster.addresses().getFirst());
            httpPort = Integer.parseInt(gateway.inputReader(UTF_8).readLine());
            redisPort = Integer.parseInt(gateway.inputReader(UTF_8).readLine());
        }
    }

    @AfterAll
    void stop() {
        http.shutdownNow();
        gateway.destroyForcibly();
    }

    @Test
    void batches() throws Exception {
        call(
                4,
                "POST /v1/batch",
                many("writes", MOST, i -> "{'op':'delete','layer':'none','id':'" + i + "'," + FILTER + "}"));
        String value = "v".repeat(1 << 20);
        call(
                6,
                "POST /v1/batch",
                many(
                        "writes",
                        15,
                        i -> "{'layer':'written','id':'" + i + "','lat':-61,'lon':2,'value':'" + value + "'}"));
        call(60, "PUT /v1/layers/written/items/0", "{'lat':-61,'lon':2,'value':'" + value + "'}");
    }

    @Test
    void manyReads() throws Exception {
        call(
                4,
                "POST /v1/reads",
                many("reads", MOST, _ -> "{'op':'near','lat':-1,'lon':-2,'radius_m':3," + FILTER + "}"));
        call(24, "POST /v1/reads", many("reads", MOST, i -> "{'op':'get','layer':'broad','id':'" + i + "'}"));
        call(12, "POST /v1/reads", many("reads", 5, i -> "{'op':'get','layer':'heavy','id':'" + i + "'}"));
        call(
                12,
                "POST /v1/reads",
                many("reads", MOST, _ -> "{'op':'near','layer':'broad','lat':61,'lon':62,'radius_m':5000}"));
    }

    @Test
    void listings() throws Exception {
        call(24, "GET /v1/layers/broad/items?limit=" + MOST, "");
        call(24, "GET /v1/layers/heavy/items", "");
    }

    @Test
    void getsAndSearches() throws Exception {
        call(100, "GET /v1/layers/heavy/items/0", "");
        call(200, "GET /v1/near?layer=heavy&limit=7&" + HERE, "");
        call(24, "GET /v1/near?layer=broad&sort=distance&" + HERE, "");
        call(60, "GET /v1/box?layer=heavy&south=60&north=62&west=61&east=63", "");
    }

    @Test
    void polygonsAndTiles() throws Exception {
        int corners = 31_999;
        String polygon = "{'type':'Polygon','coordinates':[["
                + list(corners + 1, i -> {
                    double angle = 2 * Math.PI * (i % corners) / corners;
                    return "[" + (62 + Math.cos(angle)) + "," + (61 + Math.sin(angle)) + "]";
                })
                + "]]}";
        call(8, "POST /v1/within?layer=broad", polygon);
        call(24, "GET /v1/grid?layer=broad&zoom=30&south=60&north=62&west=61&east=63", "");
        call(24, "GET /v1/tiles/broad/0/0/0.mvt", "");
    }

    @Test
    void feeds() throws Exception {
        call(8, "GET /v1/changes?layer=heavy&limit=1000000&cursor=" + cursor, "");
        call(60, "GET /v1/changes?layer=broad&start=snapshot", "");
        call(24, "GET /v1/changes?layer=heavy&start=snapshot", "");
    }

    @Test
    void watches() throws Exception {
        call(24, "GET /v1/watch?layer=broad&" + HERE, "");
        call(24, "GET /v1/watch?layer=heavy&" + HERE, "");
        call(4, "POST /v1/fences?layer=broad", LargeRequestsTest.circles(80_000, 30));
    }

    @Test
    void redis() throws Exception {
        String members = list(MOST, String::valueOf).replace(',', ' ');
        for (String command : List.of(
                "GEOSEARCH broad FROMLONLAT 62 61 BYRADIUS 5 km ASC WITHCOORD WITHDIST WITHHASH",
                "ZSCAN broad 0 COUNT 1000",
                "GEOPOS broad " + members,
                "ZREM none " + members)) {
            together(
                    8,
                    () -> assertThat(Http.raw(redisPort, encoded(command)))
                            .endsWith("\r\n")
                            .doesNotContain("Memory", "the gateway failed"));
        }
    }

    private static String encoded(String command) {
        List<String> words = List.of(command.split(" ", -1));
        return words.stream()
                .map(word -> "$" + word.length() + "\r\n" + word + "\r\n")
                .collect(joining("", "*" + words.size() + "\r\n", ""));
    }

    private static String many(String name, int count, IntFunction<String> element) {
        return "{'" + name + "':[" + list(count, element) + "]}";
    }

    private void call(int callers, String line, String body) throws Exception {
        String[] words = line.split(" ", 2);
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + httpPort + words[1]))
                .method(words[0], HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        together(callers, () -> {
            HttpResponse<InputStream> response = http.send(request, HttpResponse.BodyHandlers.ofInputStream());
            try (InputStream reply = response.body()) {
                if (response.statusCode() != 200) {
                    assertThat(new String(reply.readAllBytes(), UTF_8))
                            .as(line)
                            .containsAnyOf("overloaded", "too_large", "unavailable")
                            .doesNotContain("MemoryError");
                } else if (!response.headers()
                        .firstValue("content-type")
                        .orElseThrow()
                        .contains("event-stream")) {
                    reply.transferTo(OutputStream.nullOutputStream());
                }
            }
            return null;
        });
    }

    private void together(int callers, Callable<Object> call) throws Exception {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Object>> calls = threads.invokeAll(Collections.nCopies(callers, call));
            assertThat(gateway.isAlive()).as("the gateway runs").isTrue();
            for (Future<Object> ended : calls) {
                ended.get();
            }
        }
    }

    /** Prints its ports, and serves until its input ends. */
    static final class Apart {
        private Apart() {}

        public static void main(String[] args) throws IOException {
            try (Gateway gateway =
                    Gateway.start(new GatewayConfig(List.of(args), "127.0.0.1:0", "127.0.0.1:0", 4, Security.none()))) {
                System.out.println(gateway.httpAddress().getPort());
                System.out.println(gateway.respAddress().getPort());
                System.in.transferTo(OutputStream.nullOutputStream());
            }
        }
    }
}
