package dev.meander.index;

import dev.meander.protocol.ItemName;
import java.util.Arrays;

/** The hash in an item's key, for the ids of one layer. */
interface NameHash {
    long of(Block block, int row);

    static NameHash forLayerOf(ItemName sample) {
        byte[] layer = Arrays.copyOf(sample.bytes(), sample.idOffset());
        return (block, row) -> {
            byte[] name = Arrays.copyOf(layer, layer.length + block.idBytes(row));
            block.copyId(row, name, layer.length);
            return new ItemName(name).hash();
        };
    }
}
