package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.ControlRequest;
import dev.meander.wire.MirrorStep;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The shipped alert rules and dashboard, against Prometheus itself. */
class PrometheusTest {
    private static final Path DASHBOARD = Path.of("../deploy/dashboard.json");

    @Test
    void theAlertRulesFireWhenTheyShould() throws IOException {
        RealPrometheus.promtool("", "test", "rules", "src/test/prometheus/alerts.test.yml");
    }

    @Test
    void everyAlertHasACaseInWhichItFires() throws IOException {
        assertThat(Files.readString(Path.of("src/test/prometheus/alerts.test.yml")))
                .contains(matches("(?<=alert: )\\w+", RealPrometheus.RULES));
    }

    @Test
    void theRulesAndTheDashboardFitTheSeriesOfARealClusterUntilItFails(@TempDir Path dir) throws IOException {
        try (Rig rig = new Rig(3, Map.of())) {
            rig.client
                    .async()
                    .holdRecords("archive-1", 1, System.currentTimeMillis())
                    .join();
            // A claim alone closes no range, but gives the cluster the series of a standby.
            MirrorStep.Builder claim = MirrorStep.newBuilder().setKind(MirrorStep.Kind.CLAIM);
            claim.getStateBuilder().setClaim(1);
            rig.client.control(ControlRequest.newBuilder().setMirror(claim).build());
            List<String> names = rig.cluster.names();
            List<String> servers =
                    names.stream().map(rig.cluster::metricsAddress).toList();
            try (RealPrometheus prometheus = RealPrometheus.start(dir, "127.0.0.1:" + rig.http.port(), servers)) {
                Rig.await("Prometheus starts", prometheus::isReady);
                for (String query : dashboardQueries()) {
                    Rig.await(query + " yields a number", () -> {
                        makeTraffic(rig);
                        return prometheus.query(query).stream()
                                .anyMatch(series ->
                                        !series.at("/value/1").asString().equals("NaN"));
                    });
                }
                // One side of an "or" could be misspelt, and the other still yield.
                for (Path file : List.of(RealPrometheus.RULES, DASHBOARD)) {
                    for (String metric : matches("meander_\\w+", file)) {
                        assertThat(prometheus.query(metric)).as(metric).isNotEmpty();
                    }
                }
                RealPrometheus.promtool(rig.http.get("/metrics").body(), "check", "metrics");
                try (InputStream scrape = URI.create("http://" + servers.getFirst() + "/metrics")
                        .toURL()
                        .openStream()) {
                    RealPrometheus.promtool(new String(scrape.readAllBytes(), UTF_8), "check", "metrics");
                }
                Rig.await("all is well", () -> !prometheus.alerts().contains("MeanderNotServing"));

                names.subList(1, 3).forEach(rig.cluster::killNode);
                Rig.await("the last server refuses writes, and says why", () -> {
                    var _ = rig.client.async().put("l", "a", 1, 2, new byte[0]);
                    return !prometheus
                            .query("meander_server_refusals_total{call='write',cause='no_majority'} > 0")
                            .isEmpty();
                });

                rig.cluster.killNode(names.getFirst());
                List<String> expected = List.of("MeanderUnreachable", "MeanderNotServing", "MeanderProcessDown");
                Rig.await("the outage is noticed", () -> prometheus.alerts().containsAll(expected));
            }
        }
    }

    /** With Grafana's variables filled in as it would. */
    private static List<String> dashboardQueries() {
        JsonNode dashboard = Http.JSON.readTree(DASHBOARD);
        List<String> queries = dashboard.findValuesAsString("expr").stream()
                .map(query -> query.replace("$__rate_interval", "1m").replace("$server", ".+"))
                .toList();
        assertThat(queries).isNotEmpty();
        return queries;
    }

    private static void makeTraffic(Rig rig) {
        rig.http.send("PUT", Http.item("l", "a"), "{'lat': 1, 'lon': 2}").ok();
        rig.http.get("/v1/near?lat=1&lon=2&radius_m=10").ok();
    }

    private static List<String> matches(String pattern, Path file) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(file))
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }
}
