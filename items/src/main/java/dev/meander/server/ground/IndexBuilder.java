package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.index.BulkLoader;
import dev.meander.index.GroundIndex;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Makes an index of stored items that come in key order. */
final class IndexBuilder {
    private final BulkLoader rows = new BulkLoader();
    private final LongStream.Builder hashes = LongStream.builder();

    void add(Key key, byte[] name, byte[] row) {
        add(key, name, 0, row, 0, row.length);
    }

    void add(Key key, byte[] name, int nameAt, byte[] row, int rowAt, int end) {
        rows.add(key.cell(), name, nameAt, row, rowAt, end);
        hashes.add(key.hash());
    }

    long memoryBytes() {
        return rows.memoryBytes();
    }

    GroundIndex build() {
        GroundIndex index = rows.build();
        // A merge can have brought both copies of an item in mid-move into one range.
        index.setMayRepeat(hasRepeat(hashes.build().toArray()));
        return index;
    }

    /** Sorts only the few whose low bits another has too. */
    private static boolean hasRepeat(long[] hashes) {
        int mask = (int) Math.min(Integer.MAX_VALUE, 64L * Integer.highestOneBit(hashes.length / 2 + 1) - 1);
        long[] once = new long[mask / Long.SIZE + 1];
        long[] twice = new long[once.length];
        for (long hash : hashes) {
            int word = ((int) hash & mask) / Long.SIZE;
            twice[word] |= once[word] & (1L << hash);
            once[word] |= 1L << hash;
        }
        long[] alike = Arrays.stream(hashes)
                .filter(hash -> (twice[((int) hash & mask) / Long.SIZE] & (1L << hash)) != 0)
                .sorted()
                .toArray();
        return IntStream.range(1, alike.length).anyMatch(i -> alike[i] == alike[i - 1]);
    }
}
