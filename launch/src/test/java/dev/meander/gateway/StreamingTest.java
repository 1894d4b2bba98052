package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.ClientOptions;
import dev.meander.net.Security;
import dev.meander.testkit.FreshJvm;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Answers far larger than the sockets' buffers. */
class StreamingTest {
    private static final int ITEMS = 20_000;
    private static final String NEAR = "/v1/near?lat=50&lon=50&radius_m=1e6&layer=big";
    private static final String REQUEST = "GET " + NEAR + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    private static final String HELD = "meander_gateway_held_bytes";

    private static Rig rig;

    @BeforeAll
    static void start() {
        rig = new Rig(1, Map.of());
        Rig.fill(rig.client, "big", ITEMS, 50, 50, "v".repeat(1500));
    }

    @AfterAll
    static void stop() throws IOException {
        rig.close();
    }

    @Test
    void aLargeAnswerIsWhole() throws IOException {
        assertThat(Set.copyOf(rig.http.get(NEAR).ids())).hasSize(ITEMS);
        assertThat(Set.copyOf(rig.http.get(NEAR + "&sort=distance").ids())).hasSize(ITEMS);
        JsonNode medium = rig.http
                .get("/v1/near?lat=50.5&lon=50.5&radius_m=4000&layer=big&explain=true")
                .ok();
        assertThat(medium.get("count").asInt())
                .as("more than one part, from one page")
                .isBetween(100, 160);
        assertThat(medium.at("/explain/servers/0").asString()).isEqualTo("n1");
        String unchunked = Http.raw(rig.http.port(), "GET " + NEAR + " HTTP/1.0\r\n\r\n");
        assertThat(Http.JSON
                        .readTree(unchunked.substring(unchunked.indexOf('{')))
                        .get("items"))
                .hasSize(ITEMS);
    }

    @Test
    void aCallerThatHasClosedItsSideAndReadsInBurstsGetsItAll() throws IOException, InterruptedException {
        try (Socket socket = Http.open(rig.http.port(), REQUEST)) {
            socket.shutdownOutput();
            StringBuilder answer = new StringBuilder();
            InputStream in = socket.getInputStream();
            for (byte[] burst = in.readNBytes(5 << 20); burst.length > 0; burst = in.readNBytes(5 << 20)) {
                answer.append(new String(burst, UTF_8));
                // Lets the socket fill, so that the gateway has to wait for it again.
                Thread.sleep(200);
            }
            assertThat(answer.substring(answer.length() - 40)).endsWith("\"count\":" + ITEMS + "}\r\n0\r\n\r\n");
        }
    }

    @Test
    void callersThatDoNotReadCostBoundedMemoryAndSmallRequestsGoOn() throws IOException {
        try (Gateway gateway = rig.gateway(Duration.ofSeconds(10), 16 << 20)) {
            Http http = new Http(gateway);
            List<Socket> stalled = new ArrayList<>();
            List<String> statuses = new ArrayList<>();
            for (int i = 0; i < 10 && !statuses.contains("HTTP/1.1 429"); i++) {
                stalled.add(Http.open(http.port(), REQUEST));
                statuses.add(new String(stalled.getLast().getInputStream().readNBytes(12), UTF_8));
            }
            assertThat(statuses).containsOnly("HTTP/1.1 200", "HTTP/1.1 429");
            assertThat(http.get(NEAR + "&limit=3").ids()).hasSize(3);
            assertThat(http.metric(HELD)).isBetween(8e6, 17e6);

            // Earlier ones may have stalled for long enough to be evicted.
            Socket lastServed = stalled.get(stalled.size() - 2);
            lastServed.shutdownOutput();
            assertThat(new String(lastServed.getInputStream().readAllBytes(), UTF_8))
                    .endsWith("\"count\":" + ITEMS + "}\r\n0\r\n\r\n");
            for (Socket socket : stalled) {
                socket.close();
            }
            Rig.await("vanished callers' memory is freed", () -> http.metric(HELD) == 0);
        }
    }

    /** Without chunks, only a reset tells a part from the whole. */
    @Test
    void closingResetsAnAnswerThatIsNotReadInTime() throws IOException {
        try (Gateway gateway = rig.gateway(Duration.ofSeconds(10), 64 << 20);
                Socket plain = Http.open(gateway.httpAddress().getPort(), REQUEST.replace("1.1", "1.0"))) {
            assertThat(plain.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");

            gateway.close();

            assertThatThrownBy(plain.getInputStream()::readAllBytes).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void aKilledGatewayResetsAnAnswerWithoutChunks() throws Exception {
        Process gateway = FreshJvm.start(
                List.of(
                        "-Xmx256m",
                        "-XX:-UsePerfData",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow"),
                Apart.class,
                rig.cluster.addresses().getFirst());
        try (Socket plain =
                Http.open(Integer.parseInt(gateway.inputReader(UTF_8).readLine()), REQUEST.replace("1.1", "1.0"))) {
            assertThat(plain.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");

            gateway.destroyForcibly().waitFor();

            assertThatThrownBy(plain.getInputStream()::readAllBytes).isInstanceOf(SocketException.class);
        } finally {
            gateway.destroyForcibly();
        }
    }

    /** Prints its port, and serves until its input ends. */
    static final class Apart {
        private Apart() {}

        public static void main(String[] args) throws IOException {
            ClientOptions options = ClientOptions.of(args[0]).withTimeout(Duration.ofSeconds(50));
            try (Gateway gateway =
                    Gateway.start(new GatewayConfig(options, "127.0.0.1:0", null, 1, Security.none(), 64 << 20))) {
                System.out.println(gateway.httpAddress().getPort());
                var _ = System.in.readAllBytes();
            }
        }
    }

    @Test
    void anAnswerWithoutChunksEndsCleanlyForACallerThatReadsItsEndAfterTheClose() throws IOException {
        String request = REQUEST.replace("1.1", "1.0");
        int length = Http.raw(rig.http.port(), request).length();
        int tail = 16 << 10;
        try (Gateway gateway = rig.gateway(Duration.ofSeconds(10), 64 << 20);
                Socket plain = Http.open(gateway.httpAddress().getPort(), request)) {
            Http http = new Http(gateway);
            plain.getInputStream().skipNBytes(length - tail);
            Rig.await("only the caller for metrics is left", () -> http.metric("meander_gateway_connections") == 1);

            assertThat(plain.getInputStream().readAllBytes())
                    .hasSize(tail)
                    .asString(UTF_8)
                    .endsWith("\"count\":" + ITEMS + "}");
        }
    }

    @Test
    void aFailureMidwayCutsTheAnswerOff() throws Exception {
        try (Gateway gateway = rig.gateway(Duration.ofSeconds(2), 64 << 20)) {
            Http http = new Http(gateway);
            HttpResponse<InputStream> chunked = http.client()
                    .send(
                            HttpRequest.newBuilder(URI.create(http.base() + NEAR))
                                    .build(),
                            HttpResponse.BodyHandlers.ofInputStream());
            assertThat(chunked.statusCode()).isEqualTo(200);
            try (Socket plain = Http.open(http.port(), REQUEST.replace("1.1", "1.0"))) {
                assertThat(plain.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .endsWith("200");

                rig.cluster.killNode("n1");

                assertThatThrownBy(chunked.body()::readAllBytes).isInstanceOf(IOException.class);
                assertThatThrownBy(plain.getInputStream()::readAllBytes).isInstanceOf(SocketException.class);
                http.get(NEAR).isError(503, "unavailable", "");
            } finally {
                rig.cluster.start();
            }
        }
    }
}
