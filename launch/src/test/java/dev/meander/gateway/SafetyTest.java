package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.net.Credentials;
import dev.meander.net.Security;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Who may call. The browser's own attempts are in {@link LiveMapTest}. */
class SafetyTest {
    private static final String ITEM = Http.item("safety", "a");
    private static final String HERE = "{'lat':1,'lon':2}";

    @Test
    @ExtendWith(Rig.Shared.class)
    void otherSitesAreRefusedAndPlainCurlIsNot(Rig rig) throws IOException {
        Http http = rig.http;
        for (String origin : List.of("http://example.test", "null", "http://127.0.0.1:1")) {
            http.send("PUT", ITEM, HERE, "Origin", origin).isError(401, "unauthorized", "another site");
        }
        http.get("/v1/status", "Sec-Fetch-Site", "same-site").isError(401, "unauthorized", "another site");
        for (String host : List.of("rebound.test:7400", "localhost.rebound.test", "127.0.0.1.rebound.test")) {
            assertThat(Http.raw(http.port(), "GET /v1/status HTTP/1.1\r\nHost: " + host + "\r\n\r\n"))
                    .startsWith("HTTP/1.1 401");
        }
        for (String host : List.of("localhost:7400", "[::1]:7400", "[::1]", "127.0.0.1")) {
            assertThat(Http.raw(http.port(), "GET /v1/status HTTP/1.1\r\nHost: " + host + "\r\n\r\n"))
                    .startsWith("HTTP/1.1 200");
        }
        for (String opening : List.of("POST / HTTP/1.1", "GET /?x HTTP/1.1", "\u0016\u0003\u0001")) {
            assertThat(Http.raw(rig.respPort(), opening + "\r\n\r\nGEOADD safety 1 2 a\r\n"))
                    .startsWith("-ERR Protocol error")
                    .hasLineCount(1);
        }
        assertThat(rig.client.get("safety", "a")).isEmpty();
        http.send("PUT", ITEM, HERE, "Content-Type", "application/x-www-form-urlencoded")
                .ok();
        http.send("PUT", ITEM, HERE, "Origin", http.base(), "Sec-Fetch-Site", "same-origin")
                .ok();
    }

    @Test
    @ExtendWith(Rig.Shared.class)
    void beyondLoopbackTakesCredentials(Rig rig) {
        assertThatThrownBy(() -> Gateway.start(
                        new GatewayConfig(rig.cluster.addresses(), "0.0.0.0:0", null, 1, Security.none())))
                .hasMessageContaining("without credentials");
    }

    /** No cluster is behind this gateway: a call that is let in fails on its bad input instead. */
    @Test
    void withCredentialsEveryCallNeedsTlsAndAFittingToken(@TempDir Path dir) throws Exception {
        Credentials.create(dir);
        String read = Files.readString(dir.resolve("read/token")).strip();
        String write = Files.readString(dir.resolve("write/token")).strip();
        SSLContext tls = ((JdkSslContext) SslContextBuilder.forClient()
                        .trustManager(dir.resolve("read/ca.pem").toFile())
                        .build())
                .context();
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Gateway gateway = Gateway.start(new GatewayConfig(
                        List.of("127.0.0.1:" + silent.getLocalPort()),
                        "127.0.0.1:0",
                        "127.0.0.1:0",
                        1,
                        Security.load(dir.resolve("node"))))) {
            int port = gateway.httpAddress().getPort();
            Http https = new Http(HttpClient.newBuilder().sslContext(tls).build(), "https://localhost:" + port, port);
            https.get("/healthz").ok();
            for (String path : List.of("/v1/near", "/v1/status", "/metrics", ITEM)) {
                https.get(path).isError(401, "unauthorized", "Bearer");
                https.get(path, "Authorization", "Bearer x" + read).isError(401, "unauthorized", "token");
            }
            https.get("/v1/near", "Authorization", "Bearer " + read).isInvalid("lat");
            https.send("PUT", ITEM, "{}", "Authorization", "Bearer " + read).isError(403, "unauthorized", "read-only");
            https.send("PUT", ITEM, "{}", "Authorization", "Bearer " + write).isInvalid("lat");
            assertThat(Http.raw(port, "GET /healthz HTTP/1.1\r\n\r\n")).doesNotContain("200");

            try (Socket socket = tls.getSocketFactory()
                    .createSocket("localhost", gateway.respAddress().getPort())) {
                String add = "GEOADD k 999 0 m\r\n";
                socket.getOutputStream()
                        .write((add + "HELLO 3\r\nAUTH wrong\r\nAUTH " + read + "\r\n" + add + "AUTH default " + write
                                        + "\r\n" + add + "QUIT\r\n")
                                .getBytes(UTF_8));
                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)
                                .lines()
                                .map(line -> line.replaceFirst(" .*", "")))
                        .containsExactly("-NOAUTH", "-NOAUTH", "-WRONGPASS", "+OK", "-NOPERM", "+OK", "-ERR", "+OK");
            }
        }
    }
}
