package dev.meander.index;

import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** One page of everything in an area. Parts are read in key order, and each layer's tree is pruned by its boxes. */
final class AreaSearch {
    /** The work of one page, in blocks taken whole. That is 0.6 ms if every row needs the exact test. */
    private static final int MAX_WORK = 1536;

    /** However many layers share that allowance, each gets far enough to make a page worth its round trip. */
    private static final int MIN_WORK_PER_LAYER = 16;

    private final Area area;
    private final Sieve sieve;
    private final Selection selection;
    private final Collection<String> layerNames;
    private final int pageBytes;
    /** Stopping a block short of a full page usually saves cutting it down afterwards. */
    private final int enoughBytes;

    private final Hits hits;
    private final SpanSet answered;

    private @Nullable GroundIndex firstWithRows;
    private boolean mayRepeat;
    private int scanWork;

    // The keys of the current part that are still wanted, and where the current layer must give up.
    private Key start = Key.FIRST;
    private Key stop = Key.FIRST;
    private long byteLimit;
    private int workLimit;

    AreaSearch(Search search, Kernels kernels, Hits hits, SpanSet answered) {
        this.area = search.area();
        this.selection = Selection.of(search, kernels);
        this.sieve = Sieve.of(area, kernels);
        this.layerNames = search.layers();
        this.pageBytes = search.pageBytes();
        this.enoughBytes = pageBytes - Math.min(Block.MAX_BYTES, pageBytes / 4);
        this.hits = hits;
        this.answered = answered;
    }

    /** Returns false if the page filled up first. It also stops at the first absent keys in the area. */
    boolean run(Survey survey) {
        for (Span covered : area.covering()) {
            for (Ground.Part part = survey.next(covered); part != null; part = survey.next(covered)) {
                if (hits.bytes() >= enoughBytes || work() >= MAX_WORK) {
                    return false;
                }
                if (part.index() != null) {
                    if (!read(part.span(), part.index())) {
                        return false;
                    }
                } else if (survey.mayHold(part.span(), area)) {
                    survey.stoppedAt(part.span(), area);
                    return true;
                } else {
                    answered.add(part.span());
                }
            }
        }
        return true;
    }

    boolean mayRepeat() {
        return mayRepeat;
    }

    private boolean read(Span span, GroundIndex index) {
        start = span.start();
        stop = span.end();
        long bytesBefore = hits.bytes();
        Collection<Layer> layers = index.layers(layerNames);
        int workEach = Math.max(MIN_WORK_PER_LAYER, (MAX_WORK - work()) / Math.max(1, layers.size()));
        for (Layer layer : layers) {
            byteLimit = hits.bytes() + enoughBytes - bytesBefore;
            workLimit = work() + workEach;
            if (!descend(layer, layer.root, index.straddles(new Span(start, stop)), false)) {
                hits.keepBefore(stop);
            }
            if (hits.bytes() > 2L * pageBytes) {
                shrink();
            }
        }
        if (hits.bytes() > pageBytes) {
            shrink();
        }
        if (hits.bytes() > bytesBefore) {
            firstWithRows = firstWithRows == null ? index : firstWithRows;
            mayRepeat |= index != firstWithRows || index.mayRepeat();
        }
        answered.add(new Span(start, stop));
        return stop.equals(span.end());
    }

    private void shrink() {
        Key dropped = hits.shrinkTo(pageBytes);
        if (dropped != null) {
            stop = dropped;
        }
    }

    /**
     * @param straddles whether the branch may hold keys that are not wanted
     * @param inside whether it is known to be wholly in the area
     * @return false if the layer gave up, at {@link #stop}
     */
    private boolean descend(Layer layer, Branch branch, boolean straddles, boolean inside) {
        int from = straddles ? branch.firstFrom(start) : 0;
        int to = straddles ? branch.rank(stop) : branch.size;
        long met = 0;
        for (int slot = from; slot < to; slot++) {
            met |= inside || !sieve.misses(branch.boxes, slot) ? 1L << slot : 0;
        }
        met = selection.notPassed(branch, met);
        long held = inside ? met : 0;
        for (long rest = met & ~held; rest != 0; rest &= rest - 1) {
            held |= sieve.holds(branch.boxes, Long.numberOfTrailingZeros(rest)) ? Long.lowestOneBit(rest) : 0;
        }
        // A block that is taken whole is not read until it is copied.
        Prefetch.nodes(branch.children, met, held);
        if (selection.hasFilter()) {
            Prefetch.attributes(branch.children, met);
        }
        for (; met != 0; met &= met - 1) {
            int slot = Long.numberOfTrailingZeros(met);
            boolean childInside = (held >>> slot & 1) != 0;
            boolean childStraddles = straddles && (slot == from || slot == to - 1);
            if (branch.children[slot] instanceof Branch child) {
                if (!selection.rulesOut(branch, slot) && !descend(layer, child, childStraddles, childInside)) {
                    return false;
                }
            } else if ((hits.bytes() >= byteLimit || work() >= workLimit) && start.isBefore(branch.key(slot))) {
                stop = branch.key(slot);
                return false;
            } else if (!selection.rulesOut(branch, slot)) {
                scan(layer, branch, slot, childStraddles, childInside);
            }
        }
        return true;
    }

    private int work() {
        return scanWork + selection.work();
    }

    private void scan(Layer layer, Branch branch, int slot, boolean straddles, boolean inside) {
        Block block = (Block) branch.children[slot];
        scanWork += inside ? 1 : sieve.work();
        long rows = straddles ? RowSets.range(block.rank(start), block.rank(stop)) : RowSets.first(block.size);
        if (!inside && rows != 0) {
            rows = sieve.select(branch, slot, rows);
        }
        rows = selection.select(layer, branch, slot, rows);
        if (rows != 0) {
            hits.add(layer, block, rows);
        }
    }
}
