package dev.meander.index;

import java.util.Arrays;

/** The names that a nearest search has taken, as references to their rows. */
final class SeenNames {
    private int[] table = new int[0];
    private long[] hashes = new long[0];
    private Layer[] layers = new Layer[0];
    private Block[] blocks = new Block[0];
    private int[] rows = new int[0];
    private int mask;
    private int size;

    void start(int limit) {
        int slots = Integer.highestOneBit(limit) * 8;
        if (table.length < slots) {
            table = new int[slots];
            hashes = new long[slots / 4];
            layers = new Layer[slots / 4];
            blocks = new Block[slots / 4];
            rows = new int[slots / 4];
        }
        mask = slots - 1;
        Arrays.fill(table, 0, slots, 0);
    }

    void clear() {
        Arrays.fill(layers, 0, size, null);
        Arrays.fill(blocks, 0, size, null);
        size = 0;
    }

    int size() {
        return size;
    }

    /** False if the row's name has been added before. */
    boolean add(Layer layer, Block block, int row) {
        long hash = block.hash(row);
        int slot = (int) hash & mask;
        for (; table[slot] != 0; slot = (slot + 1) & mask) {
            int seen = table[slot] - 1;
            if (hashes[seen] == hash
                    && layers[seen].name.equals(layer.name)
                    && block.hasSameId(row, blocks[seen], rows[seen])) {
                return false;
            }
        }
        hashes[size] = hash;
        layers[size] = layer;
        blocks[size] = block;
        rows[size] = row;
        table[slot] = ++size;
        return true;
    }
}
