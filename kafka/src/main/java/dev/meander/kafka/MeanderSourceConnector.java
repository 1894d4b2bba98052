package dev.meander.kafka;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Service;
import dev.meander.client.MeanderClient;
import dev.meander.protocol.Protocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.jspecify.annotations.Nullable;

/** Sends the change feed to a topic, with one task for each slice. */
public final class MeanderSourceConnector extends SourceConnector {
    private Map<String, String> properties = Map.of();
    private @Nullable Service alarm;

    @Override
    public String version() {
        return Protocol.RELEASE;
    }

    @Override
    public ConfigDef config() {
        return SourceConfig.DEFINITION;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return MeanderSourceTask.class;
    }

    /** Each record has a cursor of its own, so a transaction may end anywhere. */
    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> config) {
        return ExactlyOnceSupport.SUPPORTED;
    }

    /** A task would take wrong addresses for an outage, and wait. */
    @Override
    public Config validate(Map<String, String> settings) {
        Map<String, ConfigValue> values = config().validateAll(settings);
        if (values.values().stream().allMatch(value -> value.errorMessages().isEmpty())) {
            SourceConfig config = new SourceConfig(settings);
            Map<String, String> faults = config.conflicts();
            try (MeanderClient client = config.connect()) {
                client.async().ready().join();
            } catch (RuntimeException e) {
                faults.put(
                        SourceConfig.SERVERS,
                        "cannot connect: " + Throwables.getRootCause(e).getMessage());
            }
            faults.forEach((name, why) ->
                    values.computeIfAbsent(name, ConfigValue::new).addErrorMessage(why));
        }
        return new Config(List.copyOf(values.values()));
    }

    @Override
    public void start(Map<String, String> config) {
        SourceConfig checked = new SourceConfig(config);
        checked.refuseConflicts();
        properties = config;
        alarm = new StallAlarm(checked, context()).startAsync();
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        int slices = new SourceConfig(properties).getInt(SourceConfig.SLICES);
        List<Map<String, String>> tasks = new ArrayList<>();
        for (int slice = 0; slice < slices; slice++) {
            tasks.add(new HashMap<>(properties));
            tasks.get(slice).put(SourceConfig.SLICE, Integer.toString(slice));
        }
        return tasks;
    }

    /** The offsets are Connect's alone, so they are only checked. Null resets one. */
    @Override
    public boolean alterOffsets(Map<String, String> config, Map<Map<String, ?>, @Nullable Map<String, ?>> offsets) {
        offsets.forEach((partition, offset) -> {
            if (offset != null) {
                MeanderSourceTask.checkOffset(partition, offset);
            }
        });
        return true;
    }

    @Override
    public void stop() {
        if (alarm != null) {
            alarm.stopAsync();
        }
    }
}
