package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.gateway.common.UsageMetrics;
import dev.meander.launch.MetricsServer.Reading;
import dev.meander.net.Credentials;
import dev.meander.net.Security;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class MetricsServerTest {
    private final List<AutoCloseable> open = new ArrayList<>();
    private InetSocketAddress address;
    private volatile Optional<Reading> reading = Optional.of(new Reading(Optional.of("starting")));

    @TempDir
    Path dir;

    @BeforeEach
    void start() throws IOException {
        start(Security.none());
    }

    private void start(Security security) throws IOException {
        PrometheusRegistry registry = new PrometheusRegistry();
        new UsageMetrics("meander_server_", registry).record("strategy", List.of("takeovers"), 1);
        Counter.builder().name("others").register(registry);
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = (InetSocketAddress) free.getLocalSocketAddress();
        }
        open.add(MetricsServer.start(address, security, () -> reading, _ -> registry.scrape()));
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : open) {
            each.close();
        }
    }

    @Test
    void idleConnectionsKeepNoProbeOut() throws IOException {
        for (int i = 0; i < 200; i++) {
            connect();
        }

        assertThat(ask("GET /healthz")).startsWith("HTTP/1.1 200").endsWith("ok\n");
    }

    @Test
    void eachPathHasItsAnswer() throws IOException {
        assertThat(ask("GET /readyz?verbose")).startsWith("HTTP/1.1 503").endsWith("starting\n");
        assertThat(ask("GET /metrics")).startsWith("HTTP/1.1 200");
        assertThat(ask("HEAD /healthz")).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
        assertThat(ask("GET /")).startsWith("HTTP/1.1 404");
        reading = Optional.empty();
        assertThat(ask("GET /healthz")).startsWith("HTTP/1.1 503").endsWith("does not answer\n");
    }

    @Test
    void withCredentialsOnlyATokenForAllLayersGetsTheirNames() throws IOException {
        assertThat(ask("GET /metrics")).contains("takeovers", "strategy");
        Credentials.create(dir.resolve("keys"), List.of());
        start(Security.load(dir.resolve("keys/node")));
        assertThat(List.of(ask("GET /metrics"), scrapeOverTls("grant_1")))
                .allSatisfy(reply -> assertThat(reply).contains("others").doesNotContain("takeovers", "strategy"));
        assertThat(scrapeOverTls(
                        Files.readString(dir.resolve("keys/read/token")).strip()))
                .contains("others", "takeovers", "strategy");
    }

    private String scrapeOverTls(String token) throws IOException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(dir.resolve("keys/read/ca.pem").toFile())
                .build();
        Socket socket = tls.context().getSocketFactory().createSocket(connect(), "localhost", address.getPort(), true);
        socket.getOutputStream()
                .write(("GET /metrics HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n").getBytes(UTF_8));
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(address.getAddress(), address.getPort());
        open.add(socket);
        return socket;
    }

    private String ask(String request) throws IOException {
        Socket socket = connect();
        socket.getOutputStream().write((request + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
        socket.shutdownOutput();
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
