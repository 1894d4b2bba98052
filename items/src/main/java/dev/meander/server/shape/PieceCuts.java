package dev.meander.server.shape;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.storage.Changes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a split at some keys does to a range's pieces. Each part gets a copy of every piece that reaches it, with the shape's value. So
 * where shapes overlap, a split multiplies them, and makes no part smaller.
 */
final class PieceCuts {
    /** A leader makes no more cuts at once than copy so much, but always one. */
    static final long MAX_COPIED_BYTES = 32 << 20;

    /** Further copies are left on the disk alone. */
    private static final long MAX_HELD_COPY_BYTES = 4 << 20;

    /** With fewer, the bound between two parts might tell where one shape is. */
    private static final int LEAST_PIECES_TO_HALVE = 32;

    /** The first leaf of each part but the lowest. Some may be equal. */
    private final long[] leaves;

    /** The keys rise. */
    PieceCuts(List<Key> keys) {
        leaves = keys.stream().mapToLong(Piece::leafFrom).toArray();
    }

    /** The key that leaves half of the pieces on each side, unless it would copy over a quarter of them. */
    static List<Key> halving(Pieces pieces) {
        List<Extent> all = new ArrayList<>();
        pieces.forEach(all::add);
        if (all.size() < LEAST_PIECES_TO_HALVE) {
            return List.of();
        }
        all.sort(Comparator.comparingLong(PieceCuts::middle));
        long low = middleAt(all, pieces.bytes() / 20 * 9);
        long high = middleAt(all, pieces.bytes() / 20 * 11);
        List<Key> cut = low < high ? List.of(Cells.coarseBetween(new Key(low, 0), new Key(high, 0))) : List.of();
        return new PieceCuts(cut).copiedBytes(pieces) <= pieces.bytes() / 4 ? cut : List.of();
    }

    private static long middle(Extent piece) {
        return (piece.from() + piece.to()) >>> 1;
    }

    /** Of the piece that has so many bytes before it. */
    private static long middleAt(List<Extent> sorted, long bytes) {
        int at = 0;
        for (long before = sorted.getFirst().bytes();
                before < bytes;
                before += sorted.get(at).bytes()) {
            at++;
        }
        return middle(sorted.get(at));
    }

    /** At most. */
    long copiedBytes(Pieces pieces) {
        long[] bytes = {0};
        pieces.forEach(piece -> bytes[0] += piece.bytes() * (partAt(piece.to() - 1) - partAt(piece.from())));
        return bytes[0];
    }

    /** Gives all parts in order, of which the first is the range's own. The pieces that it cuts must be in memory. */
    List<Pieces> divide(Pieces own, Changes changes) {
        List<Pieces> parts = Stream.concat(
                        Stream.of(own), IntStream.range(0, leaves.length).mapToObj(_ -> new Pieces()))
                .toList();
        parts.forEach(part -> part.follow(own));
        for (Extent piece : own.unlistFrom(leaves[0])) {
            checkState(partAt(piece.from()) == partAt(piece.to() - 1), "a split cuts a piece that has not been read");
            parts.get(partAt(piece.from())).list(piece, own.listedIn());
        }
        List<Piece> leaving = own.table.select(piece -> piece.to > leaves[0]);
        own.table.removeAll(leaving);
        long heldBytes = 0;
        for (Piece piece : leaving) {
            int first = partAt(piece.from);
            int last = partAt(piece.to - 1);
            if (first == last) {
                parts.get(first).hold(piece);
                continue;
            }
            piece.delete(changes);
            for (int part = first; part <= last; part++) {
                Piece copy = piece.storeClipped(
                        part == first ? piece.from : leaves[part - 1], part == last ? piece.to : leaves[part], changes);
                if (copy != null && (copy.isTombstone() || heldBytes < MAX_HELD_COPY_BYTES)) {
                    parts.get(part).hold(copy);
                    heldBytes += copy.memoryBytes();
                } else if (copy != null) {
                    parts.get(part).list(copy.extent(), changes.number());
                }
            }
        }
        return parts;
    }

    private int partAt(long leaf) {
        int low = 0;
        for (int high = leaves.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (leaves[middle] > leaf) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
