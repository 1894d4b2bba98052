package dev.meander.index;

import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.Filter;
import org.jspecify.annotations.Nullable;

/**
 * Which rows a search may count: those that match its filter, lie in its shape and come after its bookmark. It
 * also counts the work of looking, since a search that counts few rows would otherwise read all there are.
 */
final class Selection {
    private final Filter filter;
    private final @Nullable RowFilter rowFilter;
    private final @Nullable Sieve shape;
    private final @Nullable EarlierPages passed;

    /** The bookmark's distance, or a negative one. */
    final double afterMeters;

    private int work;

    /** @param shape null if the search tests positions itself */
    private Selection(Filter filter, @Nullable Sieve shape, @Nullable EarlierPages passed) {
        this.filter = filter;
        this.rowFilter = filter.isEmpty() ? null : new RowFilter(filter);
        this.shape = shape;
        this.passed = passed;
        this.afterMeters = passed == null ? -1 : passed.meters;
    }

    /** A nearest search leaves its shape to this. */
    static Selection of(Search search, Kernels kernels) {
        boolean limited = search.isNearest();
        return new Selection(
                Filter.of(search.where()),
                limited && search.area() instanceof ClippedCircle clipped ? Sieve.of(clipped.shape(), kernels) : null,
                search.area() instanceof Vicinity near && !search.after().isEmpty()
                        ? new EarlierPages(near.circle(), Bookmark.of(search.after()), limited, kernels)
                        : null);
    }

    boolean hasFilter() {
        return !filter.isEmpty();
    }

    /** In the units of {@link Sieve#work}. None if every row counts: such a search is bounded by its limit. */
    int work() {
        return rowFilter == null ? work : work + rowFilter.work();
    }

    /** Those of these children that may have rows that were not on earlier pages. Reads only the branch. */
    long notPassed(Branch branch, long slots) {
        return passed == null ? slots : passed.childrenLeft(branch, slots);
    }

    /** Keeps those rows of the first so many blocks that match the filter, and fetches their positions. */
    void match(Node[] blocks, long[] rows, int count) {
        if (rowFilter == null) {
            Prefetch.arrays(blocks, RowSets.first(count));
            return;
        }
        Prefetch.attributes(blocks, RowSets.first(count));
        for (int i = 0; i < count; i++) {
            rows[i] = match((Block) blocks[i], rows[i]);
        }
        Prefetch.positions(blocks, rows, count);
    }

    private long match(Block block, long rows) {
        return rowFilter == null ? rows : rowFilter.select(block, rows);
    }

    /** True only if no row of the child counts. */
    boolean rulesOut(Branch branch, int slot) {
        if (shape == null && filter.isEmpty()) {
            return false;
        }
        work++;
        // A block's sketch tells more than its summary, and about as quickly.
        return (!branch.hasBlocks && !branch.children[slot].mayMatch(filter))
                || (shape != null && shape.misses(branch.boxes, slot));
    }

    /** Those of the candidate rows of the branch's block that count. */
    long select(Layer layer, Branch branch, int slot, long candidates) {
        return selectMatching(layer, branch, slot, match((Block) branch.children[slot], candidates));
    }

    /** As {@link #select}, for rows that are known to match the filter. */
    long selectMatching(Layer layer, Branch branch, int slot, long candidates) {
        long rows = candidates;
        if (passed != null && rows != 0) {
            work += passed.work();
            rows = passed.rowsLeft(layer, branch, slot, rows);
        }
        if (shape != null && rows != 0 && !shape.holds(branch.boxes, slot)) {
            work += shape.work();
            rows = shape.select(branch, slot, rows);
        }
        return rows;
    }
}
