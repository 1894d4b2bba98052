package dev.meander.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.runtime.distributed.DistributedConfig;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceConfigTest {
    private final Map<String, String> settings =
            new HashMap<>(Map.of(SourceConfig.SERVERS, "localhost:1", SourceConfig.TOPIC, "bikes"));

    /** A cast, with a predicate, and then a transform that rebuilds the struct. */
    @ParameterizedTest
    @CsvSource({
        "TopicNameMatches,  .*heartbeats, false, StringConverter, 1",
        "TopicNameMatches,  .*heartbeats, false, '',              1",
        "TopicNameMatches,  .*heartbeats, false, JsonConverter,   0",
        "TopicNameMatches,  .*heartbeats, true,  StringConverter, 0",
        "TopicNameMatches,  vans,         false, String,          1",
        "RecordIsTombstone, '',           true,  StringConverter, 0",
        "RecordIsTombstone, '',           false, StringConverter, 1",
        "HasHeaderKey,      '',           true,  '',              1"
    })
    void aCastCountsOnlyIfItsPredicateLetsEveryChangeThrough(
            String predicate, String pattern, String negate, String converter, int refusals) {
        settings.putAll(Map.of(
                "value.converter", converter,
                "transforms", "cast,slim",
                "transforms.cast.type", "org.apache.kafka.connect.transforms.Cast$Value",
                "transforms.cast.spec", "value:STRING",
                "transforms.slim.type", ReplaceField.Value.class.getName()));
        addPredicate(settings, "cast", predicate, pattern, negate);
        assertThat(refusals()).hasSize(refusals);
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

    @ParameterizedTest
    @CsvSource({
        "producer.override.acks,1,must be all",
        "producer.override.max.in.flight.requests.per.connection,5,must be 1",
        "producer.override.partitioner.class,org.apache.kafka.clients.producer.RoundRobinPartitioner,several partitions",
        "producer.override.partitioner.ignore.keys,TRUE,several partitions"
    })
    void producerSettingsThatCouldLoseOrReorderChangesAreRefused(String name, String value, String why) {
        settings.put(SourceConfig.TRANSACTIONS, "false");
        settings.put(name, value);
        assertThat(refusals()).singleElement().asString().contains(name, why);
    }

    @Test
    void aProducerWithTransactionsMayHaveSeveralRequestsInFlight() {
        settings.put("producer.override.max.in.flight.requests.per.connection", "5");
        assertThat(refusals()).isEmpty();
    }

    static void addPredicate(
            Map<String, String> settings, String transform, String type, String pattern, String negate) {
        settings.putAll(Map.of(
                "transforms." + transform + ".predicate",
                "p",
                "transforms." + transform + ".negate",
                negate,
                "predicates.p.type",
                "org.apache.kafka.connect.transforms.predicates." + type,
                "predicates.p.pattern",
                pattern));
    }

    private Collection<String> refusals() {
        return new SourceConfig(settings).conflicts().values();
    }
}
