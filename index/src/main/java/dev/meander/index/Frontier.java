package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.geo.Degrees;
import dev.meander.geo.Geo;
import dev.meander.protocol.Packs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/**
 * The children and rows of the nodes that a nearest search has opened, by a lower bound on their distance. It hands
 * them on as piles, whose distance is exact, but for rows that are sure to be in the answer, which it adds to that.
 */
final class Frontier {
    private static final int LOOKAHEAD = 64;

    /** After this much {@link Selection#work}, the search gets a chance to give up. */
    private static final int LOOKAHEAD_WORK = 256;

    private static final double METERS_PER_DEGREE = Math.toRadians(Geo.EARTH_RADIUS_METERS);
    /** Covers the rounding of a difference of longitudes. */
    private static final float ROUNDING_METERS = 1e-6f;
    /** Takes off more than the arithmetic in floats can have added. */
    private static final float ROUND_DOWN = 1 - 1e-6f;

    /** Up to this many degrees off, the series and the chord each make a row's bound short by under 3 parts in 100,000. */
    private static final double NEAR_DEGREES = 1;

    private static final double NEAR_STRETCH = 1 + 1e-4;
    private static final double NEAR_SLACK_METERS = 1e-3;

    /** Entries {@code from} to {@code to} of the node are in the source's span; entry 0 is at {@code place}. */
    private static final class Opened {
        final Source source;
        final Node node;
        final int from;
        final int to;
        final boolean straddles;
        final int place;

        /** In a branch, the children that have been fetched ahead. */
        long prefetched;

        /** In a block, those that count. */
        long rows;

        /** In a block, no row is farther than its bound times this, plus {@link #NEAR_SLACK_METERS}. */
        double stretch;

        /** Rows that are about to be added to the answer. */
        long sure;

        Opened(Source source, Node node, boolean straddles, int place) {
            this.source = source;
            this.node = node;
            this.from = straddles ? node.firstFrom(source.span().start()) : 0;
            this.to = straddles ? node.rank(source.span().end()) : node.size;
            this.straddles = straddles;
            this.place = place;
        }
    }

    private final Circle circle;
    private final Selection selection;
    private final double cosLat;
    private final Tournament bounds;
    private final Queue<Pile> piles;
    private final DistinctHits answer;
    private Opened[] openedByGroup = new Opened[64];

    // Rows that have left the tournament, in order, so that their memory could be fetched all at once.
    private final int[] duePlaces;
    private final float[] dueBounds;
    private final long[] dueRows;
    private final List<Opened> sureBlocks = new ArrayList<>();
    private int dueAt;
    private int dueEnd;

    Frontier(Circle circle, Selection selection, int limit, Tournament bounds, Queue<Pile> piles, DistinctHits answer) {
        this.answer = answer;
        this.circle = circle;
        this.selection = selection;
        this.cosLat = Degrees.cos(circle.lat());
        this.bounds = bounds;
        this.piles = piles;
        duePlaces = new int[Math.min(limit, LOOKAHEAD)];
        dueBounds = new float[duePlaces.length];
        dueRows = new long[duePlaces.length];
        bounds.clear();
    }

    void add(Source source) {
        openBranch(source, source.layer().root, true);
    }

    /** No row that is still in here is nearer. */
    double bound() {
        return dueAt < dueEnd ? dueBounds[dueAt] : bounds.leastBound();
    }

    /**
     * Does one step towards handing on the nearest entry.
     *
     * @param wanted how many more rows the search needs
     * @param reach how far to look ahead for them; no row outside this frontier is nearer
     */
    void expand(int wanted, double reach) {
        if (dueAt == dueEnd) {
            lookAhead(Math.min(wanted, duePlaces.length), reach);
            if (!answer.expectsRepeats()) {
                takeSure(wanted, piles.isEmpty() ? reach : Math.min(reach, piles.element().distance));
            }
            return;
        }
        int place = duePlaces[dueAt++];
        Opened opened = openedAt(place);
        int row = place - opened.place;
        Block block = (Block) opened.node;
        double distance = circle.distanceMeters(block.lat(row), block.lon(row));
        addPile(opened.source, block, pile(opened, block, row), false, distance);
    }

    /** Adds to the answer the due rows that are sure to come before the last one wanted, without measuring them. */
    private void takeSure(int wanted, double reach) {
        int before = 0;
        for (int rows = 0; before < dueEnd && (rows += Long.bitCount(dueRows[before])) < wanted; ) {
            before++;
        }
        double others = Math.min(reach, before < dueEnd ? dueBounds[before] : bounds.leastBound());
        dueAt = before;
        for (int i = before - 1; i >= 0; i--) {
            Opened opened = openedAt(duePlaces[i]);
            if (dueBounds[i] > selection.afterMeters && dueBounds[i] * opened.stretch + NEAR_SLACK_METERS < others) {
                if (opened.sure == 0) {
                    sureBlocks.add(opened);
                }
                opened.sure |= dueRows[i];
            } else {
                dueAt--;
                duePlaces[dueAt] = duePlaces[i];
                dueBounds[dueAt] = dueBounds[i];
            }
        }
        for (int i = 0; i < sureBlocks.size(); i++) {
            Opened opened = sureBlocks.get(i);
            answer.addAll(opened.source.layer(), (Block) opened.node, opened.sure);
            opened.sure = 0;
        }
        sureBlocks.clear();
    }

    /** The rows that count on this row's position, from it on. */
    private static long pile(Opened opened, Block block, int row) {
        return opened.rows & RowSets.range(row, block.pileEnd(row));
    }

    private void addPile(Source source, Node node, long entries, boolean straddles, double distance) {
        if (distance > selection.afterMeters) {
            piles.add(new Pile(source, node, entries, straddles, distance));
        } else if (distance == selection.afterMeters) {
            Source rest = selection.fromBookmark(source);
            long left = entries & rest.entries(node);
            if (left != 0) {
                piles.add(new Pile(rest, node, left, true, distance));
            }
        }
    }

    private void lookAhead(int wanted, double reach) {
        dueAt = 0;
        dueEnd = 0;
        int pilesBefore = piles.size();
        int rows = 0;
        int workLimit = selection.work() + LOOKAHEAD_WORK;
        do {
            float bound = bounds.leastBound();
            int place = bounds.take();
            Opened opened = openedAt(place);
            int entry = place - opened.place;
            if (opened.node instanceof Block block) {
                duePlaces[dueEnd] = place;
                dueBounds[dueEnd] = bound;
                dueRows[dueEnd] = pile(opened, block, entry);
                rows += Long.bitCount(dueRows[dueEnd++]);
            } else {
                expandChild(opened, (Branch) opened.node, entry, bound);
            }
        } while (rows < wanted
                && piles.size() == pilesBefore
                && selection.work() <= workLimit
                && bounds.leastBound() <= reach);
        int sum = 0;
        for (int i = 0; i < dueEnd; i++) {
            Opened opened = openedAt(duePlaces[i]);
            Block block = (Block) opened.node;
            int row = duePlaces[i] - opened.place;
            sum += block.data[block.tailAt(row + 1) - 1];
        }
        Prefetch.keep(sum);
    }

    private void expandChild(Opened opened, Branch branch, int slot, float bound) {
        double[] boxes = branch.boxes;
        int end = slot + 1;
        while (end < opened.to && Boxes.areSamePoint(boxes, slot, end)) {
            end++;
        }
        boolean straddles = opened.straddles && (slot == opened.from || end == opened.to);
        if (Boxes.isPoint(boxes, slot)) {
            double distance = circle.distanceMeters(Boxes.south(boxes, slot), Boxes.west(boxes, slot));
            addPile(opened.source, branch, RowSets.range(slot, end), straddles, distance);
            return;
        }
        if (selection.hasFilter() ? (opened.prefetched >>> slot & 1) == 0 : opened.prefetched == 0) {
            prefetch(opened, branch, slot, bound);
        }
        if (selection.rulesOut(branch, slot)) {
            return;
        }
        switch (branch.children[slot]) {
            case Branch child -> openBranch(opened.source, child, straddles);
            case Block block -> openBlock(opened.source, block, straddles, branch, slot);
        }
    }

    /** Fetches a child, and the siblings that are likely to be wanted next. */
    private void prefetch(Opened opened, Branch branch, int slot, float bound) {
        // Those are the ones that are no farther off than a part of this child's height.
        double height = (Boxes.north(branch.boxes, slot) - Boxes.south(branch.boxes, slot)) * METERS_PER_DEGREE;
        // On a later page, so are all that the bookmark's distance passes through.
        double reach = Math.max(bound + height / 3, selection.afterMeters);
        // A filter that has led this far is likely to lead farther.
        reach += selection.hasFilter() ? Math.max(0, bound - Math.max(0, selection.afterMeters)) / 2 : 0;
        long likely = (1L << slot | bounds.below(opened.place, branch.size, (float) reach)) & ~opened.prefetched;
        opened.prefetched |= likely;
        selection.prefetch(branch, likely);
    }

    private void openBranch(Source source, Branch branch, boolean straddles) {
        Opened opened = open(source, branch, straddles);
        double[] boxes = branch.boxes;
        for (int slot = opened.from; slot < opened.to; slot++) {
            if ((slot == opened.from || !Boxes.areSamePoint(boxes, slot, slot - 1))
                    && !selection.hasPassed(branch, slot)) {
                double meters = circle.minDistanceMeters(
                        Boxes.south(boxes, slot),
                        Boxes.west(boxes, slot),
                        Boxes.north(boxes, slot),
                        Boxes.east(boxes, slot));
                bounds.set(opened.place + slot, (float) meters * ROUND_DOWN);
            }
        }
        bounds.settle(opened.place);
    }

    /** Bounds each pile of rows by its chord, with the sines and cosines taken at their worst for the block's box. */
    private void openBlock(Source source, Block block, boolean straddles, Branch parent, int slot) {
        long rows = selection.select(parent, slot, straddles ? source.entries(block) : RowSets.first(block.size));
        if (rows == 0) {
            return;
        }
        Opened opened = open(source, block, false);
        opened.rows = rows;
        double[] boxes = parent.boxes;
        double south = Boxes.south(boxes, slot);
        double north = Boxes.north(boxes, slot);
        double latReach = Math.max(north - circle.lat(), circle.lat() - south);
        double lonReach = Math.max(Boxes.east(boxes, slot) - circle.lon(), circle.lon() - Boxes.west(boxes, slot));
        double latWeight = weight(latReach);
        double leastCos = Degrees.cos(Math.max(north, -south));
        double lonWeight = weight(lonReach) * cosLat * leastCos;
        opened.stretch = Math.max(latReach, lonReach) < NEAR_DEGREES && leastCos > 0
                ? NEAR_STRETCH * (1 + Math.toRadians(north - south) / leastCos)
                : Double.POSITIVE_INFINITY;
        Packs.Field lats = block.lats();
        Packs.Field lons = block.lons();
        int headers = block.headerAt(0);
        int step = block.headerBytes();
        for (long heads = block.firstOfEachPile(rows); heads != 0; heads &= heads - 1) {
            int row = Long.numberOfTrailingZeros(heads);
            double y = lats.degrees(block.data, headers + step * row) - circle.lat();
            double x = Degrees.apart(lons.degrees(block.data, headers + step * row), circle.lon());
            float meters = (float) Math.sqrt((float) (latWeight * y * y + lonWeight * x * x));
            bounds.set(opened.place + row, meters * ROUND_DOWN - ROUNDING_METERS);
        }
        bounds.settle(opened.place);
    }

    /** Square metres of chord, at least, for each square degree of an angle up to this large. */
    private static double weight(double degrees) {
        double radians = Math.toRadians(Math.min(degrees, 180));
        return (1 - radians * radians / 12) * METERS_PER_DEGREE * METERS_PER_DEGREE;
    }

    private Opened open(Source source, Node node, boolean straddles) {
        Opened opened = new Opened(source, node, straddles, bounds.reserve(node.size));
        int endGroup = Math.ceilDiv(opened.place + node.size, Tournament.GROUP);
        if (endGroup > openedByGroup.length) {
            openedByGroup = Arrays.copyOf(openedByGroup, 2 * endGroup);
        }
        Arrays.fill(openedByGroup, opened.place / Tournament.GROUP, endGroup, opened);
        return opened;
    }

    private Opened openedAt(int place) {
        return openedByGroup[place / Tournament.GROUP];
    }
}
