package dev.meander.kafka;

import dev.meander.client.ClientOptions;
import dev.meander.client.Feed;
import dev.meander.client.MeanderClient;
import dev.meander.net.Security;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;

/** The connector's settings. */
final class SourceConfig extends AbstractConfig {
    static final String SERVERS = "meander.servers";
    static final String CREDENTIALS = "meander.credentials";
    static final String LAYERS = "meander.layers";
    static final String SNAPSHOT = "meander.snapshot";
    static final String SLICES = "meander.slices";
    static final String TOPIC = "topic";

    /** Only a task has it. */
    static final String SLICE = "meander.slice";

    static final ConfigDef DEFINITION = new ConfigDef()
            .define(SERVERS, ConfigDef.Type.STRING, Importance.HIGH, "Some servers, as HOST:PORT,...")
            .define(
                    TOPIC,
                    ConfigDef.Type.STRING,
                    Importance.HIGH,
                    "Gets the changes. Heartbeats go to TOPIC.heartbeats.")
            .define(LAYERS, ConfigDef.Type.LIST, "", Importance.HIGH, "None means all.")
            .define(
                    CREDENTIALS,
                    ConfigDef.Type.STRING,
                    "",
                    Importance.MEDIUM,
                    "A folder that `meander credentials` made.")
            .define(
                    SNAPSHOT,
                    ConfigDef.Type.BOOLEAN,
                    true,
                    Importance.MEDIUM,
                    "Without an offset, begin with every item.")
            .define(
                    SLICES,
                    ConfigDef.Type.INT,
                    1,
                    ConfigDef.Range.atLeast(1),
                    Importance.LOW,
                    "How many tasks share the feed.");

    SourceConfig(Map<String, String> properties) {
        super(DEFINITION, properties);
    }

    Feed feed() {
        return getList(LAYERS).isEmpty() ? Feed.ofAllLayers() : Feed.of(getList(LAYERS));
    }

    MeanderClient connect() {
        String folder = getString(CREDENTIALS);
        return MeanderClient.connect(
                ClientOptions.of(getString(SERVERS)),
                folder.isEmpty() ? Security.none() : Security.load(Path.of(folder)));
    }
}
