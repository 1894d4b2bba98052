package dev.meander.kafka;

import com.google.common.primitives.Ints;
import dev.meander.client.ClientOptions;
import dev.meander.client.Feed;
import dev.meander.client.MeanderClient;
import dev.meander.net.Security;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.connect.errors.ConnectException;

/** The connector's settings. */
final class SourceConfig extends AbstractConfig {
    static final String SERVERS = "meander.servers";
    static final String CREDENTIALS = "meander.credentials";
    static final String LAYERS = "meander.layers";
    static final String SNAPSHOT = "meander.snapshot";
    static final String CURSOR = "meander.cursor";
    static final String SLICES = "meander.slices";
    static final String STALL = "meander.stall.ms";
    static final String TRANSACTIONS = "meander.transactions.required";
    static final String TOPIC = "topic";

    /** By Connect's defaults, a lost worker's task may save no offset for 490 s, of which it is unassigned for 300. */
    private static final long DEFAULT_STALL_MILLIS = 600_000;

    /** Only a task has it. */
    static final String SLICE = "meander.slice";

    static final String LOSES_VALUE =
            "after a transform, StringConverter cannot print bytes: begin with a Cast$Value of value:string,"
                    + " without a predicate";

    private static final String MAX_TASKS = "tasks.max";
    private static final String CONVERTER = "value.converter";
    private static final String TOLERANCE = "errors.tolerance";
    private static final String PRODUCER = "producer.override.";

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
                    CURSOR,
                    ConfigDef.Type.STRING,
                    "",
                    Importance.MEDIUM,
                    "Without an offset or a snapshot, begin after this.")
            .define(
                    SLICES,
                    ConfigDef.Type.INT,
                    1,
                    ConfigDef.Range.atLeast(1),
                    Importance.LOW,
                    "How many tasks share the feed.")
            .define(
                    TRANSACTIONS,
                    ConfigDef.Type.BOOLEAN,
                    true,
                    Importance.MEDIUM,
                    "With false, tasks run on workers without transactions, which may repeat changes and leave old ones last.")
            .define(
                    STALL,
                    ConfigDef.Type.LONG,
                    DEFAULT_STALL_MILLIS,
                    ConfigDef.Range.atLeast(1000),
                    Importance.LOW,
                    "Fail if Connect saves no offset for so long.");

    SourceConfig(Map<String, String> properties) {
        super(DEFINITION, properties);
    }

    /** Why the connector could not keep its promises with these settings, by the one to change. */
    Map<String, String> conflicts() {
        Map<String, String> all = originalsStrings();
        Map<String, String> conflicts = new TreeMap<>();
        Integer tasks = Ints.tryParse(all.getOrDefault(MAX_TASKS, "1").strip());
        if (tasks != null && tasks < getInt(SLICES)) {
            conflicts.put(MAX_TASKS, MAX_TASKS + " must be at least " + SLICES + ", which is " + getInt(SLICES));
        }
        if (all.getOrDefault(TOLERANCE, "").strip().equalsIgnoreCase("all")) {
            conflicts.put(
                    TOLERANCE,
                    TOLERANCE + " must be none: with all, Connect leaves out the changes that it cannot send");
        }
        if (getBoolean(SNAPSHOT) && !getString(CURSOR).isEmpty()) {
            conflicts.put(CURSOR, CURSOR + " needs " + SNAPSHOT + "=false");
        }
        String converter = all.getOrDefault(CONVERTER, "").strip();
        boolean prints = converter.matches("(.*\\.)?String(Converter)?");
        if (prints && transforms().ofChanges() == Transforms.Fate.IN_PLAIN_STRUCT) {
            conflicts.put(CONVERTER, LOSES_VALUE);
        } else if ((prints || converter.isEmpty()) && transforms().defeatTrial()) {
            conflicts.put(
                    CONVERTER,
                    "a predicate may keep changes from the transform that casts or removes value, and then"
                            + " StringConverter would lose it. Correct the predicate, or set " + CONVERTER
                            + " to another");
        }
        addProducerConflicts(all, conflicts);
        return conflicts;
    }

    /** Connect's own settings of the producer keep each item's changes, in order. */
    private void addProducerConflicts(Map<String, String> all, Map<String, String> conflicts) {
        BiConsumer<String, String> refuse = (name, why) -> conflicts.put(PRODUCER + name, PRODUCER + name + " " + why);
        BinaryOperator<String> setting = (name, otherwise) ->
                all.getOrDefault(PRODUCER + name, otherwise).strip().toLowerCase(Locale.ROOT);
        if (!Set.of("all", "-1").contains(setting.apply("acks", "all"))) {
            refuse.accept("acks", "must be all: with fewer, a broker's failure loses changes");
        }
        boolean idempotent = getBoolean(TRANSACTIONS)
                || setting.apply("enable.idempotence", "").equals("true");
        String inFlight = "max.in.flight.requests.per.connection";
        if (!idempotent && !setting.apply(inFlight, "1").equals("1")) {
            refuse.accept(
                    inFlight,
                    "must be 1, or " + PRODUCER + "enable.idempotence true: a retry could leave an old change last");
        }
        if (!setting.apply("partitioner.class", "").isEmpty()) {
            refuse.accept("partitioner.class", "must not be set: an item's changes could go to several partitions");
        }
        if (setting.apply("partitioner.ignore.keys", "").equals("true")) {
            refuse.accept("partitioner.ignore.keys", "must be false: an item's changes would go to several partitions");
        }
    }

    Transforms transforms() {
        return new Transforms(originalsStrings(), getString(TOPIC), heartbeatTopic());
    }

    /** Connect does not validate again the settings that it has stored. */
    void refuseConflicts() {
        if (!conflicts().isEmpty()) {
            throw new ConnectException(String.join("; ", conflicts().values()));
        }
    }

    String heartbeatTopic() {
        return getString(TOPIC) + ".heartbeats";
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
