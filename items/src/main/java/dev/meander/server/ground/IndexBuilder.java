package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.index.BulkLoader;
import dev.meander.index.GroundIndex;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Makes an index of stored items that come in key order. */
final class IndexBuilder {
    private final BulkLoader rows = new BulkLoader();
    private final LongStream.Builder hashes = LongStream.builder();

    void add(Key key, byte[] name, byte[] row) {
        rows.add(key.cell(), name, row);
        hashes.add(key.hash());
    }

    long memoryBytes() {
        return rows.memoryBytes();
    }

    GroundIndex build() {
        GroundIndex index = rows.build();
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
