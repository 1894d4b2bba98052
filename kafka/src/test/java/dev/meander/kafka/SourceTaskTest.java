package dev.meander.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import dev.meander.client.Feed;
import dev.meander.client.MeanderClient;
import dev.meander.launch.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.data.ConnectSchema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real server. The test stands in for a worker, mostly one without transactions, which saves offsets some time after their records. */
class SourceTaskTest {
    private final Map<Map<String, ?>, Map<String, Object>> sent = new HashMap<>();
    private final Map<Map<String, ?>, Map<String, Object>> saved = new HashMap<>();
    private final Set<String> idsInTopic = new HashSet<>();
    private final List<SourceTask> tasks = new ArrayList<>();
    private final Map<String, String> settings = new HashMap<>();
    private LocalCluster cluster;
    private MeanderClient client;

    @BeforeEach
    void startCluster(@TempDir Path dir) throws Exception {
        cluster = LocalCluster.create(dir.resolve("cluster"), 1, Map.of("history.mb", "1"));
        cluster.start();
        client = cluster.connect();
        settings.putAll(Map.of(
                SourceConfig.SERVERS,
                String.join(",", cluster.addresses()),
                SourceConfig.TOPIC,
                "bikes",
                SourceConfig.TRANSACTIONS,
                "false"));
    }

    @AfterEach
    void stopAll() throws Exception {
        tasks.forEach(SourceTask::stop);
        cluster.kill();
        client.close();
    }

    @Test
    void aCrashBeforeTheFirstOffsetIsSavedLosesNoDelete() throws Exception {
        put("old", 0);
        SourceTask first = start(0, 1);
        poll(first);
        put("new", 0);
        poll(first);
        poll(first);
        client.delete("bikes", "old");
        client.delete("bikes", "new");

        SourceTask second = start(0, 1);
        pollAndSave(second);
        put("last", 0);
        pollAndSave(second);
        pollAndSave(second);

        assertThat(idsInTopic).containsExactly("last");
    }

    @Test
    void offsetsThatCannotBeFollowedFailEveryTask() throws Exception {
        pollAndSave(start(0, 1));

        assertThatThrownBy(() -> start(0, 2)).hasMessageContaining("of 1 slices");
        assertThatThrownBy(() -> start(1, 2)).hasMessageContaining("of 1 slices");
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 50; i++) {
                        put("large", 600_000);
                        poll(start(0, 1));
                    }
                })
                .isExactlyInstanceOf(ConnectException.class)
                .hasMessageContaining("has expired");
    }

    @Test
    void withoutASnapshotEveryTaskBeginsAtOneCursorHoweverEarlyTheLastOneCrashed() throws Exception {
        settings.put(SourceConfig.SNAPSHOT, "false");
        Throwable refusal = catchThrowable(() -> poll(start(0, 1)));
        assertThat(refusal).isExactlyInstanceOf(ConnectException.class).hasMessageContaining("set meander.cursor=");
        settings.put("meander.cursor", String.valueOf(refusal.getMessage()).replaceAll(".*=", ""));

        put("kept", 0);
        put("deleted", 0);
        poll(start(0, 1));
        client.delete("bikes", "deleted");
        put("meanwhile", 0);
        poll(start(0, 1));

        assertThat(idsInTopic).containsExactlyInAnyOrder("kept", "meanwhile");
    }

    /** Connect saves that of the last record that no transform has filtered out. */
    @Test
    void theOffsetOfAnyRecordLeadsToJustTheRecordsAfterIt() throws Exception {
        IntStream.range(0, 4).forEach(id -> put("old" + id, 0));
        SourceTask task = start(0, 1);
        pollAndSave(task);
        put("new", 0);
        client.delete("bikes", "old0");
        put("newer", 0);
        List<SourceRecord> all = changes(task);
        assertThat(all).hasSize(6);

        for (int i = 0; i < all.size(); i++) {
            saved.put(all.get(i).sourcePartition(), Map.copyOf(all.get(i).sourceOffset()));
            assertThat(Lists.transform(changes(start(0, 1)), SourceRecord::key))
                    .isEqualTo(Lists.transform(all.subList(i + 1, all.size()), SourceRecord::key));
        }
    }

    @Test
    void aDropInOneSliceUndoesNoLaterPutOfAnother() throws Exception {
        List<SourceTask> slices = List.of(start(0, 2), start(1, 2));
        IntStream.range(0, 40).forEach(id -> put("" + id, 0));
        for (SourceTask slice : slices) {
            pollAndSave(slice);
            poll(slice);
        }
        client.dropLayer("bikes");
        List<String> refill = IntStream.range(0, 20).mapToObj(id -> "" + id).toList();
        refill.forEach(id -> put(id, 0));
        for (SourceTask slice : slices) {
            poll(slice);
        }

        assertThat(idsInTopic).hasSameElementsAs(refill);
    }

    @Test
    void noChangeIsHandedToAWorkerWithoutTransactions() throws Exception {
        SourceTask task = startBehindAChange();
        List<SourceRecord> first = task.poll();
        assertThat(first).extracting(SourceRecord::topic).containsExactly("bikes.heartbeats");
        assertThat(task.poll()).isEmpty();

        CompletableFuture.runAsync(() -> report(task, first.get(0))).join();

        assertThatThrownBy(task::poll)
                .isExactlyInstanceOf(ConnectException.class)
                .hasMessageContainingAll("exactly.once.source.support", "meander.transactions.required=false");
    }

    @Test
    void changesFollowTheFirstTransaction() throws Exception {
        SourceTask task = startBehindAChange();
        report(task, task.poll().get(0));
        task.commit();

        assertThat(changes(task)).hasSize(1);
    }

    private SourceTask startBehindAChange() throws InterruptedException {
        pollAndSave(start(0, 1));
        put("one", 0);
        settings.remove(SourceConfig.TRANSACTIONS);
        return start(0, 1);
    }

    private static void report(SourceTask task, SourceRecord record) {
        ((MeanderSourceTask) task).commitRecord(record, new RecordMetadata(new TopicPartition("t", 0), 0, 0, 0, 0, 0));
    }

    @Test
    void anOffsetThatNamesItsTaskAsThoseOfEarlierReleasesDoIsFollowed() throws Exception {
        pollAndSave(start(0, 1));
        saved.replaceAll((slice, offset) -> Map.of("cursor", offset.get("cursor"), "slices", "1", "task", "8c1f"));
        put("one", 0);

        assertThat(changes(start(0, 1))).hasSize(1);
    }

    @Test
    void anOffsetThatNoTaskCouldFollowIsRefused() {
        MeanderSourceConnector connector = new MeanderSourceConnector();
        assertThatThrownBy(() -> connector.alterOffsets(settings, Map.of(Map.of("slice", "0"), Map.of("at", "x"))))
                .hasMessageContaining("cursor");
        assertThatThrownBy(() -> connector.alterOffsets(settings, Map.of(Map.of("slice", 0), Map.of("cursor", "x"))))
                .hasMessageContaining("partition");
        assertThat(connector.alterOffsets(settings, Collections.singletonMap(Map.of("slice", "0"), null)))
                .isTrue();

        saved.put(Map.of("slice", "0"), Map.of("at", "x"));
        assertThatThrownBy(() -> start(0, 1)).isExactlyInstanceOf(ConnectException.class);
    }

    @Test
    void aTransformSeesTheTimeOfARecord() throws Exception {
        long before = System.currentTimeMillis();
        put("one", 0);
        SourceTask task = start(0, 1);
        pollAndSave(task);

        assertThat(changes(task).get(0).timestamp()).isBetween(before, System.currentTimeMillis());
    }

    @Test
    void heartbeatsThatLoseTheirBytesFailNoTaskWhoseChangesDoNot() throws Exception {
        settings.putAll(Map.of(
                "transforms",
                "drop,slim",
                "transforms.drop.type",
                ReplaceField.Value.class.getName(),
                "transforms.drop.exclude",
                "value",
                "transforms.slim.type",
                ReplaceField.Value.class.getName()));
        SourceConfigTest.addPredicate(settings, "drop", "TopicNameMatches", ".*heartbeats", "true");
        List<String> topic = new ArrayList<>();

        sendOneChange(new StringConverter(), change -> change ? "value" : "ttl_ms", topic);

        assertThat(topic).singleElement().asString().contains("id=one");
    }

    @Test
    void aHeartbeatHasTheFormOfAChangeAndMustNotBeDropped() throws Exception {
        SourceTask task = start(0, 1);
        SourceRecord heartbeat = task.poll().get(0);
        ConnectSchema.validateValue(ChangeStructs.KEY, heartbeat.key());
        ConnectSchema.validateValue(ChangeStructs.VALUE, heartbeat.value());

        task.commitRecord(heartbeat, null);

        assertThatThrownBy(task::poll).hasMessageContaining("spares the topic bikes.heartbeats");
    }

    /** A worker with transactions commits on the task's thread, and reports no record of a poll of which it has sent none. */
    @Test
    void aHeartbeatThatATransactionEndsWithoutWasDropped() throws Exception {
        SourceTask sending = start(0, 1);
        sending.commitRecord(sending.poll().get(0), new RecordMetadata(new TopicPartition("t", 0), 0, 0, 0, 0, 0));
        sending.commit();
        poll(sending);

        SourceTask dropping = start(0, 1);
        poll(dropping);
        dropping.commit();
        assertThatThrownBy(dropping::poll).hasMessageContaining("spares the topic bikes.heartbeats");
    }

    /** One transform's name does not say what it does. Each is also tried with a predicate that spares heartbeats. */
    @ParameterizedTest
    @CsvSource({"ReplaceField$Value,true", "com.example.Slim,true", "ReplaceField$Value,false", "com.example.Slim,false"
    })
    void noChangeIsSentThroughAWorkersConverterThatWouldLoseItsValue(String type, boolean ofHeartbeats) {
        settings.put("transforms", "slim");
        settings.put("transforms.slim.type", type);
        List<String> topic = new ArrayList<>();

        assertThatThrownBy(() -> sendOneChange(new StringConverter(), "ttl_ms", ofHeartbeats, topic))
                .isExactlyInstanceOf(ConnectException.class)
                .hasMessageContaining("value:string");
        assertThat(topic).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "org.apache.kafka.connect.json.JsonConverter,ttl_ms,AAAA",
        "org.apache.kafka.connect.storage.StringConverter,value,id=one"
    })
    void aWorkersConverterThatLosesNothingGetsTheChanges(Class<? extends Converter> type, String excluded, String text)
            throws Exception {
        settings.put("transforms", "slim");
        settings.put("transforms.slim.type", ReplaceField.Value.class.getName());
        List<String> topic = new ArrayList<>();

        sendOneChange(type.getConstructor().newInstance(), excluded, true, topic);

        assertThat(topic).singleElement().asString().contains(text);
    }

    @Test
    void aTransformThatRemovesTheValueMaySpareHeartbeats() throws Exception {
        settings.put("transforms", "slim");
        settings.put("transforms.slim.type", ReplaceField.Value.class.getName());
        settings.put("transforms.slim.exclude", "value");
        List<String> topic = new ArrayList<>();

        sendOneChange(new StringConverter(), "value", false, topic);

        assertThat(topic).singleElement().asString().contains("id=one");
    }

    private void sendOneChange(Converter converter, String excluded, boolean ofHeartbeats, List<String> topic)
            throws InterruptedException {
        if (!ofHeartbeats) {
            SourceConfigTest.addPredicate(settings, "slim", "TopicNameMatches", "bikes", "false");
        }
        sendOneChange(converter, change -> change || ofHeartbeats ? excluded : "", topic);
    }

    /**
     * It is there for the task's first poll.
     *
     * @param excluded the field that a transform leaves out, by whether the record is a change; empty for no transform
     */
    private void sendOneChange(Converter converter, Function<Boolean, String> excluded, List<String> topic)
            throws InterruptedException {
        settings.put(SourceConfig.SNAPSHOT, "false");
        settings.put(SourceConfig.CURSOR, client.changes(Feed.ofAllLayers()).cursor());
        put("one", 3);
        converter.configure(Map.of(), false);
        SourceTask task = start(0, 1);
        for (int polls = 0; polls < 10 && topic.isEmpty(); polls++) {
            for (SourceRecord record : task.poll()) {
                try (ReplaceField<SourceRecord> slim = new ReplaceField.Value<>()) {
                    boolean change = record.topic().equals("bikes");
                    slim.configure(Map.of("exclude", excluded.apply(change)));
                    SourceRecord out = excluded.apply(change).isEmpty() ? record : slim.apply(record);
                    byte[] bytes = converter.fromConnectData(out.topic(), out.valueSchema(), out.value());
                    task.commitRecord(
                            record, new RecordMetadata(new TopicPartition(out.topic(), 0), 0, 0, 0, 0, bytes.length));
                    if (change) {
                        topic.add(new String(bytes, UTF_8));
                    }
                }
            }
        }
    }

    @Test
    void aValueSurvivesTheStringConverter() throws Exception {
        put("one", 3);
        SourceTask task = start(0, 1);
        pollAndSave(task);
        SourceRecord record = changes(task).get(0);
        try (StringConverter converter = new StringConverter()) {
            assertThat(converter.fromConnectData("bikes", record.valueSchema(), record.value()))
                    .asString()
                    .contains("value=AAAA,");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "meander.slices,2,tasks.max must be at least",
        "errors.tolerance,all,must be none",
        "meander.cursor,x,needs meander.snapshot=false"
    })
    void settingsThatWouldLeaveChangesOutAreRefused(String name, String value, String why) {
        assertThat(refusals()).isEmpty();
        settings.put(name, value);

        assertThat(refusals()).singleElement().asString().contains(why);
        assertThatThrownBy(() -> new MeanderSourceConnector().start(settings)).hasMessageContaining(why);
    }

    @Test
    void addressesAtWhichNothingAnswersAreRefused() {
        cluster.kill();
        assertThat(refusals()).singleElement().asString().contains("cannot connect");
    }

    @Test
    void aNewClusterAtTheSameAddressesFailsTheTask(@TempDir Path other) throws Exception {
        SourceTask task = start(0, 1);
        pollAndSave(task);
        cluster.kill();
        // A local cluster's first server listens two above its port.
        int port = HostAndPort.fromString(cluster.addresses().get(0)).getPort() - 2;
        cluster = LocalCluster.create(other.resolve("cluster"), 1, port, Map.of(), false);
        cluster.start();

        assertThatThrownBy(task::poll)
                .isExactlyInstanceOf(ConnectException.class)
                .hasMessageContaining("another cluster");
    }

    private void put(String id, int bytes) {
        client.put("bikes", id, 1, 2, new byte[bytes]);
    }

    private List<String> refusals() {
        return new MeanderSourceConnector()
                .validate(settings).configValues().stream()
                        .flatMap(value -> value.errorMessages().stream())
                        .toList();
    }

    private SourceTask start(int slice, int slices) {
        SourceTask task = new MeanderSourceTask();
        tasks.add(task);
        task.initialize(new Context());
        settings.putAll(
                Map.of(SourceConfig.SLICE, "" + slice, SourceConfig.SLICES, "" + slices, "tasks.max", "" + slices));
        task.start(Map.copyOf(settings));
        return task;
    }

    private static List<SourceRecord> changes(SourceTask task) throws InterruptedException {
        return task.poll().stream()
                .filter(record -> record.topic().equals("bikes"))
                .toList();
    }

    private void pollAndSave(SourceTask task) throws InterruptedException {
        poll(task);
        saved.putAll(sent);
    }

    private void poll(SourceTask task) throws InterruptedException {
        send(task.poll());
    }

    private void send(List<SourceRecord> records) {
        for (SourceRecord record : records) {
            sent.put(record.sourcePartition(), Map.copyOf(record.sourceOffset()));
            if (record.value() instanceof Struct change) {
                if (change.getString("op").equals("put")) {
                    idsInTopic.add(change.getString("id"));
                } else if (change.getString("op").equals("drop")) {
                    idsInTopic.clear();
                } else if (record.topic().equals("bikes")) {
                    idsInTopic.remove(change.getString("id"));
                }
            }
        }
    }

    private final class Context implements SourceTaskContext, OffsetStorageReader {
        @Override
        public Map<String, String> configs() {
            throw new UnsupportedOperationException();
        }

        @Override
        public PluginMetrics pluginMetrics() {
            throw new UnsupportedOperationException();
        }

        @Override
        public OffsetStorageReader offsetStorageReader() {
            return this;
        }

        @Override
        public <T> @Nullable Map<String, Object> offset(Map<String, T> partition) {
            return saved.get(partition);
        }

        @Override
        public <T> Map<Map<String, T>, Map<String, Object>> offsets(Collection<Map<String, T>> partitions) {
            throw new UnsupportedOperationException();
        }
    }
}
