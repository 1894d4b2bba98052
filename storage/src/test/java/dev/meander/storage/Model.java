package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/** Makes random changes and batches, and remembers what a disk must hold after them. */
final class Model {
    private record Id(Key key, String name) {}

    final Random random;
    final SortedMap<Long, byte[]> records = new TreeMap<>();
    final List<byte[]> batches = new ArrayList<>();
    long batchCount;
    private final SortedMap<Id, String> rows =
            new TreeMap<>(Comparator.comparing(Id::key).thenComparing(Id::name));

    Model(long seed) {
        random = new Random(seed);
    }

    static String describe(Key key, byte[] name, byte[] value) {
        return key + " " + HexFormat.of().formatHex(name) + " " + value.length + " " + Arrays.hashCode(value);
    }

    byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    byte[] batch(int length) {
        batchCount++;
        batches.add(bytes(length));
        return batches.getLast();
    }

    /** Few enough keys that they repeat, within a checkpoint and across them. */
    Key key() {
        long cell = (random.nextLong(8) << Key.FACE_SHIFT) | (random.nextLong(20) << (random.nextInt(5) * 4));
        return new Key(cell, random.nextInt(3));
    }

    Span span() {
        Key start = key();
        return new Span(start, random.nextInt(4) == 0 ? key() : new Key(start.cell() + random.nextInt(30), 1));
    }

    Changes changes(int count) {
        batches.clear();
        Changes changes = new Changes();
        for (int i = 0; i < count; i++) {
            int kind = random.nextInt(1000);
            long record = random.nextLong(20) - 10;
            if (kind < 2) {
                Span span = span();
                changes.deleteRows(span);
                rows.keySet().removeIf(id -> span.contains(id.key));
            } else if (kind < 4) {
                Span span = span();
                byte[] prefix = {(byte) (random.nextBoolean() ? 1 : 200)};
                changes.cullRows(span, prefix);
                rows.keySet()
                        .removeIf(id -> span.contains(id.key)
                                && id.name.startsWith(HexFormat.of().formatHex(prefix)));
            } else if (kind < 10) {
                changes.deleteRecord(record);
                records.remove(record);
            } else if (kind < 40) {
                putRecord(changes, record);
            } else {
                changeRow(changes, kind < 300);
            }
        }
        return changes;
    }

    void putRecord(Changes changes, long id) {
        records.put(id, bytes(random.nextInt(100)));
        changes.putRecord(id, records.get(id));
    }

    List<String> rows(Span span) {
        return rows.entrySet().stream()
                .filter(row -> span.contains(row.getKey().key))
                .map(row -> row.getValue())
                .toList();
    }

    void checkRecovery(Driver driver) {
        assertThat(driver.recovered.batches()).hasSameSizeAs(batches);
        checkRecoveryOfCutLog(driver);
    }

    /** The last batches may be missing, and nothing else. */
    void checkRecoveryOfCutLog(Driver driver) {
        int kept = driver.recovered.batches().size();
        assertThat(driver.recovered.batches()).containsExactlyElementsOf(batches.subList(0, kept));
        assertThat(driver.recovered.records().keySet()).isEqualTo(records.keySet());
        assertThat(driver.recovered.records().values()).containsExactlyElementsOf(records.values());
        assertThat(driver.disk.syncedBatches()).isEqualTo(batchCount - (batches.size() - kept));
        assertThat(driver.read(Span.ALL)).isEqualTo(rows(Span.ALL));
    }

    private void changeRow(Changes changes, boolean delete) {
        Key key = key();
        byte[] name = new byte[random.nextInt(3)];
        Arrays.fill(name, (byte) (random.nextBoolean() ? 1 : 200));
        Id id = new Id(key, HexFormat.of().formatHex(name));
        if (delete) {
            changes.deleteRow(key, name);
            rows.remove(id);
        } else {
            byte[] value = bytes(random.nextInt(random.nextInt(5000) == 0 ? 1 << 20 : 200));
            changes.putRow(key, name, value);
            rows.put(id, describe(key, name, value));
        }
    }
}
