package dev.meander.kafka;

import dev.meander.protocol.Protocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.source.SourceTask;

/** Sends the change feed to a topic, with one task for each slice. */
public final class MeanderSourceConnector extends SourceConnector {
    private Map<String, String> properties = Map.of();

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

    /** Only the end of a page has a cursor, so a transaction must end there too. */
    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> config) {
        return config.getOrDefault(SourceTask.TRANSACTION_BOUNDARY_CONFIG, "poll")
                        .equalsIgnoreCase("poll")
                ? ExactlyOnceSupport.SUPPORTED
                : ExactlyOnceSupport.UNSUPPORTED;
    }

    @Override
    public void start(Map<String, String> config) {
        properties = config;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        int slices = new SourceConfig(properties).getInt(SourceConfig.SLICES);
        if (maxTasks < slices) {
            throw new ConnectException("tasks.max must be at least " + SourceConfig.SLICES + ", which is " + slices);
        }
        List<Map<String, String>> tasks = new ArrayList<>();
        for (int slice = 0; slice < slices; slice++) {
            tasks.add(new HashMap<>(properties));
            tasks.get(slice).put(SourceConfig.SLICE, Integer.toString(slice));
        }
        return tasks;
    }

    @Override
    public void stop() {}
}
