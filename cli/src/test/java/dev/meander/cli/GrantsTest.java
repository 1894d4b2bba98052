package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.GridCell;
import dev.meander.client.ItemKey;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.Write;
import dev.meander.launch.Ports;
import dev.meander.net.Security;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.LayerNames;
import dev.meander.wire.ClusterStatus;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Grants through every door, on three servers and a gateway with TLS. Each test has a layer of its own beside "secret". */
@Timeout(180)
class GrantsTest {
    private static final List<String> SERVERS = List.of(Ports.anyFree(), Ports.anyFree(), Ports.anyFree());
    private static final String JOIN = "--join=" + String.join(",", SERVERS);
    private static final String HTTP = Ports.anyFree();
    private static final String RESP = Ports.anyFree();
    private static final String CIRCLE = "lat=1&lon=2&radius_m=9000";
    private static final Search HERE = Search.circle(1, 2, 9000);
    private static final List<Process> STARTED = new ArrayList<>();

    @TempDir
    static Path dir;

    private static SSLContext tls;
    private static HttpClient https;

    @BeforeAll
    static void found() throws Exception {
        meander("credentials", dir.resolve("keys")).ok();
        tls = ((JdkSslContext) SslContextBuilder.forClient()
                        .trustManager(dir.resolve("keys/read/ca.pem").toFile())
                        .build())
                .context();
        https = HttpClient.newBuilder().sslContext(tls).build();
        start();
        as("write", "put", "hidden", 1, 2, "--layer=secret").ok();
    }

    @AfterAll
    static void stop() {
        STARTED.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void aLookupTakesTheRightToReadItsLayerAndAnIndexThatToDropIt() throws Exception {
        grant("cabs", "read,write");
        as("cabs", "put", "t1", 1, 2, "--layer=cabs", "--field=line=7").ok();
        as("cabs", "index", "create", "cabs", "line").exits(Exit.UNAUTHORIZED, "drop");
        assertThat(http("cabs", "PUT /v1/layers/cabs/indexes/line {}")).startsWith("403");
        as("write", "index", "create", "cabs", "line").ok();

        assertThat(as("cabs", "lookup", "cabs", "--where=line=7").ok().out()).contains("t1");
        assertThat(http("cabs", "GET /v1/layers/cabs/items?where=line=7"))
                .startsWith("200")
                .contains("t1");
        as("cabs", "lookup", "secret", "--where=line=7").exits(Exit.UNAUTHORIZED, "secret");
        assertThat(http("cabs", "GET /v1/layers/secret/items?where=line=7")).startsWith("403");
        as("cabs", "index", "list").exits(Exit.UNAUTHORIZED, "");

        as("write", "index", "drop", "cabs", "line").ok();
        as("write", "drop", "cabs").ok();
    }

    @Test
    void aConditionOnShapesTakesTheRightToReadTheirLayer() throws Exception {
        grant("scooters", "read,write");
        as("scooters", "put", "s", 1, 2, "--layer=scooters", "--outside=secret").exits(Exit.UNAUTHORIZED, "secret");
        as("scooters", "containing", 1, 2, "--layer=secret").exits(Exit.UNAUTHORIZED, "secret");
        as("scooters", "put", "s", 1, 2, "--layer=scooters", "--outside=scooters")
                .ok();
        assertThat(http("scooters", "PUT /v1/layers/scooters/items/s?outside=secret {\"lat\":1,\"lon\":2}"))
                .startsWith("403");
        assertThat(http("scooters", "GET /v1/containing?lat=1&lon=2")).startsWith("403");
        as("write", "drop", "scooters").ok();
    }

    @Test
    void anAdminsBackupHasTheGrantsAndBringsThemBackOnlyWhenAsked() throws InterruptedException {
        grant("gondolas", "read");
        Path whole = dir.resolve("with-grants");
        Path plain = dir.resolve("without-grants");
        as("admin", "backup", whole).ok();
        assertThat(as("read", "backup", plain).ok().err()).contains("Grants are left out");
        as("admin", "credentials", "revoke", "gondolas").ok();

        as("admin", "restore", plain, "--grants").exits(Exit.INVALID, "holds no grants");
        as("write", "restore", whole, "--grants").exits(Exit.UNAUTHORIZED, "");
        assertThat(as("admin", "credentials", "grants").ok().out()).doesNotContain("gondolas");

        assertThat(as("admin", "restore", whole, "--grants").ok().out()).contains("Added the grants gondolas.");
        while (as("gondolas", "layers").status() != Exit.OK) {
            Thread.sleep(100);
        }
    }

    @Test
    void commandLine() throws IOException {
        grant("vans", "read,write");
        as("admin", "credentials", "grant", "sweeper", "--layers=vans", "--allow=drop")
                .ok();
        Path rows = Files.writeString(dir.resolve("rows.csv"), "id,lat,lon\nv1,1,2\nv2,1,2\n");
        as("vans", "import", rows, "--layer=vans").ok();
        assertThat(as("vans", "export", "--layer=vans").ok().out()).contains("v1", "v2");
        assertThat(as("vans", "layers").ok().out()).isEqualTo("vans\t2\n");
        as("vans", "import", rows, "--layer=secret").exits(Exit.UNAUTHORIZED, "secret");
        as("vans", "export").exits(Exit.UNAUTHORIZED, "all layers");
        as("vans", "export", "--layer=secret").exits(Exit.UNAUTHORIZED, "secret");
        as("vans", "backup", dir.resolve("backup")).exits(Exit.UNAUTHORIZED, "");
        as("vans", "archive", dir.resolve("archive")).exits(Exit.UNAUTHORIZED, "all layers");
        as("vans", "near", 1, 2, "9km").exits(Exit.UNAUTHORIZED, "vans");
        as("vans", "drop", "vans").exits(Exit.UNAUTHORIZED, "drop");
        for (String weak : List.of("vans", "write")) {
            as(weak, "credentials", "grant", "more", "--layers=secret", "--allow=read")
                    .exits(Exit.UNAUTHORIZED, "admin");
            as(weak, "credentials", "revoke", "sweeper").exits(Exit.UNAUTHORIZED, "admin");
        }
        assertThat(as(
                                "admin",
                                "credentials",
                                "grant",
                                "vans",
                                "--layers=a",
                                "--allow=read",
                                "--out=" + dir.resolve("x"))
                        .err())
                .contains("revoke it first");
        assertThat(as("admin", "credentials", "grant", "a b", "--layers=a", "--allow=read")
                        .err())
                .contains("letters");
        assertThat(as("admin", "credentials", "revoke", "nobody").err()).contains("no grant");
        assertThat(as("admin", "credentials", "grants").ok().out()).contains("vans\tread,write\tvans\n");

        as("vans", "policy", "vans", "--protected=true").exits(Exit.UNAUTHORIZED, "drop");
        as("read", "policy", "vans", "--protected=true").exits(Exit.UNAUTHORIZED, "write");
        as("vans", "policy", "secret").exits(Exit.UNAUTHORIZED, "secret");
        as("sweeper", "policy", "vans", "--protected=true").ok();
        as("sweeper", "policy", "vans", "--protected", "").exits(Exit.INVALID, "--protected");
        assertThat(as("vans", "policy", "vans", "--json").ok().out()).isEqualTo("{\"protected\":true}\n");
        as("sweeper", "drop", "vans").exits(Exit.CONFLICT, "protected");
        as("sweeper", "policy", "vans", "--protected=false").ok();
        as("sweeper", "drop", "vans").ok();
        assertThat(log("n0") + log("n1") + log("n2"))
                .contains("Drop of the layer \"vans\" asked for by sweeper at 127.0.0.1:");
    }

    @Test
    void javaClient() {
        grant("bikes", "read,write");
        try (MeanderClient client = connect("bikes")) {
            assertThat(client.list("bikes", 10, null).items()).isEmpty();
            String cursor = client.changes(Feed.of("bikes")).cursor();
            assertThat(client.batch(List.of(put("bikes", 0), put("secret", 0))))
                    .extracting(Outcome::saved)
                    .containsExactly(true, false);
            assertThat(client.async()
                            .load(List.of(put("bikes", 1), put("secret", 1)))
                            .join())
                    .extracting(Outcome::saved)
                    .containsExactly(true, false);
            assertThat(client.changes(Feed.of("bikes").after(cursor)).changes()).hasSize(2);
            // Enough for a grid to be counted in the servers.
            assertThat(client.async()
                            .load(IntStream.range(2, 20_000)
                                    .mapToObj(i -> put("bikes", i))
                                    .toList())
                            .join())
                    .allMatch(Outcome::saved);
            assertThat(client.grid(HERE.layers("bikes"), 0))
                    .extracting(GridCell::count)
                    .containsExactly(20_000L);
            assertThat(client.getAll(List.of(ItemKey.of("bikes", "0"), ItemKey.of("secret", "hidden"))))
                    .extracting(result -> result.error() == null)
                    .containsExactly(true, false);
            assertRefused(() -> client.get("secret", "hidden"));
            assertRefused(() -> client.count("secret"));
            assertRefused(() -> client.list("secret", 10, null));
            assertRefused(() -> client.changes(Feed.ofAllLayers()));
            assertRefused(() -> client.changes(Feed.of("secret").fromSnapshot()));
            assertRefused(() -> client.beginRestore(1));
            for (Search search : List.of(HERE, HERE.layers("bikes", "secret"))) {
                assertRefused(() -> client.search(search));
                assertRefused(() -> client.grid(search, 0));
                assertRefused(() -> client.watch(Watch.of(search), _ -> false));
            }
        }
    }

    @Test
    void aLimitOnWritesHoldsThroughEveryDoorForThatGrantAlone() throws Exception {
        grant("slow", "read,write");
        assertThat(limit("slow", "--writes-per-s=10")).isEqualTo("slow\twrites_per_s=10\n");
        String put = "PUT /v1/layers/slow/items/a {\"lat\":1,\"lon\":2}";
        String batch = IntStream.range(0, 600)
                .mapToObj(i -> "{\"op\":\"put\",\"layer\":\"slow\",\"id\":\"" + i + "\",\"lat\":1,\"lon\":2}")
                .collect(Collectors.joining(",", "POST /v1/batch {\"writes\":[", "]}"));

        assertThat(http("slow", batch)).startsWith("200");
        HttpResponse<String> refused = https.send(request("slow", put), HttpResponse.BodyHandlers.ofString());
        assertThat(refused.statusCode()).isEqualTo(429);
        assertThat(refused.body()).contains("10 writes a second");
        assertThat(refused.headers().firstValueAsLong("retry-after").orElseThrow())
                .isBetween(30L, 60L);
        try (Socket redis = redis("slow")) {
            assertThat(say(redis, "GEOADD slow 2 1 a")).contains("over their limit");
        }
        try (MeanderClient client = connect("slow")) {
            // A server hears of the gateway's debt with its first report.
            assertOverLimit(() -> client.write(put("slow", 0)));
        }
        assertThat(http("slow", "GET /v1/layers/slow/items/1")).startsWith("200");
        assertThat(http("write", put)).startsWith("200");

        assertThat(limit("slow", "--writes-per-s=0")).isEqualTo("slow\tno limits\n");
        assertThat(http("slow", put)).startsWith("200");
        as("admin", "credentials", "limit", "slow", "--writes-per-s=-1").exits(Exit.INVALID, "0 for none");
        as("slow", "credentials", "limit", "slow", "--writes-per-s=9").exits(Exit.UNAUTHORIZED, "admin");
    }

    @Test
    void limitsOnReadsHoldThroughAGatewayAndInJava() throws Exception {
        grant("wide", "read");
        try (MeanderClient admin = connect("admin")) {
            List<Write> sample = IntStream.range(0, 100)
                    .mapToObj(i -> Write.put("wide", "" + i, -60, i, new byte[0]))
                    .toList();
            for (boolean done = admin.async().layOut(sample, 1_000_000, 0).join(); !done; Thread.sleep(100)) {
                done = admin.async().isLaidOut().join();
            }
            admin.async().endImport().join();
        }
        limit("wide", "--max-ranges=1");
        String world = "GET /v1/near?layer=wide&lat=1&lon=2&radius_m=30000000";
        assertThat(http("wide", world)).startsWith("413").contains("at most 1 ranges");
        assertThat(http("wide", world + "&limit=3")).startsWith("200");
        assertThat(http("read", world)).startsWith("200");
        as("wide", "near", 1, 2, "30000km", "--layer=wide").exits(Exit.INVALID, "at most 1 ranges");

        assertThat(limit("wide", "--cpu-ms-per-s=1")).contains("cpu_ms_per_s=1,max_ranges=1");
        String small = "GET /v1/near?layer=wide&lat=50&lon=50&radius_m=1";
        try (MeanderClient client = connect("wide")) {
            assertOverLimit(() -> client.search(Search.circle(50, 50, 1).layers("wide")));
        }
        String reply = "";
        for (int i = 0; i < 5000 && !reply.startsWith("429"); i++) {
            reply = http("wide", small);
        }
        assertThat(reply).contains("1 ms a second");
        assertThat(http("read", small)).startsWith("200");
    }

    private static String limit(String name, String option) {
        return as("admin", "credentials", "limit", name, option).ok().out();
    }

    private static void assertOverLimit(Runnable call) {
        assertThatThrownBy(() -> IntStream.range(0, 5000).forEach(_ -> call.run()))
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.retryAfter()).as("%s", error).isPositive());
    }

    @Test
    void httpAndRedis() throws Exception {
        grant("cars", "read,write,drop");
        String calls = """
                PUT /v1/layers/L/items/hidden {"lat":1,"lon":2}
                PATCH /v1/layers/L/items/hidden {"value":"v"}
                GET /v1/layers/L/items/hidden
                GET /v1/layers/L/items
                GET /v1/near?layer=L&CIRCLE
                GET /v1/near?layer=L&limit=1&CIRCLE
                GET /v1/count?layer=L&CIRCLE
                GET /v1/grid?layer=L&south=0&west=0&north=9&east=9&zoom=1
                GET /v1/tiles/L/0/0/0.mvt
                GET /v1/changes?layer=L&start=snapshot
                HEAD /v1/watch?layer=L&CIRCLE
                POST /v1/batch {"writes":[{"op":"put","layer":"L","id":"b","lat":1,"lon":2}]}
                DELETE /v1/layers/L/items/hidden
                DELETE /v1/layers/L
                """.replace("CIRCLE", CIRCLE);
        for (String call : calls.lines().toList()) {
            assertThat(http("cars", call.replaceAll("\\bL\\b", "cars")))
                    .as(call)
                    .startsWith("200");
            assertThat(http("cars", call.replaceAll("\\bL\\b", "secret")))
                    .as(call)
                    .startsWith("403");
        }
        assertThat(http(
                        "cars",
                        "POST /v1/batch {\"writes\":[{\"op\":\"delete\",\"layer\":\"secret\",\"id\":\"b\"},unread"))
                .as("a batch is parsed only up to its first forbidden write")
                .startsWith("403");
        for (String path : List.of("/v1/near?" + CIRCLE, "/v1/watch?" + CIRCLE, "/v1/changes", "/metrics")) {
            assertThat(http("cars", "GET " + path)).startsWith("403").contains("all layers");
        }
        assertThat(log("gateway")).contains("Drop of the layer \"cars\" asked for by cars at 127.0.0.1:");

        try (Socket socket = redis("cars")) {
            assertThat(say(socket, "GEOADD cars 2 1 c")).isEqualTo(":1");
            for (String command : List.of(
                    "GEOADD secret 2 1 c",
                    "ZREM secret hidden",
                    "DEL cars secret",
                    "GEOPOS secret hidden",
                    "ZCARD secret",
                    "ZSCAN secret 0",
                    "GEOSEARCH secret FROMLONLAT 2 1 BYRADIUS 9 km",
                    "GEOSEARCH secret FROMLONLAT 2 1 BYRADIUS 9 km COUNT 1 ANY")) {
                assertThat(say(socket, command)).as(command).startsWith("-NOPERM");
            }
            assertThat(say(socket, "ZCARD cars")).isEqualTo(":1");
        }
        assertThat(http("cars", "GET /v1/layers")).contains("cars").doesNotContain("secret");
        assertThat(http("cars", """
                        POST /v1/reads {"reads":[{"op":"get","layer":"secret","id":"hidden"},{"op":"get","layer":"cars","id":"c"}]}""")).containsSubsequence("200", "unauthorized", "\"id\":\"c\"", "\"failed\":1");
    }

    @Test
    void revokingReachesWhatIsOpenAndOutlastsARestart() throws Exception {
        grant("kept", "read");
        grant("taxis", "read,write");
        try (MeanderClient client = connect("taxis");
                Socket socket = redis("taxis")) {
            client.write(put("taxis", 0));
            Feed feed = Feed.of("taxis").after(client.changes(Feed.of("taxis")).cursor());
            CompletableFuture<?> waiting = client.async().changes(feed.waitUpTo(Duration.ofSeconds(60)));
            CountDownLatch begun = new CountDownLatch(1);
            CompletableFuture<?> watching =
                    CompletableFuture.runAsync(() -> client.watch(Watch.of(HERE.layers("taxis")), _ -> {
                        begun.countDown();
                        return true;
                    }));
            begun.await();
            Stream<String> events = https.send(
                            request("taxis", "GET /v1/watch?layer=taxis&" + CIRCLE),
                            HttpResponse.BodyHandlers.ofLines())
                    .body();

            as("admin", "credentials", "revoke", "taxis").ok();

            as("write", "put", "afterwards", 1, 2, "--layer=taxis").ok();
            assertRefused(() -> client.write(put("taxis", 1)));
            assertRefused(() -> client.search(HERE.layers("taxis")));
            assertRefused(() -> client.get("taxis", "0"));
            assertRefused(waiting::get);
            assertRefused(watching::get);
            assertThat(events.toList().stream()
                            .takeWhile(line -> !line.contains("revoked"))
                            .toList())
                    .endsWith("event: error")
                    .noneMatch(line -> line.contains("afterwards"));
            assertThat(say(socket, "ZCARD taxis")).startsWith("-NOAUTH");
        }
        stop();
        start();
        as("taxis", "get", "0", "--layer=taxis").exits(Exit.UNAUTHORIZED, "token");
        as("kept", "layers").ok();
        assertThat(http("taxis", "GET /v1/layers")).startsWith("401");
        assertThat(http("kept", "GET /v1/layers")).startsWith("200");
    }

    @Test
    void aGatewayTellsAGrantNothingOfRanges() throws Exception {
        grant("mopeds", "read");
        Thread.sleep(4 * AccessGrants.GATEWAY_RENEWAL.toMillis());
        String near = "GET /v1/near?layer=mopeds&explain=true&" + CIRCLE;
        String reads = """
                POST /v1/reads {"reads":[{"op":"near","layer":"mopeds","lat":1,"lon":2,"radius_m":9,"explain":true}]}""";
        for (String call : List.of("GET /v1/status", near, reads)) {
            assertThat(http("read", call)).contains("\"start\"");
            assertThat(http("mopeds", call)).startsWith("200").doesNotContain("\"start\"", "explain", "\"leader\"");
        }
        assertThat(http("mopeds", "GET /v1/status"))
                .contains("\"n0\"")
                .doesNotContainPattern("\"(items|bytes)\":[1-9]|calls_per_s|memory_bytes");
        assertThat(http("read", "GET /v1/status")).contains("calls_per_s");
    }

    @Test
    void refusalsLayersAndBusyPlacesAreShownOnlyToThoseWhoMayReadAllLayers() throws Exception {
        grant("barges", "read");
        Thread.sleep(4 * AccessGrants.GATEWAY_RENEWAL.toMillis());
        assertThat(http("barges", "GET /v1/near?layer=other&" + CIRCLE)).startsWith("403");

        assertThat(http("read", "GET /v1/activity")).contains("\"caller\":\"barges\"");
        assertThat(http("barges", "GET /v1/activity")).startsWith("403");
        try (MeanderClient operator = connect("read");
                MeanderClient granted = connect("barges");
                MeanderClient writer = connect("write")) {
            List<Write> writes = Collections.nCopies(100, Write.put("hidden", "busy", 3, 4, new byte[0]));
            while (operator.status().getRangesList().stream().noneMatch(ClusterStatus.Range::hasFocus)
                    || operator.status().getLayersCount() == 0) {
                writer.batch(writes);
            }
            assertThat(granted.status().getRangesList()).isNotEmpty().noneMatch(ClusterStatus.Range::hasFocus);
            assertThat(granted.status().getLayersList()).isEmpty();
            assertThat(granted.status().hasActivity()).isFalse();
            assertThat(operator.status().hasActivity()).isTrue();
            writer.delete("hidden", "busy");
        }
    }

    @Test
    void aGrantEndsWithNoticeAndWorksAgainOnceRenewed() throws Exception {
        as("admin", "credentials", "grant", "ferries", "--layers=ferries", "--allow=read", "--days=0.0001")
                .ok();
        assertThat(as("admin", "credentials", "grants").ok().out()).contains("ferries\tuntil 2");
        while (!http("ferries", "GET /v1/layers").startsWith("401")) {
            Thread.sleep(200);
        }
        assertThat(http("read", "GET /v1/status")).contains("Grants that have ended");
        assertThat(as("admin", "credentials", "grants").ok().out()).containsPattern("ferries\tuntil \\S+\tended");

        as("admin", "credentials", "renew", "ferries", "--days=30").ok();

        assertThat(http("ferries", "GET /v1/layers")).startsWith("200");
        as("ferries", "layers").ok();
        assertThat(http("read", "GET /v1/status")).doesNotContain("Grants that have ended");
        as("write", "credentials", "renew", "ferries").exits(Exit.UNAUTHORIZED, "admin");
    }

    /** The one server that is left could not tell that the grant had been revoked. */
    @Test
    void aGatewayWithAMinorityGivesItsStatusToNoGrant() throws Exception {
        grant("trams", "read");
        Thread.sleep(4 * AccessGrants.GATEWAY_RENEWAL.toMillis());
        assertThat(http("trams", "GET /v1/status")).startsWith("200");
        try {
            // The gateway has started last.
            STARTED.subList(STARTED.size() - 3, STARTED.size() - 1)
                    .forEach(server -> server.destroyForcibly().onExit().join());
            String operators;
            do {
                operators = http("read", "GET /v1/status");
            } while (!operators.contains("\"current\":false"));

            assertThat(http("trams", "GET /v1/status")).startsWith("503").contains(AccessGrants.NO_STATUS);
        } finally {
            stop();
            start();
        }
    }

    @Test
    void aRedisCommandThatBeginsWithinTheLimitIsServedWholeAndARefusalIsNoFailureOfTheCluster() throws Exception {
        grant("punts", "read,write");
        limit("punts", "--writes-per-s=1");
        Thread.sleep(4 * AccessGrants.GATEWAY_RENEWAL.toMillis());
        String members = IntStream.range(0, 300).mapToObj(i -> " 2 1 m" + i).collect(Collectors.joining());

        try (Socket redis = redis("punts")) {
            assertThat(say(redis, "GEOADD punts" + members)).isEqualTo(":300");
            assertThat(say(redis, "ZREM punts m1 m2"))
                    .startsWith("-ERR overloaded")
                    .contains("over their limit");
        }
        assertThat(http("punts", "DELETE /v1/layers/punts/items/m1")).startsWith("429");

        assertThat(http("read", "GET /metrics"))
                .contains("outcome=\"grant_limit\",protocol=\"resp\"", "outcome=\"grant_limit\",protocol=\"http\"");
        as("write", "drop", "punts").ok();
    }

    @Test
    void theStatusTellsNoGrantWhichLayerIsBeingRestored() throws Exception {
        grant("canoes", "read");
        Thread.sleep(4 * AccessGrants.GATEWAY_RENEWAL.toMillis());
        try (MeanderClient admin = connect("admin");
                MeanderClient granted = connect("canoes")) {
            long restore = admin.write(Write.put(LayerNames.RESTORE, "progress", -90, 0, new byte[0]))
                    .version();
            admin.async().beginRestore(restore, "takeovers").join();
            try {
                while (!http("read", "GET /v1/status").contains("the layer takeovers")) {
                    Thread.sleep(100);
                }
                assertThat(List.of(
                                http("canoes", "GET /v1/status"),
                                granted.status().toString()))
                        .allSatisfy(status -> assertThat(status)
                                .contains("restore of one layer")
                                .doesNotContain("takeovers"));
            } finally {
                admin.dropLayer(LayerNames.RESTORE);
            }
        }
    }

    private static void start() throws Exception {
        for (int i = 0; i < SERVERS.size(); i++) {
            run(
                    "n" + i,
                    "server",
                    "--name=n" + i,
                    "--dir=" + dir.resolve("n" + i),
                    "--listen=" + SERVERS.get(i),
                    "--init=" + (i == 0));
        }
        as("read", "status", "--wait=120").ok();
        run("gateway", "gateway", "--http=" + HTTP, "--resp=" + RESP);
        HttpRequest probe = request("read", "GET /readyz");
        while (!https.sendAsync(probe, HttpResponse.BodyHandlers.discarding())
                .handle((reply, _) -> reply != null && reply.statusCode() == 200)
                .get()) {
            assertThat(STARTED.getLast().isAlive()).as(log("gateway")).isTrue();
            Thread.sleep(100);
        }
    }

    private static void run(String name, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        command.addAll(List.of(JOIN, "--credentials=" + keys("node")));
        STARTED.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(dir.resolve(name + ".log").toFile()))
                .start());
    }

    private static String log(String name) throws IOException {
        return Files.readString(dir.resolve(name + ".log"));
    }

    private static Path keys(String name) {
        return dir.resolve("keys").resolve(name);
    }

    private static void grant(String nameAndLayer, String rights) {
        as("admin", "credentials", "grant", nameAndLayer, "--layers=" + nameAndLayer, "--allow=" + rights)
                .ok();
    }

    private static Run as(String caller, Object... arguments) {
        return meander(Stream.concat(Stream.of(arguments), Stream.of(JOIN, "--credentials=" + keys(caller)))
                .toArray());
    }

    private static MeanderClient connect(String caller) {
        return MeanderClient.connect(ClientOptions.of(SERVERS), Security.load(keys(caller)));
    }

    private static Write put(String layer, int id) {
        return Write.put(layer, Integer.toString(id), 1 + id * 1e-6, 2, new byte[0]);
    }

    private static void assertRefused(ThrowingCallable call) {
        assertThatThrownBy(call)
                .extracting(Throwables::getRootCause)
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.code()).as("%s", error).isEqualTo(ErrorCode.UNAUTHORIZED));
    }

    private static String token(String caller) throws IOException {
        return Files.readString(keys(caller).resolve("token")).strip();
    }

    /** A call is a method, a path and perhaps a body. */
    private static HttpRequest request(String caller, String call) throws IOException {
        String[] parts = (call + " ").split(" ", 3);
        return HttpRequest.newBuilder(URI.create("https://" + HTTP + parts[1]))
                .method(parts[0], HttpRequest.BodyPublishers.ofString(parts[2]))
                .header("Authorization", "Bearer " + token(caller))
                .build();
    }

    private static String http(String caller, String call) throws IOException, InterruptedException {
        HttpResponse<String> reply = https.send(request(caller, call), HttpResponse.BodyHandlers.ofString());
        return reply.statusCode() + " " + reply.body();
    }

    private static Socket redis(String caller) throws IOException {
        Socket socket = tls.getSocketFactory()
                .createSocket("127.0.0.1", URI.create("//" + RESP).getPort());
        assertThat(say(socket, "AUTH " + token(caller))).isEqualTo("+OK");
        return socket;
    }

    /** For a command whose reply is one line. */
    private static String say(Socket socket, String command) throws IOException {
        socket.getOutputStream().write((command + "\r\n").getBytes(UTF_8));
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }
}
