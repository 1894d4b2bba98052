package dev.meander.kafka;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;

/**
 * Finds out whether the worker's converter prints the address of a byte array for its contents. Connect does not tell a task
 * which converter it has, but does tell how long each record came out. So a heartbeat goes several times, with equal values
 * whose addresses differ in length. Only such a converter makes the records differ by just as much.
 */
final class ConverterTrial {
    /** Not in a line, as a count that a transform adds might be. */
    private static final List<Integer> ADDRESS_LENGTHS = List.of(11, 8, 10);

    /** By sample, its bytes less the length of its address. */
    private final Map<Integer, Integer> otherBytes = new ConcurrentHashMap<>();

    private final boolean plain;
    private volatile List<SourceRecord> samples = List.of();

    /** @param plain whether changes may become plain structs in a transform that a predicate keeps from heartbeats */
    ConverterTrial(boolean plain) {
        this.plain = plain;
    }

    /** What to send for this heartbeat. */
    List<SourceRecord> recordsFor(SourceRecord heartbeat) {
        if (!samples.isEmpty()) {
            return List.of(heartbeat);
        }
        // Their times differ, since a worker with transactions reports equal records as one.
        long now = System.currentTimeMillis();
        samples = IntStream.range(0, ADDRESS_LENGTHS.size())
                .mapToObj(i -> sample(heartbeat, ADDRESS_LENGTHS.get(i), now + i))
                .toList();
        return samples;
    }

    /** From any thread. */
    void sent(SourceRecord heartbeat, int valueBytes) {
        int sample = samples.indexOf(heartbeat);
        if (sample >= 0) {
            otherBytes.put(sample, valueBytes - ADDRESS_LENGTHS.get(sample));
        }
    }

    /** False until all samples have been sent. Throws if they show that values would be lost. */
    boolean hasPassed() {
        if (otherBytes.size() < ADDRESS_LENGTHS.size()) {
            return false;
        }
        if (Set.copyOf(otherBytes.values()).size() == 1) {
            throw new ConnectException(SourceConfig.LOSES_VALUE);
        }
        return true;
    }

    private SourceRecord sample(SourceRecord heartbeat, int addressLength, long millis) {
        Struct original = (Struct) heartbeat.value();
        Object bytes = Stream.<Object>generate(original.getBytes("value")::clone)
                .filter(copy -> copy.toString().length() == addressLength)
                .findFirst()
                .orElseThrow();
        Struct value = ChangeStructs.withValue(original, bytes, plain);
        return heartbeat.newRecord(
                heartbeat.topic(), null, heartbeat.keySchema(), heartbeat.key(), value.schema(), value, millis);
    }
}
