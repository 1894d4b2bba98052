package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * How many items of each layer one home has. It is made when first asked for, so homes that nobody counts pay nothing.
 * From then on it follows each change, and a {@link Census} of the disk, as of that moment, adds the rest.
 */
public final class LayerCounts {
    /** A home with more items than this, whose rows may spell out their layers, takes too long to count on the loop. */
    static final int MAX_SPELLED_OUT = 50_000;

    private static final int LAYER_BYTES = 128;
    private static final int LITTLE_BYTES = 64 << 10;

    /** Counts stored rows, on a thread of the disk. */
    static final class Census implements Disk.RowReader {
        private final LayerCounts found = new LayerCounts();
        private final Predicate<HomeRow> counted;

        Census(Predicate<HomeRow> counted) {
            this.counted = counted;
        }

        long of(String layer) {
            return found.of(layer);
        }

        @Override
        public void row(Key key, byte[] name, byte[] value) {
            if (!KeySegment.isSegment(name)) {
                found.add(new ItemName(name), counted.test(HomeRow.decode(ByteBuffer.wrap(value))) ? 1 : 0);
            }
        }
    }

    /** None is 0. */
    private final Map<String, Long> layers = new HashMap<>();

    private final List<Runnable> waiting = new ArrayList<>();
    private boolean known;
    private long memoryBytes;

    LayerCounts() {}

    /** Of a home that is whole in memory, and needs no census. */
    LayerCounts(HomeTable table) {
        table.countLayers((start, items) -> add(new String(start, 1, Byte.toUnsignedInt(start[0]), UTF_8), items));
        known = true;
    }

    /** Whether the census is in. */
    boolean isKnown() {
        return known;
    }

    /** Runs the task when the census has ended, or at once. True if the caller is to begin it, and now. */
    boolean whenKnown(Runnable task) {
        if (known) {
            task.run();
            return false;
        }
        waiting.add(task);
        return waiting.size() == 1;
    }

    void addStored(Census census) {
        census.found.layers.forEach(this::add);
        known = true;
        giveUp();
    }

    /** Ends the waiting. */
    void giveUp() {
        waiting.forEach(Runnable::run);
        waiting.clear();
    }

    void add(ItemName name, int grown) {
        if (grown != 0) {
            add(name.layer(), grown);
        }
    }

    void add(String layer, long grown) {
        int before = layers.size();
        if (layers.merge(layer, grown, Long::sum) == 0) {
            layers.remove(layer);
        }
        memoryBytes += (long) (layers.size() - before) * (LAYER_BYTES + layer.length());
    }

    public long of(String layer) {
        return layers.getOrDefault(layer, 0L);
    }

    public void forEach(BiConsumer<String, Long> action) {
        layers.forEach(action);
    }

    /** The first so many of the layers whose names come after this one, in order. */
    public List<Map.Entry<String, Long>> after(String layer, int most) {
        return layers.entrySet().stream()
                .filter(entry -> entry.getKey().compareTo(layer) > 0)
                .collect(Comparators.least(most, Map.Entry.comparingByKey()));
    }

    /** Whether the memory that they take is worth another census. */
    boolean areWorthForgetting() {
        return known && memoryBytes > LITTLE_BYTES;
    }

    long memoryBytes() {
        return memoryBytes;
    }
}
