package dev.meander.index;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.TileCounts;
import dev.meander.geo.TileCounts.Bin;
import dev.meander.protocol.Wire;
import dev.meander.wire.GridPart;
import dev.meander.wire.QueryReply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of counts by tile. A node whose box lies in the area and in one tile is counted whole, as if all its rows were at
 * the box's middle. So without a filter, only the blocks on an edge are read.
 */
final class GridSearch {
    /** The work of one page, in nodes counted whole. That is about half a millisecond. */
    private static final int MAX_WORK = 8192;

    private static final int MIN_WORK_PER_LAYER = 64;

    /** Of a block whose rows are read, beside that of the sieve. */
    private static final int SCAN_WORK = 4;

    private final Area area;
    private final Sieve sieve;
    private final Selection selection;
    private final Collection<String> layerNames;
    private final int zoom;
    private final QueryReply.Builder reply;
    private final SpanSet answered;

    /** A node to count. {@code bin} is null unless all its rows are in that one. */
    private record Counted(
            Layer layer,
            Branch parent,
            int slot,
            boolean inside,
            @Nullable Bin bin) {}

    // Of the current part. Nothing is counted until all its layers have agreed where to stop.
    private final List<Counted> found = new ArrayList<>();
    private TileCounts counts;
    private Key start = Key.FIRST;
    private Key stop = Key.FIRST;
    private int work;
    private int workLimit;

    GridSearch(Search search, Kernels kernels, int zoom, QueryReply.Builder reply, SpanSet answered) {
        this.area = search.area();
        this.sieve = Sieve.of(area, kernels);
        this.selection = Selection.of(search, kernels);
        this.layerNames = search.layers();
        this.zoom = zoom;
        this.reply = reply;
        this.answered = answered;
        this.counts = new TileCounts(zoom);
    }

    /** As {@link AreaSearch#run}. Requests name their spans, which spares the covering of a large area. */
    boolean run(Survey survey) {
        for (Ground.Part part = survey.next(Span.GROUND); part != null; part = survey.next(Span.GROUND)) {
            GroundIndex index = part.index();
            if (index == null && survey.mayHold(part.span(), area)) {
                survey.stoppedAt(part.span(), area);
                return true;
            }
            if (work >= MAX_WORK || !read(part.span(), index == null ? List.of() : index.layers(layerNames))) {
                return false;
            }
        }
        return true;
    }

    private boolean read(Span span, Collection<Layer> layers) {
        start = span.start();
        stop = span.end();
        counts = new TileCounts(zoom);
        found.clear();
        int workEach = Math.max(MIN_WORK_PER_LAYER, (MAX_WORK - work) / Math.max(1, layers.size()));
        for (Layer layer : layers) {
            workLimit = work + workEach;
            descend(layer, layer.root, true, false);
        }
        if (layers.size() > 1 && stop.isBefore(span.end())) {
            // Earlier layers may have taken nodes that reach past where a later one stopped.
            found.clear();
            workLimit = Integer.MAX_VALUE;
            layers.forEach(layer -> descend(layer, layer.root, true, false));
        }
        found.forEach(this::count);
        GridPart.Builder part = reply.addGridBuilder().setSpan(Wire.of(new Span(start, stop)));
        for (Bin bin : counts.bins()) {
            Position mean = bin.mean();
            part.addCounts(bin.count()).addLats(mean.lat()).addLons(mean.lon());
        }
        answered.add(new Span(start, stop));
        return stop.equals(span.end());
    }

    /**
     * @param straddles whether the branch may hold keys that are not wanted
     * @param inside whether it is known to be wholly in the area
     */
    private void descend(Layer layer, Branch branch, boolean straddles, boolean inside) {
        int from = straddles ? branch.firstFrom(start) : 0;
        int to = straddles ? branch.rank(stop) : branch.size;
        for (int slot = from; slot < to; slot++) {
            if ((!inside && sieve.misses(branch.boxes, slot)) || selection.rulesOut(branch, slot)) {
                continue;
            }
            if (work >= workLimit && start.isBefore(branch.key(slot))) {
                stop = Key.min(stop, branch.key(slot));
                return;
            }
            boolean childInside = inside || sieve.holds(branch.boxes, slot);
            boolean childStraddles = straddles && (slot == from || slot == to - 1);
            Bin bin = binOf(branch.boxes, slot);
            boolean whole = bin != null && childInside && !childStraddles && !selection.hasFilter();
            if (!whole && branch.children[slot] instanceof Branch child) {
                descend(layer, child, childStraddles, childInside);
            } else {
                found.add(new Counted(layer, branch, slot, childInside, bin));
                work += whole ? 1 : SCAN_WORK + (childInside ? 0 : sieve.work()) + tileWork(branch.boxes, slot);
            }
        }
    }

    private @Nullable Bin binOf(double[] boxes, int slot) {
        Bin bin = counts.at(Boxes.north(boxes, slot), Boxes.west(boxes, slot));
        return bin.holds(Boxes.south(boxes, slot), Boxes.east(boxes, slot)) ? bin : null;
    }

    /** Where tiles are far smaller than a block, each row makes a bin, which costs about as much as reading a block. */
    private int tileWork(double[] boxes, int slot) {
        double degrees = Math.max(
                Boxes.east(boxes, slot) - Boxes.west(boxes, slot), Boxes.north(boxes, slot) - Boxes.south(boxes, slot));
        double across = Math.scalb(degrees / 360, zoom);
        return SCAN_WORK * (int) Math.min(Block.MAX_ROWS, across * across);
    }

    private void count(Counted each) {
        Node node = each.parent.children[each.slot];
        if (node instanceof Block block) {
            scan(each, block);
        } else if (node.endsBefore(stop)) {
            addAtMiddle(each, node.count());
        } else {
            // Names that share the key at which the page stops can lie on both sides of a node's end.
            for (int slot = 0; slot < node.size; slot++) {
                count(new Counted(each.layer, (Branch) node, slot, true, each.bin));
            }
        }
    }

    private void scan(Counted each, Block block) {
        long rows = RowSets.range(block.rank(start), block.rank(stop));
        if (!each.inside && rows != 0) {
            rows = sieve.select(each.parent, each.slot, rows);
        }
        rows = selection.select(each.layer, each.parent, each.slot, rows);
        // Only where few rows count could their mean be far from the middle.
        if (each.bin != null && each.inside && 4 * Long.bitCount(rows) > block.size) {
            addAtMiddle(each, Long.bitCount(rows));
            return;
        }
        Prefetch.heads(block, rows);
        for (; rows != 0; rows &= rows - 1) {
            int row = Long.numberOfTrailingZeros(rows);
            counts.add(1, block.lat(row), block.lon(row));
        }
    }

    private static void addAtMiddle(Counted each, long rows) {
        double[] boxes = each.parent.boxes;
        requireNonNull(each.bin)
                .add(
                        rows,
                        (Boxes.south(boxes, each.slot) + Boxes.north(boxes, each.slot)) / 2,
                        (Boxes.west(boxes, each.slot) + Boxes.east(boxes, each.slot)) / 2);
    }
}
