package dev.meander.server.shape;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Tiling;
import dev.meander.protocol.ItemName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The pieces of one range, by name and by cell. A lookup reads one entry for each level at which there are any cells. */
public final class PieceTable {
    private static final int LEVELS = 31;

    private final Map<ItemName, List<Piece>> byName = new HashMap<>();
    private final Map<Long, List<Piece>> byCell = new HashMap<>();
    private final Set<Piece> tombstones = new LinkedHashSet<>();
    private final int[] cellsByLevel = new int[LEVELS];
    private long memoryBytes;

    /** Takes a stored row for which {@link Piece#isPiece} holds. */
    public void load(byte[] value) {
        add(Piece.ofStored(value));
    }

    public long memoryBytes() {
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
            byCell.computeIfAbsent(piece.tiling.cell(i), _ -> new ArrayList<>(1))
                    .add(piece);
            cellsByLevel[Tiling.levelOf(piece.tiling.cell(i))]++;
        }
    }

    void remove(Piece piece) {
        remove(byName, piece.name, piece);
        memoryBytes -= piece.memoryBytes();
        if (piece.tiling == null) {
            tombstones.remove(piece);
            return;
        }
        for (int i = 0; i < piece.tiling.size(); i++) {
            remove(byCell, piece.tiling.cell(i), piece);
            cellsByLevel[Tiling.levelOf(piece.tiling.cell(i))]--;
        }
    }

    private static <K> void remove(Map<K, List<Piece>> map, K key, Piece piece) {
        List<Piece> pieces = requireNonNull(map.get(key));
        pieces.remove(piece);
        if (pieces.isEmpty()) {
            map.remove(key);
        }
    }

    /** A copy. */
    List<Piece> of(ItemName name) {
        return List.copyOf(byName.getOrDefault(name, List.of()));
    }

    Collection<Piece> tombstones() {
        return tombstones;
    }

    /** A copy. */
    List<Piece> select(Predicate<Piece> test) {
        return byName.values().stream().flatMap(List::stream).filter(test).toList();
    }

    /** One piece of each wanted shape that contains the position. */
    List<Piece> containing(Tiling.Probe probe, Predicate<Piece> wanted) {
        List<Piece> found = new ArrayList<>();
        for (int level = 0; level < LEVELS; level++) {
            List<Piece> pieces = cellsByLevel[level] == 0 ? null : byCell.get(probe.cell(level));
            for (int i = 0; pieces != null && i < pieces.size(); i++) {
                Piece piece = pieces.get(i);
                if (piece.from <= probe.leaf
                        && probe.leaf < piece.to
                        && wanted.test(piece)
                        && requireNonNull(piece.tiling).contains(probe)) {
                    found.add(piece);
                }
            }
        }
        return found;
    }
}
