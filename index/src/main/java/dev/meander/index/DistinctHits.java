package dev.meander.index;

import dev.meander.protocol.ItemName;

/** Adds rows to a search's hits unless their name is there already. */
final class DistinctHits {
    private final Hits hits;
    /**
     * Open addressing by a hash of the name. An entry is the hash's upper half, the hit's number from 1, and its row.
     */
    private final long[] table;

    private final byte[] scratch = new byte[ItemName.MAX_ID_BYTES];
    private int size;

    DistinctHits(Hits hits, int limit) {
        this.hits = hits;
        this.table = new long[Integer.highestOneBit(3 * limit) * 2];
    }

    int size() {
        return size;
    }

    void add(Layer layer, Block block, int row) {
        long hash = block.idHash(row, scratch) + layer.idHashOffset;
        int slot = (int) hash & (table.length - 1);
        for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
            int hit = (int) table[slot] / Block.MAX_ROWS - 1;
            int hitRow = (int) table[slot] % Block.MAX_ROWS;
            if ((table[slot] ^ hash) >>> 32 == 0
                    && hits.layers[hit].name.equals(layer.name)
                    && block.hasSameId(row, hits.blocks[hit], hitRow)) {
                return;
            }
        }
        table[slot] = (hash >>> 32 << 32) | ((hits.addRow(layer, block, row) + 1L) * Block.MAX_ROWS + row);
        size++;
    }
}
