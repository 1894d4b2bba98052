package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.geo.Degrees;
import dev.meander.geo.Geo;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The entries of the nodes that a nearest search has opened, by a lower bound on their distance.
 *
 * <p>Most entries are never wanted, so they are not queued one by one. Each opened node has a stretch of ranks, and
 * queues only its least. A rank is the bound in metres as a float, with the entry's number in its lowest bits.
 */
final class Frontier {
    private static final int ENTRY_MASK = Block.MAX_ROWS - 1;
    private static final int TAKEN = Integer.MAX_VALUE;
    private static final int KEPT_RANKS = 1 << 16;
    private static final double METERS_PER_UNIT = Math.toRadians(Geo.EARTH_RADIUS_METERS) / Block.UNITS_PER_DEGREE;
    /** Covers the rounding of both the centre and the item to column units. */
    private static final float ROUNDING_METERS = (float) (1.5 * METERS_PER_UNIT);

    private static final class Opened implements Comparable<Opened> {
        final Source source;
        final Node node;
        final int from;
        final int to;
        final boolean straddles;
        final int offset;
        int least;

        Opened(Source source, Node node, boolean straddles, int offset) {
            this.source = source;
            this.node = node;
            this.from = straddles ? node.firstFrom(source.span().start()) : 0;
            this.to = straddles ? node.rank(source.span().end()) : node.size;
            this.straddles = straddles;
            this.offset = offset;
        }

        @Override
        public int compareTo(Opened other) {
            return Integer.compare(least, other.least);
        }
    }

    private final PriorityQueue<Opened> queue = new PriorityQueue<>();
    private int[] ranks = new int[1024];
    private int used;
    private Circle circle = new Circle(0, 0, 0);
    private double cosLat;

    void start(Circle around) {
        circle = around;
        cosLat = Degrees.cos(around.lat());
    }

    void clear() {
        queue.clear();
        used = 0;
        if (ranks.length > KEPT_RANKS) {
            ranks = new int[KEPT_RANKS];
        }
    }

    void add(Source source) {
        openBranch(source, source.layer().root, true);
    }

    /** No row that is still in here is nearer. */
    double bound() {
        Opened first = queue.peek();
        return first == null ? Double.POSITIVE_INFINITY : Float.intBitsToFloat(first.least & ~ENTRY_MASK);
    }

    /** Takes the nearest entry. If it is on one position it joins the piles, and otherwise it is opened. */
    void expand(Queue<Pile> piles) {
        Opened opened = queue.remove();
        int entry = opened.least & ENTRY_MASK;
        ranks[opened.offset + entry] = TAKEN;
        if (opened.node instanceof Branch branch) {
            expandChild(opened, branch, entry, piles);
        } else {
            Block block = (Block) opened.node;
            double distance = circle.distanceMeters(block.lat(entry), block.lon(entry));
            int end = Math.min(opened.to, block.pileEnd(entry));
            piles.add(new Pile(opened.source, block, entry, end, false, distance));
        }
        enqueue(opened);
    }

    private void expandChild(Opened opened, Branch branch, int slot, Queue<Pile> piles) {
        double[] boxes = branch.boxes;
        int end = slot + 1;
        while (end < opened.to && Boxes.areSamePoint(boxes, slot, end)) {
            end++;
        }
        boolean straddles = opened.straddles && (slot == opened.from || end == opened.to);
        if (Boxes.isPoint(boxes, slot)) {
            double distance = circle.distanceMeters(Boxes.south(boxes, slot), Boxes.west(boxes, slot));
            piles.add(new Pile(opened.source, branch, slot, end, straddles, distance));
        } else if (branch.children[slot] instanceof Branch child) {
            openBranch(opened.source, child, straddles);
        } else {
            openBlock(opened.source, (Block) branch.children[slot], straddles, boxes, slot);
        }
    }

    private void openBranch(Source source, Branch branch, boolean straddles) {
        Opened opened = open(source, branch, straddles);
        double[] boxes = branch.boxes;
        for (int slot = opened.from; slot < opened.to; slot++) {
            ranks[opened.offset + slot] = slot > opened.from && Boxes.areSamePoint(boxes, slot - 1, slot)
                    ? TAKEN
                    : rank(
                            (float) circle.minDistanceMeters(
                                    Boxes.south(boxes, slot),
                                    Boxes.west(boxes, slot),
                                    Boxes.north(boxes, slot),
                                    Boxes.east(boxes, slot)),
                            slot);
        }
        enqueue(opened);
    }

    /** Bounds each row by its chord, with the sines and cosines taken at their worst for the block's box. */
    private void openBlock(Source source, Block block, boolean straddles, double[] boxes, int slot) {
        Opened opened = open(source, block, straddles);
        double south = Boxes.south(boxes, slot);
        double north = Boxes.north(boxes, slot);
        double latReach = Math.max(north - circle.lat(), circle.lat() - south);
        double lonReach = Math.max(Boxes.east(boxes, slot) - circle.lon(), circle.lon() - Boxes.west(boxes, slot));
        float latWeight = (float) weight(latReach);
        float lonWeight = (float) (weight(lonReach) * cosLat * Degrees.cos(Math.max(north, -south)));
        int lat = Block.units(circle.lat());
        int lon = Block.units(circle.lon());
        int[] columns = block.columns;
        for (int row = opened.from; row < opened.to; row++) {
            float y = (float) (columns[row] - lat);
            float x = (float) (columns[block.stride + row] - lon);
            float meters = (float) Math.sqrt(latWeight * y * y + lonWeight * x * x) - ROUNDING_METERS;
            ranks[opened.offset + row] = rank(meters, row);
        }
        long repeats = block.repeats & Block.first(opened.to) & ~Block.first(opened.from) & ~(1L << opened.from);
        for (; repeats != 0; repeats &= repeats - 1) {
            ranks[opened.offset + Long.numberOfTrailingZeros(repeats)] = TAKEN;
        }
        enqueue(opened);
    }

    /** Square metres of chord, at least, for each square unit of an angle up to this large. */
    private static double weight(double degrees) {
        double radians = Math.toRadians(Math.min(degrees, 180));
        return (1 - radians * radians / 12) * METERS_PER_UNIT * METERS_PER_UNIT;
    }

    /** Rounds down by more than the arithmetic in floats can have rounded up. */
    private static int rank(float meters, int entry) {
        return (Math.max(0, Float.floatToRawIntBits(meters * (1 - 1e-6f))) & ~ENTRY_MASK) | entry;
    }

    private Opened open(Source source, Node node, boolean straddles) {
        if (used + node.size > ranks.length) {
            ranks = Arrays.copyOf(ranks, 2 * ranks.length);
        }
        used += node.size;
        return new Opened(source, node, straddles, used - node.size);
    }

    private void enqueue(Opened opened) {
        int least = TAKEN;
        for (int i = opened.offset + opened.from; i < opened.offset + opened.to; i++) {
            least = Math.min(least, ranks[i]);
        }
        if (least != TAKEN) {
            opened.least = least;
            queue.add(opened);
        }
    }
}
