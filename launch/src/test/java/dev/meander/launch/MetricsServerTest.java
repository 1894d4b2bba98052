package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.launch.MetricsServer.Reading;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MetricsServerTest {
    private final List<AutoCloseable> open = new ArrayList<>();
    private InetSocketAddress address;
    private volatile Optional<Reading> reading = Optional.of(new Reading(Optional.of("starting")));

    @BeforeEach
    void start() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = (InetSocketAddress) free.getLocalSocketAddress();
        }
        open.add(MetricsServer.start(address, () -> reading, _ -> new MetricSnapshots()));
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
