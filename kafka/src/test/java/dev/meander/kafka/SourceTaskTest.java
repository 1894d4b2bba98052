package dev.meander.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.MeanderClient;
import dev.meander.launch.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real server. The test stands in for a worker without transactions, which saves offsets some time after their records. */
class SourceTaskTest {
    private final Map<Map<String, ?>, Map<String, Object>> sent = new HashMap<>();
    private final Map<Map<String, ?>, Map<String, Object>> saved = new HashMap<>();
    private final Set<String> idsInTopic = new HashSet<>();
    private final List<SourceTask> tasks = new ArrayList<>();
    private LocalCluster cluster;
    private MeanderClient client;

    @BeforeEach
    void startCluster(@TempDir Path dir) throws Exception {
        cluster = LocalCluster.create(dir.resolve("cluster"), 1, Map.of("history.mb", "1"));
        cluster.start();
        client = cluster.connect();
    }

    @AfterEach
    void stopAll() throws Exception {
        tasks.forEach(SourceTask::stop);
        cluster.kill();
        client.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCrashBeforeTheFirstOffsetIsSavedLosesNoDelete(boolean snapshot) throws Exception {
        put("old", 0);
        SourceTask first = start(snapshot, 0, 1);
        poll(first);
        put("new", 0);
        poll(first);
        poll(first);
        client.delete("bikes", "old");
        client.delete("bikes", "new");

        SourceTask second = start(snapshot, 0, 1);
        pollAndSave(second);
        put("last", 0);
        pollAndSave(second);
        pollAndSave(second);

        assertThat(idsInTopic).containsExactly("last");
    }

    @Test
    void offsetsThatCannotBeFollowedFailEveryTask() throws Exception {
        pollAndSave(start(false, 0, 1));

        assertThatThrownBy(() -> start(true, 0, 2)).hasMessageContaining("of 1 slices");
        assertThatThrownBy(() -> start(true, 1, 2)).hasMessageContaining("of 1 slices");
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 50; i++) {
                        put("large", 600_000);
                        poll(start(false, 0, 1));
                    }
                })
                .isExactlyInstanceOf(ConnectException.class)
                .hasMessageContaining("has expired");
    }

    private void put(String id, int bytes) {
        client.put("bikes", id, 1, 2, new byte[bytes]);
    }

    private SourceTask start(boolean snapshot, int slice, int slices) {
        SourceTask task = new MeanderSourceTask();
        tasks.add(task);
        task.initialize(new Context());
        task.start(Map.of(
                SourceConfig.SERVERS, String.join(",", cluster.addresses()),
                SourceConfig.TOPIC, "bikes",
                SourceConfig.SNAPSHOT, "" + snapshot,
                SourceConfig.SLICE, "" + slice,
                SourceConfig.SLICES, "" + slices));
        return task;
    }

    private void pollAndSave(SourceTask task) throws InterruptedException {
        poll(task);
        saved.putAll(sent);
    }

    private void poll(SourceTask task) throws InterruptedException {
        for (SourceRecord record : task.poll()) {
            sent.put(record.sourcePartition(), Map.copyOf(record.sourceOffset()));
            if (record.value() instanceof Struct change) {
                if (change.getString("op").equals("put")) {
                    idsInTopic.add(change.getString("id"));
                } else {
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
