package dev.meander.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.Filter;
import dev.meander.protocol.ItemName;
import dev.meander.wire.QueryRequest;
import org.jspecify.annotations.Nullable;

/**
 * Which rows a search may count: those that match its filter, lie in its shape and come after its bookmark. It
 * also counts the work of looking, since a search that counts few rows would otherwise read all there are.
 */
final class Selection {
    private final Filter filter;
    private final @Nullable RowFilter rowFilter;
    private final @Nullable Sieve shape;
    private final @Nullable Bookmark after;

    /** The bookmark's distance, or a negative one. */
    final double afterMeters;

    /** All that is nearer than the bookmark. */
    private final @Nullable Sieve passed;

    private int work;

    /**
     * @param shape null if the search tests positions itself
     * @param centre what the bookmark's distance is measured from
     */
    private Selection(Filter filter, @Nullable Area shape, @Nullable Bookmark after, @Nullable Circle centre) {
        this.filter = filter;
        this.rowFilter = filter.isEmpty() ? null : new RowFilter(filter);
        this.shape = shape == null ? null : Sieve.of(shape);
        this.after = after;
        this.afterMeters = after == null || centre == null ? -1 : after.distanceMeters(centre);
        this.passed =
                centre != null && afterMeters > 0 ? Sieve.of(centre.withRadius(Math.nextDown(afterMeters))) : null;
    }

    /** A search with a limit leaves its shape to this. */
    static Selection of(QueryRequest request, Area area) {
        return new Selection(
                Filter.of(request.getWhere()),
                request.getLimit() != 0 && area instanceof ClippedCircle clipped ? clipped.shape() : null,
                request.getAfter().isEmpty() ? null : Bookmark.of(request.getAfter()),
                area instanceof Vicinity near ? near.circle() : null);
    }

    boolean hasFilter() {
        return !filter.isEmpty();
    }

    /** In the units of {@link Sieve#work}. None if every row counts: such a search is bounded by its limit. */
    int work() {
        return work;
    }

    /** True if all of the child was on earlier pages. Reads only the branch. */
    boolean hasPassed(Branch branch, int slot) {
        return passed != null && passed.holds(branch.boxes, slot);
    }

    /** Fetches what {@link #select} and a nearest search will read of these children. */
    void prefetch(Branch branch, long slots) {
        if (rowFilter == null || !(branch.children[0] instanceof Block)) {
            Prefetch.children(branch, slots, 0, false);
            if (rowFilter != null) {
                Prefetch.attributes(branch, slots);
            }
            return;
        }
        Prefetch.children(branch, slots, slots, false);
        Prefetch.attributes(branch, slots);
        long[] matching = new long[branch.size];
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            int slot = Long.numberOfTrailingZeros(rest);
            Block block = (Block) branch.children[slot];
            matching[slot] = rowFilter.select(block, RowSets.first(block.size));
        }
        Prefetch.positions(branch, matching);
    }

    /** True only if no row of the child counts. */
    boolean rulesOut(Branch branch, int slot) {
        if (shape == null && filter.isEmpty()) {
            return false;
        }
        work++;
        // A block's sketch tells more than its summary, and about as quickly.
        return (branch.children[slot] instanceof Branch child && !child.mayMatch(filter))
                || (shape != null && shape.misses(branch.boxes, slot));
    }

    /** Those of the candidate rows of the branch's block that count, but for ties with the bookmark. */
    long select(Branch branch, int slot, long candidates) {
        Block block = (Block) branch.children[slot];
        long rows = candidates;
        if (rowFilter != null) {
            rows = rowFilter.select(block, rows);
            work += Block.FILTER_WORK;
        }
        if (passed != null && rows != 0) {
            work += passed.work();
            rows &= ~passed.select(block, rows);
        }
        if (shape != null && rows != 0 && !shape.holds(branch.boxes, slot)) {
            work += shape.work();
            rows = shape.select(block, rows);
        }
        return rows;
    }

    /** Of a pile at the bookmark's own distance, only the keys from the bookmark's on are left. */
    Source fromBookmark(Source source) {
        return new Source(
                source.layer(),
                source.span().intersect(new Span(requireNonNull(after).key(), Key.END)));
    }

    /** The last word on a row that has been selected. */
    boolean isAfterBookmark(Layer layer, Block block, int row, double meters) {
        return after == null
                || meters > afterMeters
                || (meters == afterMeters
                        && after.precedesTied(block.key(row), ItemName.of(layer.name.getBytes(UTF_8), block.id(row))));
    }
}
