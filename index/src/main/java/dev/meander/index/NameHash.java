package dev.meander.index;

import dev.meander.protocol.ItemName;
import java.util.Arrays;

/** The hash in an item's key, for the ids of one layer. */
interface NameHash {
    long of(byte[] ids, int from, int to);

    static NameHash forLayerOf(ItemName sample) {
        byte[] layer = Arrays.copyOf(sample.bytes(), sample.idOffset());
        return (ids, from, to) -> {
            byte[] name = Arrays.copyOf(layer, layer.length + to - from);
            System.arraycopy(ids, from, name, layer.length, to - from);
            return new ItemName(name).hash();
        };
    }
}
