package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.index.GroundIndex;
import dev.meander.protocol.ItemName;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Makes an index of stored items that come in key order. */
final class IndexBuilder {
    private final GroundIndex index = new GroundIndex();
    private final LongStream.Builder hashes = LongStream.builder();

    void add(Key key, byte[] name, byte[] row) {
        index.put(key.cell(), new ItemName(name), row);
        hashes.add(key.hash());
    }

    long memoryBytes() {
        return index.memoryBytes();
    }

    GroundIndex build() {
        // A merge can have brought both copies of an item in mid-move into one range.
        long[] sorted = hashes.build().toArray();
        Arrays.sort(sorted);
        for (int i = 1; i < sorted.length; i++) {
            if (sorted[i] == sorted[i - 1]) {
                index.setMayRepeat(true);
            }
        }
        return index;
    }
}
