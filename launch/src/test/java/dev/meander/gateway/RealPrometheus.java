package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A Prometheus from the PATH, with the shipped alert rules and the documented jobs, which scrapes every second. */
record RealPrometheus(Process process, Http http) implements AutoCloseable {
    static final Path RULES = Path.of("../deploy/alerts.yml");

    static RealPrometheus start(Path dir, String gateway, List<String> servers) throws IOException {
        int port;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        Files.copy(RULES, dir.resolve("alerts.yml"));
        Files.writeString(dir.resolve("prometheus.yml"), """
                global: {scrape_interval: 1s, evaluation_interval: 1s}
                rule_files: [alerts.yml]
                scrape_configs:
                  - {job_name: meander-gateway, static_configs: [{targets: ["%s"]}]}
                  - {job_name: meander-server, static_configs: [{targets: %s}]}
                """.formatted(gateway, Http.JSON.writeValueAsString(servers)));
        Process process = new ProcessBuilder(
                        Rig.program("prometheus").toString(),
                        "--config.file=prometheus.yml",
                        "--storage.tsdb.path=data",
                        "--web.listen-address=127.0.0.1:" + port)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("log").toFile())
                .start();
        return new RealPrometheus(process, new Http(HttpClient.newHttpClient(), "http://127.0.0.1:" + port, port));
    }

    /** Runs Prometheus's own checker, which must find no fault. */
    static void promtool(String input, String... arguments) throws IOException {
        Process promtool = new ProcessBuilder(
                        Stream.concat(Stream.of(Rig.program("promtool").toString()), Stream.of(arguments))
                                .toList())
                .redirectErrorStream(true)
                .start();
        try (OutputStream in = promtool.getOutputStream()) {
            in.write(input.getBytes(UTF_8));
        }
        String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);
        assertThat(promtool.onExit().join().exitValue()).as(output).isZero();
    }

    boolean isReady() {
        try {
            return http.get("/-/ready").status() == 200;
        } catch (CompletionException notListening) {
            return false;
        }
    }

    /** The series that the expression yields now, each with its "metric" and its "value". */
    List<JsonNode> query(String expression) {
        return List.copyOf(http.get("/api/v1/query?query=" + URLEncoder.encode(expression, UTF_8))
                .ok()
                .at("/data/result")
                .values());
    }

    /** The alerts whose conditions hold now, whether or not they have for long enough to fire. */
    List<String> alerts() {
        return query("count by (alertname) (ALERTS)").stream()
                .map(series -> series.at("/metric/alertname").asString())
                .toList();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
