package dev.meander.index;

import dev.meander.protocol.ItemName;

/** Adds rows to a search's hits unless their name is there already. It looks only once told that names may repeat. */
final class DistinctHits {
    private final Hits hits;
    private final int limit;

    /**
     * Open addressing by a hash of the name. An entry is the hash's upper half, the hit's number from 1, and its row.
     * Empty while no name can repeat.
     */
    private long[] table = {};

    private byte[] scratch = {};
    private int size;

    DistinctHits(Hits hits, int limit) {
        this.hits = hits;
        this.limit = limit;
    }

    int size() {
        return size;
    }

    /** From now on, a row may have the name of another. */
    void expectRepeats() {
        if (expectsRepeats()) {
            return;
        }
        table = new long[Integer.highestOneBit(3 * limit) * 2];
        scratch = new byte[ItemName.MAX_ID_BYTES];
        for (int hit = 0; hit < hits.size; hit++) {
            for (long rest = hits.rows[hit]; rest != 0; rest &= rest - 1) {
                enter(hits.layers[hit], hits.blocks[hit], Long.numberOfTrailingZeros(rest), hit);
            }
        }
    }

    boolean expectsRepeats() {
        return table.length > 0;
    }

    /** Of two rows with one name, the first to be added stays. */
    void add(Layer layer, Block block, int row) {
        if (!expectsRepeats() || enter(layer, block, row, hits.addRows(layer, block, 0))) {
            addAll(layer, block, 1L << row);
        }
    }

    /** For rows whose names are known to be new. */
    void addAll(Layer layer, Block block, long rows) {
        hits.addRows(layer, block, rows);
        size += Long.bitCount(rows);
    }

    /** False if the name is in the table already. */
    private boolean enter(Layer layer, Block block, int row, int ownHit) {
        long hash = block.idHash(row, scratch) + layer.idHashOffset;
        int slot = (int) hash & (table.length - 1);
        for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
            int hit = (int) table[slot] / Block.MAX_ROWS - 1;
            int hitRow = (int) table[slot] % Block.MAX_ROWS;
            if ((table[slot] ^ hash) >>> 32 == 0
                    && hits.layers[hit].name.equals(layer.name)
                    && block.hasSameId(row, hits.blocks[hit], hitRow)) {
                return false;
            }
        }
        table[slot] = (hash >>> 32 << 32) | ((ownHit + 1L) * Block.MAX_ROWS + row);
        return true;
    }
}
