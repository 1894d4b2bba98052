package dev.meander.server.home;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import java.util.function.ObjIntConsumer;

/** How many items of each layer one home has. Made when first asked for, so homes that nobody counts pay nothing. */
final class LayerCounts {
    private static final int LAYER_BYTES = 128;

    private final Multiset<String> layers = HashMultiset.create();

    LayerCounts(HomeTable table, Span span) {
        for (long key = span.start().cell(); key < span.end().cell(); ) {
            key = table.list(key, 0, (name, row) -> add(new ItemName(name), row.exists() ? 1 : 0));
        }
    }

    void add(ItemName name, int grown) {
        if (grown > 0) {
            layers.add(name.layer());
        } else if (grown < 0) {
            layers.remove(name.layer());
        }
    }

    void remove(String layer, long items) {
        layers.remove(layer, Math.toIntExact(items));
    }

    long of(String layer) {
        return layers.count(layer);
    }

    void forEach(ObjIntConsumer<String> action) {
        layers.forEachEntry(action);
    }

    long memoryBytes() {
        return (long) LAYER_BYTES * layers.elementSet().size();
    }
}
