package dev.meander.index;

/** Adds rows to a search's hits unless their name is there already. */
final class DistinctHits {
    private final Hits hits;
    /** Open addressing by the name's hash. An entry is the hit's number, from 1, and the row in its block. */
    private final int[] table;

    private int size;

    DistinctHits(Hits hits, int limit) {
        this.hits = hits;
        this.table = new int[Integer.highestOneBit(3 * limit) * 2];
    }

    int size() {
        return size;
    }

    void add(Layer layer, Block block, int row) {
        long hash = block.hash(row);
        int slot = (int) hash & (table.length - 1);
        for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
            int hit = table[slot] / Block.MAX_ROWS - 1;
            int hitRow = table[slot] % Block.MAX_ROWS;
            if (hits.blocks[hit].hash(hitRow) == hash
                    && hits.layers[hit].name.equals(layer.name)
                    && block.hasSameId(row, hits.blocks[hit], hitRow)) {
                return;
            }
        }
        hits.add(layer, block, 1L << row);
        table[slot] = hits.size * Block.MAX_ROWS + row;
        size++;
    }
}
