package dev.meander.server.shape;

import java.util.Arrays;

/**
 * The tiles of a range's pieces, by the id of their cell. A lookup is nearly all misses of the cache. With open addressing an empty cell
 * costs one, which overlaps with those of the other levels.
 */
final class CellTable {
    private static final int LEAST_SLOTS = 8;
    private static final Piece.Tile[] NONE = {};

    /** 0, which is no cell's id, marks a free slot. At most half are taken. */
    private long[] cells = new long[LEAST_SLOTS];

    private Piece.Tile[][] tiles = new Piece.Tile[LEAST_SLOTS][];
    private int size;

    /** Not to be changed. */
    Piece.Tile[] get(long cell) {
        int slot = slotOf(cell);
        return cells[slot] == 0 ? NONE : tiles[slot];
    }

    void add(long cell, Piece.Tile tile) {
        Piece.Tile[] before = get(cell);
        Piece.Tile[] after = Arrays.copyOf(before, before.length + 1);
        after[before.length] = tile;
        put(cell, after);
        if (2 * size > cells.length) {
            resize(2 * cells.length);
        }
    }

    /** Takes the tiles of leaving pieces out of the cell. */
    void remove(long cell) {
        Piece.Tile[] before = get(cell);
        Piece.Tile[] after = staying(before);
        if (after.length > 0) {
            put(cell, after);
        } else if (before.length > 0) {
            free(slotOf(cell));
        }
    }

    /** The same for all cells. */
    void sweep() {
        for (int slot = 0; slot < cells.length; slot++) {
            if (cells[slot] != 0) {
                tiles[slot] = staying(tiles[slot]);
                if (tiles[slot].length == 0) {
                    take(slot);
                }
            }
        }
        resize(Math.max(LEAST_SLOTS, 4 * Integer.highestOneBit(size)));
    }

    private static Piece.Tile[] staying(Piece.Tile[] all) {
        Piece.Tile[] staying = new Piece.Tile[all.length];
        int count = 0;
        for (Piece.Tile tile : all) {
            if (!tile.piece().isLeaving) {
                staying[count++] = tile;
            }
        }
        return count == all.length ? all : Arrays.copyOf(staying, count);
    }

    private void put(long cell, Piece.Tile[] all) {
        int slot = slotOf(cell);
        size += cells[slot] == 0 ? 1 : 0;
        cells[slot] = cell;
        tiles[slot] = all;
    }

    /** Puts the cells that follow it in again, since a search ends at a free slot. */
    private void free(int slot) {
        take(slot);
        for (int next = (slot + 1) & (cells.length - 1); cells[next] != 0; next = (next + 1) & (cells.length - 1)) {
            long cell = cells[next];
            put(cell, take(next));
        }
        if (cells.length > LEAST_SLOTS && 8 * size < cells.length) {
            resize(cells.length / 2);
        }
    }

    private Piece.Tile[] take(int slot) {
        Piece.Tile[] taken = tiles[slot];
        cells[slot] = 0;
        tiles[slot] = NONE;
        size--;
        return taken;
    }

    private void resize(int slots) {
        long[] oldCells = cells;
        Piece.Tile[][] oldTiles = tiles;
        cells = new long[slots];
        tiles = new Piece.Tile[slots][];
        size = 0;
        for (int i = 0; i < oldCells.length; i++) {
            if (oldCells[i] != 0) {
                put(oldCells[i], oldTiles[i]);
            }
        }
    }

    /** The cell's own, or the free one that it would take. */
    private int slotOf(long cell) {
        // An id ends in zeros, which would waste the multiplier's high bits.
        long bits = cell >>> Long.numberOfTrailingZeros(cell);
        int slot = (int) ((bits * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(cells.length - 1L));
        while (cells[slot] != cell && cells[slot] != 0) {
            slot = (slot + 1) & (cells.length - 1);
        }
        return slot;
    }
}
