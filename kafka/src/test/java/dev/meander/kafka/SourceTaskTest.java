package dev.meander.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.client.Feed;
import dev.meander.client.MeanderClient;
import dev.meander.launch.LocalCluster;
import dev.meander.testkit.KnownIssue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.data.ConnectSchema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.runtime.distributed.DistributedConfig;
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

/** A real server. The test stands in for a worker without transactions, which saves offsets some time after their records. */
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
        settings.putAll(
                Map.of(SourceConfig.SERVERS, String.join(",", cluster.addresses()), SourceConfig.TOPIC, "bikes"));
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
    void whatAWokenWorkerHadBeenHandedIsUndone() throws Exception {
        SourceTask successor = sendAnOldPutLate();
        saved.putAll(sent);

        pollUntilTheCopyIsEmpty(successor);

        assertThat(idsInTopic).isEmpty();
    }

    @Test
    void soIsWhatItSentBeforeItDied() throws Exception {
        pollUntilTheCopyIsEmpty(sendAnOldPutLate());

        KnownIssue.shows("the copy", () -> assertThat(idsInTopic).as("the copy").isEmpty());
    }

    /** The rebalance that stops the woken task moves its successor too, whose last offset is then saved last. */
    @Test
    void soIsWhatItSentJustBeforeItsSuccessorWasMoved() throws Exception {
        var unused = sendAnOldPutLate();
        Map<Map<String, ?>, Map<String, Object>> successors = Map.copyOf(saved);
        saved.putAll(sent);
        saved.putAll(successors);

        pollUntilTheCopyIsEmpty(start(0, 1));

        KnownIssue.shows("the copy", () -> assertThat(idsInTopic).as("the copy").isEmpty());
    }

    private void pollUntilTheCopyIsEmpty(SourceTask task) throws InterruptedException {
        for (int polls = 0; polls < 10 && !idsInTopic.isEmpty(); polls++) {
            poll(task);
        }
    }

    /** Returns the task that has taken over. */
    private SourceTask sendAnOldPutLate() throws InterruptedException {
        SourceTask paused = start(0, 1);
        pollAndSave(paused);
        put("deleted", 0);
        List<SourceRecord> handedOver = paused.poll();
        SourceTask successor = replaceAndDelete();
        send(handedOver);
        assertThat(idsInTopic).containsExactly("deleted");
        return successor;
    }

    @Test
    void aWokenTaskHandsOverNothingMore() throws Exception {
        SourceTask paused = start(0, 1);
        pollAndSave(paused);
        poll(paused);
        put("deleted", 0);
        replaceAndDelete();
        Thread.sleep(1000);

        assertThat(paused.poll()).isEmpty();
    }

    /** The earlier task was ahead, so to go on from its offset would leave the successor's repeats last. */
    @Test
    void anOffsetThatIsSavedLateSkipsNothing() throws Exception {
        SourceTask first = start(0, 1);
        pollAndSave(first);
        put("deleted", 0);
        SourceTask second = start(0, 1);
        List<SourceRecord> repeats = second.poll();
        client.delete("bikes", "deleted");
        pollAndSave(first);
        send(repeats);
        Thread.sleep(1000);

        pollUntilTheCopyIsEmpty(second);

        assertThat(idsInTopic).isEmpty();
    }

    @CanIgnoreReturnValue
    private SourceTask replaceAndDelete() throws InterruptedException {
        SourceTask successor = start(0, 1);
        client.delete("bikes", "deleted");
        pollAndSave(successor);
        assertThat(idsInTopic).isEmpty();
        return successor;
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

    @Test
    void aTransformedValueMustBeCastForTheStringConverter() {
        settings.put("value.converter", StringConverter.class.getName());
        settings.put("transforms", "slim");
        settings.put("transforms.slim.type", "org.apache.kafka.connect.transforms.ReplaceField$Value");
        assertThat(refusals()).singleElement().asString().contains("value:string");
        settings.put("transforms.cast.type", "org.apache.kafka.connect.transforms.Cast$Value");
        settings.put("transforms.cast.spec", "value:string");
        assertThat(refusals()).as("with a cast that is not listed").hasSize(1);
        settings.put("transforms", "cast, slim");
        assertThat(refusals()).isEmpty();
    }

    @Test
    void aTransformIsAllowedWhereOnlyTheWorkerNamesTheConverter() {
        settings.put("transforms", "slim");
        settings.put("transforms.slim.type", ReplaceField.Value.class.getName());
        assertThat(refusals()).isEmpty();
    }

    /** The second transform's name does not say what it does, and the third has a predicate that spares heartbeats. */
    @ParameterizedTest
    @CsvSource({"ReplaceField$Value,true", "com.example.Slim,true", "ReplaceField$Value,false"})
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

    @ParameterizedTest
    @CsvSource({
        "ExtractField,field,id,0",
        "ExtractField,field,value,1",
        "ReplaceField,include,'id, lat',0",
        "ReplaceField,include,'id, value',1",
        "ReplaceField,renames,value:string_value,1",
        "HoistField,field,change,0",
        "ReplaceField,exclude,ttl_ms,1"
    })
    void onlyATransformThatKeepsTheValueMustCastIt(String type, String setting, String fields, int refusals) {
        settings.put("value.converter", StringConverter.class.getName());
        settings.put("transforms", "slim");
        settings.put("transforms.slim.type", "org.apache.kafka.connect.transforms." + type + "$Value");
        settings.put("transforms.slim." + setting, fields);
        assertThat(refusals()).hasSize(refusals);
    }

    /** It is there for the task's first poll. */
    private void sendOneChange(Converter converter, String excluded, boolean ofHeartbeats, List<String> topic)
            throws InterruptedException {
        settings.put(SourceConfig.SNAPSHOT, "false");
        settings.put(SourceConfig.CURSOR, client.changes(Feed.ofAllLayers()).cursor());
        put("one", 3);
        converter.configure(Map.of(), false);
        SourceTask task = start(0, 1);
        try (ReplaceField<SourceRecord> slim = new ReplaceField.Value<>()) {
            slim.configure(Map.of("exclude", excluded));
            for (int polls = 0; polls < 10 && topic.isEmpty(); polls++) {
                for (SourceRecord record : task.poll()) {
                    boolean change = record.topic().equals("bikes");
                    SourceRecord out = change || ofHeartbeats ? slim.apply(record) : record;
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

    /** The worker dies just before it would save an offset, and its successor takes as long to save the first. */
    @Test
    void aLostWorkersTaskSavesAnOffsetBeforeTheConnectorFails() {
        Map<String, ?> worker = new DistributedConfig(Map.of(
                        "bootstrap.servers", "localhost:1",
                        "group.id", "workers",
                        "config.storage.topic", "configs",
                        "offset.storage.topic", "offsets",
                        "status.storage.topic", "statuses",
                        "key.converter", StringConverter.class.getName(),
                        "value.converter", StringConverter.class.getName()))
                .values();
        long silence = Stream.of(
                        DistributedConfig.OFFSET_COMMIT_INTERVAL_MS_CONFIG,
                        DistributedConfig.SESSION_TIMEOUT_MS_CONFIG,
                        DistributedConfig.SCHEDULED_REBALANCE_MAX_DELAY_MS_CONFIG,
                        DistributedConfig.REBALANCE_TIMEOUT_MS_CONFIG,
                        DistributedConfig.OFFSET_COMMIT_INTERVAL_MS_CONFIG)
                .mapToLong(name -> Long.parseLong(String.valueOf(worker.get(name))))
                .sum();
        assertThat(new SourceConfig(settings).getLong(SourceConfig.STALL)).isGreaterThan(silence);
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
