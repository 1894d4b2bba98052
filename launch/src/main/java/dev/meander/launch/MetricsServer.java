package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves one server's {@code /metrics}, {@code /healthz} and {@code /readyz}, off its loop. */
final class MetricsServer {
    record Reading(Optional<String> whyNotReady) {}

    private static final String TEXT = "text/plain; charset=utf-8";
    private static final String STUCK = "the event loop does not answer";

    private MetricsServer() {}

    /**
     * @param read empty if the server's loop does not answer
     * @param scrape is told whether the server is ready
     */
    static void start(
            InetSocketAddress address, Supplier<Optional<Reading>> read, Function<Boolean, MetricSnapshots> scrape)
            throws IOException {
        // The JDK's server has no other way to be given limits.
        System.setProperty("jdk.httpserver.maxConnections", "64");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        HttpServer http;
        try {
            http = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new IOException("cannot serve metrics on " + address + ": " + e.getMessage(), e);
        }
        http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        http.createContext("/", exchange -> {
            try (exchange) {
                serve(exchange, read.get(), scrape);
            }
        });
        http.start();
    }

    private static void serve(
            HttpExchange exchange, Optional<Reading> reading, Function<Boolean, MetricSnapshots> scrape)
            throws IOException {
        Optional<String> whyNotReady = reading.map(Reading::whyNotReady).orElse(Optional.of(STUCK));
        boolean ready = whyNotReady.isEmpty();
        switch (exchange.getRequestURI().getPath()) {
            case "/healthz" -> verdict(exchange, reading.isPresent(), STUCK);
            case "/readyz" -> verdict(exchange, ready, whyNotReady.orElse(""));
            case "/metrics" -> reply(exchange, 200, PrometheusTextFormatWriter.CONTENT_TYPE, text(scrape.apply(ready)));
            default -> reply(exchange, 404, TEXT, "try /metrics, /healthz or /readyz\n".getBytes(UTF_8));
        }
    }

    private static byte[] text(MetricSnapshots metrics) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, metrics);
        return text.toByteArray();
    }

    private static void verdict(HttpExchange exchange, boolean good, String otherwise) throws IOException {
        reply(exchange, good ? 200 : 503, TEXT, ((good ? "ok" : otherwise) + "\n").getBytes(UTF_8));
    }

    private static void reply(HttpExchange exchange, int status, String type, byte[] body) throws IOException {
        boolean head = exchange.getRequestMethod().equals("HEAD");
        exchange.getResponseHeaders().set("Content-Type", type);
        exchange.sendResponseHeaders(status, head ? -1 : body.length);
        if (!head) {
            exchange.getResponseBody().write(body);
        }
    }
}
