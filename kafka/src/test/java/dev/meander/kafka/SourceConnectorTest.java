package dev.meander.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.meander.client.Feed;
import dev.meander.client.Geometries;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Real servers, a real broker and a real worker. */
class SourceConnectorTest {
    private static final JsonMapper JSON = new JsonMapper();
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final Map<String, String> TRANSFORMED = Map.of(
            "transforms", "wrap",
            "transforms.wrap.type", "org.apache.kafka.connect.transforms.InsertField$Value",
            "transforms.wrap.topic.field", "topic",
            "topic.creation.default.partitions", "-1",
            "topic.creation.default.replication.factor", "-1");

    /** As in the manual. */
    private static final String RECORD_BYTES = "4194304";

    private final List<String> written = new ArrayList<>();
    private final List<JsonNode> read = new ArrayList<>();

    @Test
    void eachChangeComesOnceThoughTheWorkerAndTheServersAreKilled(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        LocalCluster cluster = LocalCluster.create(dir.resolve("cluster"), 1, Map.of());
        try (RealKafka kafka = new RealKafka(dir);
                KafkaConsumer<String, String> consumer = consumerOf(kafka)) {
            kafka.startBroker();
            Process worker = kafka.startWorker(true);
            cluster.start();
            try (MeanderClient client = cluster.connect()) {
                moveAll(client);
                await("the worker", () -> create(kafka, cluster));
                await("the worker", () -> create(kafka, cluster, "topicless", Map.of("meander.stall.ms", "3000")));
                await("a failure", () -> statusOf(kafka, "topicless").contains("topicless.heartbeats exist"));
                HTTP.send(about(kafka, "topicless").DELETE().build(), HttpResponse.BodyHandlers.discarding());
                await("the worker", () -> create(kafka, cluster, "printed", TRANSFORMED));
                await("a failure", () -> statusOf(kafka, "printed").contains("cannot print bytes"));
                HTTP.send(about(kafka, "printed").DELETE().build(), HttpResponse.BodyHandlers.discarding());
                consumer.subscribe(List.of("bikes"));
                awaitAll(consumer);

                for (int round = 0; round < 20; round++) {
                    moveAll(client);
                    if (round == 10) {
                        worker.destroyForcibly().waitFor();
                    }
                }
                kafka.startWorker(true);
                awaitAll(consumer);

                cluster.kill();
                cluster.start();
                written.add("put 7 "
                        + client.write(Write.put("bikes", "7", 1, 2, new byte[1 << 20])
                                        .geometry(longestOutline()))
                                .version());
                written.add("delete 7 " + client.delete("bikes", "7").version());
                awaitAll(consumer);
            }
        } finally {
            cluster.kill();
        }

        List<String> given = Lists.transform(
                read,
                change ->
                        change.get("op").asString() + " " + change.get("id").asString() + " " + change.get("version"));
        assertThat(byId(given)).isEqualTo(byId(written));
        assertThat(read.get(0).toString().replace('"', '\''))
                .contains(
                        "'value':'dg=='",
                        "'numbers':{'n':1.5}",
                        "'large_integers':{'i':9223372036854775807}",
                        "'texts':{'t':'x'}",
                        "'booleans':{'b':true}");
    }

    @Test
    void aWorkerWithoutTransactionsGetsChangesOnlyIfTheConnectorAcceptsThat(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        LocalCluster cluster = LocalCluster.create(dir.resolve("cluster"), 1, Map.of());
        try (RealKafka kafka = new RealKafka(dir);
                KafkaConsumer<String, String> consumer = consumerOf(kafka)) {
            kafka.startBroker();
            kafka.startWorker(false);
            cluster.start();
            try (MeanderClient client = cluster.connect()) {
                Map<String, String> config = new HashMap<>(TRANSFORMED);
                config.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
                config.put("value.converter.schemas.enable", "false");
                config.put("meander.snapshot", "false");
                config.put("meander.cursor", client.changes(Feed.ofAllLayers()).cursor());
                moveAll(client);
                await("the worker", () -> create(kafka, cluster, "bikes", config));
                await("a failure", () -> statusOf(kafka, "bikes").contains("does not use transactions"));
                assertThat(consumer.listTopics()).doesNotContainKey("bikes");

                config.put("meander.transactions.required", "false");
                await("the worker", () -> create(kafka, cluster, "bikes", config));
                await("the topic", () -> consumer.listTopics().containsKey("bikes"));
                consumer.subscribe(List.of("bikes"));
                awaitAll(consumer);
            }
        } finally {
            cluster.kill();
        }
    }

    private void moveAll(MeanderClient client) {
        Map<String, Object> fields = Map.of("n", 1.5, "i", Long.MAX_VALUE, "t", "x", "b", true);
        List<Outcome> outcomes = client.batch(IntStream.range(0, 200)
                .mapToObj(id -> Write.put("bikes", "" + id, id % 90, written.size() % 179, new byte[] {'v'})
                        .fields(fields))
                .toList());
        assertThat(outcomes).allMatch(Outcome::saved);
        IntStream.range(0, outcomes.size())
                .forEach(id -> written.add("put " + id + " " + outcomes.get(id).version()));
    }

    private static ListMultimap<String, String> byId(List<String> changes) {
        return Multimaps.index(changes, change -> change.split(" ", -1)[1]);
    }

    private void awaitAll(KafkaConsumer<String, String> consumer) throws Exception {
        await(written.size() + " changes", () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> read.add(JSON.readTree(record.value())));
            return read.size() >= written.size();
        });
    }

    private static void await(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadline).as(what).isNegative();
            Thread.sleep(50);
        }
    }

    private static boolean create(RealKafka kafka, LocalCluster cluster) throws InterruptedException {
        Map<String, String> config = Map.ofEntries(
                Map.entry("value.converter", "org.apache.kafka.connect.json.JsonConverter"),
                Map.entry("value.converter.schemas.enable", "false"),
                Map.entry("meander.layers", "bikes"),
                Map.entry("meander.slices", "2"),
                Map.entry("tasks.max", "2"),
                Map.entry("transforms", "slim"),
                Map.entry("transforms.slim.type", "org.apache.kafka.connect.transforms.ReplaceField$Value"),
                Map.entry("transforms.slim.exclude", "ttl_ms"),
                Map.entry("producer.override.max.request.size", RECORD_BYTES),
                Map.entry("topic.creation.default.max.message.bytes", RECORD_BYTES),
                Map.entry("topic.creation.default.partitions", "-1"),
                Map.entry("topic.creation.default.replication.factor", "-1"));
        return create(kafka, cluster, "bikes", config);
    }

    /** Triangles, since each ring repeats its first vertex, at positions with many digits. */
    private static Geometry longestOutline() {
        return Geometries.polygons(IntStream.range(0, 32_000 / 3)
                .mapToObj(i -> {
                    int row = i / 100;
                    double lat = -10 - row * Math.PI / 1000;
                    double lon = -100 - i % 100 * Math.PI / 1000;
                    double side = Math.E / 1000;
                    return List.of(List.of(
                            new Position(lat, lon), new Position(lat, lon + side), new Position(lat + side, lon)));
                })
                .toList());
    }

    private static String statusOf(RealKafka kafka, String name) throws IOException, InterruptedException {
        return HTTP.send(about(kafka, name + "/status").build(), HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private static HttpRequest.Builder about(RealKafka kafka, String connector) {
        return HttpRequest.newBuilder(URI.create(kafka.worker + "/connectors/" + connector));
    }

    private static boolean create(RealKafka kafka, LocalCluster cluster, String name, Map<String, String> more)
            throws InterruptedException {
        Map<String, String> config = new HashMap<>(more);
        config.put("connector.class", MeanderSourceConnector.class.getName());
        config.put("meander.servers", String.join(",", cluster.addresses()));
        config.put("topic", name);
        HttpRequest request = about(kafka, name + "/config")
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(config)))
                .build();
        try {
            return HTTP.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() < 300;
        } catch (IOException notYetUp) {
            return false;
        }
    }

    private static KafkaConsumer<String, String> consumerOf(RealKafka kafka) {
        return new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        kafka.broker,
                        "group.id",
                        "test",
                        "auto.offset.reset",
                        "earliest",
                        "isolation.level",
                        "read_committed"),
                new StringDeserializer(),
                new StringDeserializer());
    }
}
