package dev.meander.server.config;

import com.google.common.primitives.Longs;
import dev.meander.placement.Policy;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The value of every {@link Setting}. */
public final class Settings {
    /** A system property, by which a local cluster keeps each server to its share of the cores. */
    public static final String MOST_QUERY_THREADS = "meander.most-query-threads";

    /** Dropping a layer loads each range whole, so a range splits before it takes too much of that. */
    private static final int MIN_RANGES_IN_MEMORY = 8;

    /** These may rightly differ between servers. */
    private static final Set<Setting> OF_THE_MACHINE = EnumSet.of(
            Setting.THREADS,
            Setting.APPLY_SHARE_BYTES,
            Setting.MEMORY_MB,
            Setting.SNAPSHOT_MB_PER_S,
            Setting.WRITES_MAX_PENDING);

    private final Map<Setting, Long> values = new EnumMap<>(Setting.class);
    private final Heap heap;

    /** @throws IllegalArgumentException naming an unknown key or a value out of bounds */
    public Settings(Map<String, String> given) {
        this(given, Heap.OF_THIS_PROCESS);
    }

    /** For a server that does not have the process to itself. */
    public Settings(Map<String, String> given, Heap heap) {
        this.heap = heap;
        given.forEach((key, text) -> {
            Setting setting = Arrays.stream(Setting.values())
                    .filter(known -> known.key.equals(key))
                    .findAny()
                    .orElseThrow(() -> new IllegalArgumentException("unknown setting " + key + "; the settings are "
                            + Arrays.stream(Setting.values())
                                    .map(known -> known.key)
                                    .toList()));
            Long value = Longs.tryParse(text);
            if (value == null || value < setting.min || value > setting.max) {
                throw new IllegalArgumentException(
                        key + " must be a whole number from " + setting.min + " to " + setting.max + ", not " + text);
            }
            values.put(setting, value);
        });
    }

    public long get(Setting setting) {
        Long value = values.get(setting);
        return value == null ? setting.byDefault : value;
    }

    /** By key, those that are not at their defaults and should be the same on every server. */
    public Map<String, Long> shared() {
        Map<String, Long> shared = new TreeMap<>();
        values.forEach((setting, value) -> {
            if (value != setting.byDefault && !OF_THE_MACHINE.contains(setting)) {
                shared.put(setting.key, value);
            }
        });
        return shared;
    }

    /** For the settings that are milliseconds. */
    public long nanos(Setting setting) {
        return get(setting) * 1_000_000;
    }

    /** The most that ranges may take of the heap. */
    public long memoryBytes() {
        return heap.forRanges(get(Setting.MEMORY_MB) << 20);
    }

    /** The most of that which logs may take once they are applied. */
    public long keptLogBytes() {
        return heap.keptEntries(memoryBytes());
    }

    /** The most that notes may take before moves are refused. */
    public long noteBytes() {
        return heap.notes(memoryBytes());
    }

    /** The most that the receipts of request keys may take. */
    public long keyReceiptBytes() {
        return heap.keyReceipts(memoryBytes());
    }

    public Heap heap() {
        return heap;
    }

    /** Threads for searches beside the loop. By default a third core is left to the disk and the collector. */
    public int queryThreads() {
        int threads = (int) get(Setting.THREADS);
        int processors = Runtime.getRuntime().availableProcessors();
        int suited = processors <= 2 ? processors - 1 : processors - 2;
        return threads > 0 ? threads - 1 : Math.min(suited, Integer.getInteger(MOST_QUERY_THREADS, suited));
    }

    /** Threads that apply entries, the loop among them. A round seldom has work for more than four. */
    public int applyThreads(int processors) {
        return Math.clamp((get(Setting.THREADS) > 0 ? get(Setting.THREADS) : processors) / 2, 1, 4);
    }

    public Policy placement() {
        return new Policy(
                get(Setting.RANGE_MAX_ITEMS),
                Math.min(get(Setting.RANGE_MAX_BYTES), memoryBytes() / MIN_RANGES_IN_MEMORY),
                (double) get(Setting.RANGE_HOT_WRITES),
                get(Setting.RANGE_HOT_READ_MS) * 1000.0,
                (int) get(Setting.REPLICAS_MIN),
                get(Setting.BUSY_MS) * 1000.0,
                get(Setting.REPAIR_MS),
                get(Setting.ZONE_REPAIR_MS),
                get(Setting.MERGE_MS));
    }
}
