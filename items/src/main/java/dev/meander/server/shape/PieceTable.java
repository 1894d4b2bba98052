package dev.meander.server.shape;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.meander.geo.Tiling;
import dev.meander.index.Prefetch;
import dev.meander.protocol.ItemName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The pieces that one range has in memory, by name and by cell. A lookup reads one entry for each level at which there are any cells. */
final class PieceTable {
    private static final int LEVELS = 31;

    private final Map<ItemName, List<Piece>> byName = new HashMap<>();
    private final CellTable byCell = new CellTable();
    private final Set<Piece> tombstones = new LinkedHashSet<>();
    private final int[] tilesByLevel = new int[LEVELS];

    /** A bit for each level that has any. */
    private int levels;

    private long memoryBytes;

    long memoryBytes() {
        return memoryBytes;
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    void add(Piece piece) {
        byName.computeIfAbsent(piece.name, _ -> new ArrayList<>(1)).add(piece);
        memoryBytes += piece.memoryBytes();
        if (piece.tiling == null) {
            tombstones.add(piece);
            return;
        }
        for (int i = 0; i < piece.tiling.size(); i++) {
            byCell.add(piece.tiling.cell(i), new Piece.Tile(piece, piece.tiling, i));
            count(piece.tiling.cell(i), 1);
        }
    }

    /** Together, since thousands may share a cell. For a split or a drop, one pass over all cells is cheapest. */
    void removeAll(List<Piece> pieces) {
        boolean sweeps = pieces.size() > byName.size() / 8;
        Set<Long> cells = new HashSet<>();
        for (Piece piece : pieces) {
            List<Piece> ofName = requireNonNull(byName.get(piece.name));
            ofName.remove(piece);
            if (ofName.isEmpty()) {
                byName.remove(piece.name);
            }
            memoryBytes -= piece.memoryBytes();
            piece.isLeaving = true;
            if (piece.tiling == null) {
                tombstones.remove(piece);
                continue;
            }
            for (int i = 0; i < piece.tiling.size(); i++) {
                count(piece.tiling.cell(i), -1);
                if (!sweeps) {
                    cells.add(piece.tiling.cell(i));
                }
            }
        }
        if (sweeps) {
            byCell.sweep();
        }
        cells.forEach(byCell::remove);
        pieces.forEach(piece -> piece.isLeaving = false);
    }

    private void count(long cell, int tiles) {
        int level = Tiling.levelOf(cell);
        tilesByLevel[level] += tiles;
        levels = tilesByLevel[level] == 0 ? levels & ~(1 << level) : levels | (1 << level);
    }

    /** A copy. */
    List<Piece> of(ItemName name) {
        return List.copyOf(byName.getOrDefault(name, List.of()));
    }

    Collection<Piece> tombstones() {
        return tombstones;
    }

    Iterable<Piece> all() {
        return Iterables.concat(byName.values());
    }

    /** A copy. */
    List<Piece> select(Predicate<Piece> test) {
        return Streams.stream(all()).filter(test).toList();
    }

    /** The piece of each shape of these layers that contains the position. */
    List<Piece> containing(Tiling.Probe probe, Predicate<String> layers) {
        // In passes, so that the misses of each overlap.
        Piece.Tile[][] cells = new Piece.Tile[Integer.bitCount(levels)][];
        int count = 0;
        for (int left = levels; left != 0; left &= left - 1) {
            cells[count++] = byCell.get(probe.cell(Integer.numberOfTrailingZeros(left)));
        }
        List<Piece.Tile> near = new ArrayList<>();
        int fetched = 0;
        for (Piece.Tile[] tiles : cells) {
            for (Piece.Tile tile : tiles) {
                if (tile.mayHold(probe.leaf, layers)) {
                    near.add(tile);
                    fetched += tile.prefetch();
                }
            }
        }
        List<Piece> found = new ArrayList<>();
        for (int i = 0; i < near.size(); i++) {
            if (near.get(i).contains(probe)) {
                found.add(near.get(i).piece());
                fetched += found.getLast().row.length;
            }
        }
        Prefetch.keep(fetched);
        return found;
    }
}
