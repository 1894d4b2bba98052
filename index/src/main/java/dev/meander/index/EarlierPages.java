package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.ItemName;
import org.jspecify.annotations.Nullable;

/** What a search with a bookmark leaves out: all that is nearer and, with a limit, the ties up to the bookmark. */
final class EarlierPages {
    /** The bookmark's distance. */
    final double meters;

    private final Circle centre;
    private final Bookmark bookmark;

    /** The bookmark's, or null if no tie is left out. */
    private final @Nullable Key key;

    private final @Nullable Sieve nearer;
    private final Sieve noFarther;

    EarlierPages(Circle centre, Bookmark bookmark, boolean withTies, Kernels kernels) {
        this.centre = centre;
        this.bookmark = bookmark;
        meters = bookmark.distanceMeters(centre);
        key = withTies ? bookmark.key() : null;
        nearer = meters > 0 ? Sieve.of(centre.withRadius(Math.nextDown(meters)), kernels) : null;
        noFarther = Sieve.of(centre.withRadius(meters), kernels);
    }

    /** Of {@link #rowsLeft}; see {@link Sieve#work}. */
    int work() {
        return noFarther.work();
    }

    long childrenLeft(Branch branch, long slots) {
        long left = slots;
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            int slot = Long.numberOfTrailingZeros(rest);
            if ((nearer != null && nearer.holds(branch.boxes, slot)) || isPassedPile(branch, slot)) {
                left ^= 1L << slot;
            }
        }
        return left;
    }

    long rowsLeft(Layer layer, Branch branch, int slot, long rows) {
        Block block = (Block) branch.children[slot];
        long losingTies = key == null ? 0 : rows & RowSets.first(rowsUpTo(key, layer, block));
        long others = rows ^ losingTies;
        return rows
                ^ (losingTies == 0 ? 0 : noFarther.select(branch, slot, losingTies))
                ^ (others == 0 || nearer == null ? 0 : nearer.select(branch, slot, others));
    }

    private boolean isPassedPile(Branch branch, int slot) {
        if (!Boxes.isPoint(branch.boxes, slot)) {
            return false;
        }
        double own = centre.distanceMeters(Boxes.south(branch.boxes, slot), Boxes.west(branch.boxes, slot));
        return own < meters || (own == meters && key != null && slot < branch.firstFrom(key));
    }

    /** How many of the block's rows do not follow the bookmark in the order of key and name. */
    private int rowsUpTo(Key end, Layer layer, Block block) {
        int row = block.rank(end);
        while (row < block.size
                && block.cell(row) == end.cell()
                && !bookmark.precedesTied(block.key(row), ItemName.of(layer.utf8(), block.id(row)))) {
            row++;
        }
        return row;
    }
}
