package dev.meander.index;

import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** One page of everything in an area. Parts are read in key order, and each layer's tree is pruned by its boxes. */
final class AreaSearch {
    /** The work of one page, in blocks taken whole. That is 0.6 ms if every row needs the exact test. */
    private static final int MAX_WORK = 1536;

    /** However many layers share that allowance, each gets far enough to make a page worth its round trip. */
    private static final int MIN_WORK_PER_LAYER = 16;

    /** The children of so many branches are fetched at once, unless they come to too many for the page. */
    private static final int MAX_FETCHED_BRANCHES = 8;

    private static final int MAX_FETCHED_CHILDREN = 32;

    /**
     * A branch, and three sets of its children.
     *
     * @param met those that may have rows that are wanted
     * @param held those that are wholly in the area
     * @param straddling those that may hold keys that are not wanted
     */
    private record Visit(Branch branch, long met, long held, long straddling) {}

    private final Area area;
    private final Sieve sieve;
    private final Selection selection;
    private final Collection<String> layerNames;
    private final int pageBytes;
    private final boolean isLaterPage;
    /** Stopping a block short of a full page usually saves cutting it down afterwards. */
    private final int enoughBytes;

    /** A part of the answer is of no use, so no layer leaves work for the others, and nothing is cut down. */
    private final boolean onlyWhole;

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

    AreaSearch(Search search, boolean onlyWhole, Kernels kernels, Hits hits, SpanSet answered) {
        this.onlyWhole = onlyWhole;
        this.area = search.area();
        this.selection = Selection.of(search, kernels);
        this.sieve = Sieve.of(area, kernels);
        this.layerNames = search.layers();
        this.pageBytes = search.pageBytes();
        this.isLaterPage = search.isLaterPage();
        this.enoughBytes = pageBytes - Math.min(Block.MAX_BYTES, pageBytes / 4);
        this.hits = hits;
        this.answered = answered;
    }

    /** Returns false if the page filled up first. It also stops at the first absent keys in the area. */
    boolean run(Survey survey, List<Span> covering) {
        for (Span covered : covering) {
            for (Ground.Part part = survey.next(covered); part != null; part = survey.next(covered)) {
                if (hits.bytes() >= enoughBytes || work() >= MAX_WORK) {
                    return false;
                }
                if (part.index() != null) {
                    if (!read(part.span(), part.index(), part.layers(layerNames))) {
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

    private boolean read(Span span, GroundIndex index, Collection<Layer> layers) {
        start = span.start();
        stop = span.end();
        long bytesBefore = hits.bytes();

        int workEach = Math.max(MIN_WORK_PER_LAYER, (MAX_WORK - work()) / Math.max(1, layers.size()));
        boolean shares = isLaterPage && layers.size() > 1;
        double share = shares ? shareOfLargest(layers) : 1;
        for (Layer layer : shares ? largestFirst(layers) : layers) {
            byteLimit = hits.bytes() + (long) Math.ceil(share * (enoughBytes - bytesBefore));
            share = 1;
            workLimit = Math.max(onlyWhole ? MAX_WORK : 0, work() + workEach);
            Visit root = visit(layer.root, index.straddles(new Span(start, stop)), false);
            fetch(new Visit[] {root}, 1);
            boolean finished = descend(layer, root);
            if (onlyWhole && (!finished || hits.bytes() > pageBytes)) {
                return false;
            }
            if (!finished) {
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

    /**
     * A page that is likely to fill stops its largest layer in time to leave room for the others. Otherwise all layers would read too far,
     * and cutting them down would cost as much as finding them.
     */
    private static double shareOfLargest(Collection<Layer> layers) {
        LongSummaryStatistics rows =
                layers.stream().mapToLong(layer -> layer.root.count()).summaryStatistics();
        return Math.max(0.5, 0.9 * rows.getMax() / rows.getSum());
    }

    private static List<Layer> largestFirst(Collection<Layer> layers) {
        return layers.stream()
                .sorted(Comparator.comparingLong(layer -> -layer.root.count()))
                .toList();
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
     */
    private Visit visit(Branch branch, boolean straddles, boolean inside) {
        long wanted =
                straddles ? RowSets.range(branch.firstFrom(start), branch.rank(stop)) : RowSets.first(branch.size);
        long met = selection.notPassed(branch, inside ? wanted : sieve.notMissed(branch.boxes, wanted));
        long straddling = straddles ? Long.lowestOneBit(wanted) | Long.highestOneBit(wanted) : 0;
        return new Visit(branch, met, inside ? met : sieve.held(branch.boxes, met), straddling);
    }

    /** The children that were met. A block that is taken whole is not read until it is copied. */
    private void fetch(Visit[] visits, int count) {
        for (int i = 0; i < count; i++) {
            Prefetch.objects(visits[i].branch.children, visits[i].met);
        }
        for (int i = 0; i < count; i++) {
            Visit visit = visits[i];
            Prefetch.arrays(visit.branch.children, visit.branch.hasBlocks ? visit.met & ~visit.held : visit.met);
        }
        for (int i = 0; i < count && selection.hasFilter(); i++) {
            Prefetch.attributes(visits[i].branch.children, visits[i].met);
        }
    }

    /** Returns false if the layer gave up, at {@link #stop}. */
    private boolean descend(Layer layer, Visit visit) {
        Branch branch = visit.branch;
        if (branch.hasBlocks) {
            return scanBlocks(layer, visit);
        }
        Visit[] children = new Visit[MAX_FETCHED_BRANCHES];
        for (long left = visit.met; left != 0; ) {
            int count = 0;
            for (int met = 0; left != 0 && count < children.length && met < MAX_FETCHED_CHILDREN; left &= left - 1) {
                int slot = Long.numberOfTrailingZeros(left);
                if (!selection.rulesOut(branch, slot)) {
                    children[count] = visit(
                            (Branch) branch.children[slot],
                            RowSets.has(visit.straddling, slot),
                            RowSets.has(visit.held, slot));
                    met += Long.bitCount(children[count++].met);
                }
            }
            fetch(children, count);
            for (int i = 0; i < count; i++) {
                if (!descend(layer, children[i])) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean scanBlocks(Layer layer, Visit visit) {
        Branch branch = visit.branch;
        for (long left = visit.met; left != 0; left &= left - 1) {
            int slot = Long.numberOfTrailingZeros(left);
            if ((hits.bytes() >= byteLimit || work() >= workLimit) && start.isBefore(branch.key(slot))) {
                stop = branch.key(slot);
                return false;
            }
            if (!selection.rulesOut(branch, slot)) {
                scan(layer, branch, slot, RowSets.has(visit.straddling, slot), RowSets.has(visit.held, slot));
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
