package dev.meander.check.fault;

import dev.meander.check.history.Event.Tally;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Recorder;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Records from the servers' metrics whether a run reached the paths that no answer shows. */
final class Meters {
    private record Meter(String metric, Promise promise, String what) {}

    private static final List<Meter> METERS = List.of(
            new Meter("ranges_filled_on_disk", Promise.DURABLE, "replicas that an import filled on disk, at least"),
            new Meter("applies_beside_loop", Promise.DURABLE, "batches that a helper thread applied, at least"),
            new Meter("appends_synced_first", Promise.DURABLE, "appends that a leader synced before sending, at least"),
            new Meter("entries_streamed", Promise.DURABLE, "entries that a follower took from a stream, at least"),
            new Meter("ranges_evicted", Promise.EXACT, "replicas that had to leave memory, at least"),
            new Meter("block_reads", Promise.EXACT, "reads of cold pages from disk, at least"),
            new Meter("pages_evicted", Promise.EXACT, "pages that had to leave memory, at least"),
            new Meter("calls_relayed", Promise.WHOLE, "calls that went through a third server, at least"));

    private final Rig rig;
    private final Recorder recorder;

    /** By process and metric, since a server counts from its start. */
    private final Map<String, Long> recorded = new HashMap<>();

    Meters(Rig rig, Recorder recorder) {
        this.rig = rig;
        this.recorder = recorder;
    }

    /** Adds what has been counted since the last time. */
    void read() {
        try (HttpClient http = HttpClient.newHttpClient()) {
            for (String server : rig.servers()) {
                List<String> lines = scrape(http, server);
                for (Meter meter : METERS) {
                    String name = "meander_server_" + meter.metric + "_total ";
                    lines.stream().filter(line -> line.startsWith(name)).forEach(line -> {
                        long now = (long) Double.parseDouble(line.substring(name.length()));
                        long before = Objects.requireNonNullElse(recorded.put(rig.cluster.pid(server) + name, now), 0L);
                        recorder.add(new Tally(meter.promise, meter.what, now - before));
                    });
                }
            }
        }
    }

    private List<String> scrape(HttpClient http, String server) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + rig.cluster.metricsAddress(server) + "/metrics"))
                .timeout(Duration.ofSeconds(5))
                .build();
        return http.sendAsync(request, BodyHandlers.ofString())
                .thenApply(reply -> reply.body().lines().toList())
                .exceptionally(_ -> List.of())
                .join();
    }
}
