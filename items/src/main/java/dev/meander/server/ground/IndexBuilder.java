package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.index.BulkLoader;
import dev.meander.index.GroundIndex;
import java.util.Arrays;

/** Makes an index of stored items that come in key order. */
final class IndexBuilder {
    private static final int LEAST_ITEMS = 32;
    private static final int MOST_EXPECTED_ITEMS = 1 << 20;

    private final BulkLoader rows = new BulkLoader();
    private long[] hashes;
    private int count;

    IndexBuilder(long expectedItems) {
        hashes = new long[Math.clamp(expectedItems, LEAST_ITEMS, MOST_EXPECTED_ITEMS)];
    }

    void add(Key key, byte[] name, byte[] row) {
        add(key.cell(), key.hash(), name, 0, row, 0, row.length);
    }

    void add(long cell, long hash, byte[] name, int nameAt, byte[] row, int rowAt, int end) {
        rows.add(cell, name, nameAt, row, rowAt, end);
        if (count == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * count);
        }
        hashes[count++] = hash;
    }

    long memoryBytes() {
        return rows.memoryBytes();
    }

    GroundIndex build() {
        GroundIndex index = rows.build();
        // A merge can have brought both copies of an item in mid-move into one range.
        index.setMayRepeat(hasRepeat());
        return index;
    }

    /** Sorts only the few whose low bits another has too. It leaves the hashes in disorder. */
    private boolean hasRepeat() {
        int mask = (int) Math.min(Integer.MAX_VALUE, 64L * Integer.highestOneBit(count / 2 + 1) - 1);
        long[] once = new long[mask / Long.SIZE + 1];
        long[] twice = new long[once.length];
        for (int i = 0; i < count; i++) {
            int word = ((int) hashes[i] & mask) / Long.SIZE;
            twice[word] |= once[word] & (1L << hashes[i]);
            once[word] |= 1L << hashes[i];
        }
        int alike = 0;
        for (int i = 0; i < count; i++) {
            long hash = hashes[i];
            hashes[alike] = hash;
            alike += (int) (twice[((int) hash & mask) / Long.SIZE] >>> hash) & 1;
        }
        Arrays.sort(hashes, 0, alike);
        for (int i = 1; i < alike; i++) {
            if (hashes[i] == hashes[i - 1]) {
                return true;
            }
        }
        return false;
    }
}
