package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ClientOptions;
import dev.meander.client.Item;
import dev.meander.net.Credentials;
import dev.meander.net.Security;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungUpCallersTest {
    private static Socket delete(Http http, String path) throws IOException {
        return Http.open(http.port(), "DELETE " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
    }

    /** The cluster never answers, and the socket beneath the session stays open. */
    @Test
    void theEndOfATlsSessionGivesAWriteUp(@TempDir Path dir) throws Exception {
        Credentials.create(dir);
        String token = Files.readString(dir.resolve("write/token")).strip();
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(dir.resolve("write/ca.pem").toFile())
                .build();
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Gateway gateway = Gateway.start(new GatewayConfig(
                        List.of("127.0.0.1:" + silent.getLocalPort()),
                        "127.0.0.1:0",
                        null,
                        1,
                        Security.load(dir.resolve("node"))));
                Socket plain = Http.open(gateway.httpAddress().getPort(), "");
                Socket session =
                        tls.context().getSocketFactory().createSocket(plain, "localhost", plain.getPort(), false)) {
            String request =
                    "DELETE " + Http.item("l", "a") + " HTTP/1.0\r\nAuthorization: Bearer " + token + "\r\n\r\n";
            session.getOutputStream().write(request.getBytes(UTF_8));
            Thread.sleep(1500);
            session.shutdownOutput();

            assertThat(session.getInputStream().readAllBytes())
                    .asString(UTF_8)
                    .contains("the caller has closed its side");
        }
    }

    @Test
    void whatACallerGaveUpInAnOutageIsNotDoneAfterIt() throws Exception {
        try (Rig rig = new Rig(1, Map.of())) {
            List<String> layers = List.of(
                    "deleted",
                    "dropped",
                    "removed",
                    "awaited",
                    "after",
                    "before",
                    "quit",
                    "shared",
                    "queued",
                    "pipelined");
            layers.forEach(layer -> rig.client.put(layer, "a", 1, 2, new byte[0]));
            rig.signal("n1", "STOP");

            // It has no link yet, so nothing is on its way to the server.
            try (Gateway gateway = rig.gateway(Duration.ofSeconds(60), 64 << 20)) {
                Http http = new Http(gateway);
                int redis = gateway.respAddress().getPort();
                try (Socket waiting = delete(http, Http.item("awaited", "a"));
                        Socket pipe = Http.open(redis, "GEOADD piped 2 1 first\r\nGEOADD piped 2 1 last\r\n")) {
                    waiting.shutdownOutput();
                    pipe.shutdownOutput();
                    try (Socket _ = delete(http, Http.item("deleted", "a"));
                            Socket _ = delete(http, "/v1/layers/dropped");
                            Socket _ = Http.open(redis, "ZREM removed a b\r\n");
                            Socket _ = Http.open(redis, "GEOADD added CH 2 1 a\r\n");
                            Socket _ = Http.open(redis, "GEOPOS after a\r\nZREM after a\r\n");
                            Socket _ = Http.open(redis, "ZREM before a\r\nGEOPOS before a\r\n");
                            Socket polite = Http.open(redis, "ZREM quit a\r\n");
                            Socket shared = Http.open(redis, "ZREM shared a\r\n");
                            Socket queued = Http.open(redis, "GEOPOS queued a\r\nZREM queued a\r\n");
                            Socket pipelined = delete(http, Http.item("pipelined", "a"))) {
                        Thread.sleep(1500);
                        polite.getOutputStream().write("QUIT\r\n".getBytes(UTF_8));
                        shared.getOutputStream().write("GEOADD added 2 1 a\r\n".getBytes(UTF_8));
                        queued.getOutputStream().write("GEOPOS queued another\r\n".getBytes(UTF_8));
                        pipelined
                                .getOutputStream()
                                .write("GET /v1/layers HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
                    }
                    Thread.sleep(200);
                    rig.signal("n1", "CONT");
                    assertThat(pipe.getInputStream().readAllBytes())
                            .asString(UTF_8)
                            .isEqualTo(":1\r\n:1\r\n");
                    assertThat(new String(waiting.getInputStream().readAllBytes(), UTF_8))
                            .startsWith("HTTP/1.1 200");
                }
                Rig.await("the calls have ended", () -> http.metric("meander_gateway_connections") <= 1);
            }

            assertThat(layers.stream().flatMap(layer -> rig.client.get(layer, "a").stream()))
                    .extracting(Item::layer)
                    .containsExactly(
                            "deleted",
                            "dropped",
                            "removed",
                            "after",
                            "before",
                            "quit",
                            "shared",
                            "queued",
                            "pipelined");
            assertThat(rig.client.get("added", "a")).isEmpty();
        }
    }

    /** As ioredis does. On the wire it is a pipe that wants its replies, and they keep coming. */
    @Test
    void aBacklogWhoseCallerClosesAndReadsOnUndoesNoLaterWrite() throws Exception {
        try (Rig rig = new Rig(1, Map.of());
                Gateway gateway = rig.gateway(Duration.ofSeconds(60), 64 << 20);
                Socket pipe = Http.open(
                        gateway.respAddress().getPort(),
                        "GEOADD busy 2 1 a\r\nGEOPOS busy a\r\n".repeat(500) + "ZREM bikes a\r\nDEL bikes\r\n")) {
            Thread.sleep(150);
            pipe.shutdownOutput();
            rig.client.put("bikes", "a", 1, 2, new byte[0]);

            assertThat(new String(pipe.getInputStream().readAllBytes(), UTF_8)
                            .lines()
                            .filter(reply -> reply.startsWith("-")))
                    .hasSize(2)
                    .allMatch(reply -> reply.contains("waited"));
            assertThat(rig.client.get("bikes", "a")).isPresent();
        }
    }

    /** The cluster never answers. */
    @Test
    void aPipeThatEndsWhileItIsKeptWaitingIsToldOfEachWrite() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Gateway gateway = Gateway.start(new GatewayConfig(
                        ClientOptions.of("127.0.0.1:" + silent.getLocalPort()).withTimeout(Duration.ofSeconds(4)),
                        "127.0.0.1:0",
                        "127.0.0.1:0",
                        1,
                        Security.none(),
                        64 << 20));
                Socket pipe = Http.open(gateway.respAddress().getPort(), "ZREM l first\r\n")) {
            Thread.sleep(1500);
            pipe.getOutputStream().write("GEOADD l 2 1 last\r\n".getBytes(UTF_8));
            pipe.shutdownOutput();

            assertThat(pipe.getInputStream().readAllBytes()).asString(UTF_8).matches("(-ERR unavailable.*\r\n){2}");
        }
    }

    /** The test is the proxy: it passes on the caller's bytes and its close, and throws replies away without a reset. */
    @Test
    void whatACallerGaveUpBehindAProxyIsNotDone() throws Exception {
        try (Rig rig = new Rig(1, Map.of())) {
            rig.client.put("proxied", "a", 1, 2, new byte[0]);
            rig.signal("n1", "STOP");
            try (Gateway gateway = rig.gateway(Duration.ofSeconds(60), 64 << 20);
                    Socket proxy = Http.open(gateway.respAddress().getPort(), "ZREM proxied a\r\n")) {
                Thread.sleep(1500);
                proxy.getOutputStream().write("GEOPOS proxied another\r\n".getBytes(UTF_8));
                proxy.shutdownOutput();
                Thread.sleep(500);
                rig.signal("n1", "CONT");
                proxy.getInputStream().transferTo(OutputStream.nullOutputStream());
            }

            assertThat(rig.client.get("proxied", "a")).isPresent();
        }
    }
}
