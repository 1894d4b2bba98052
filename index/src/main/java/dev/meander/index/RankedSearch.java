package dev.meander.index;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Corridor;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Order;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The first N names of an area by rank, and then by distance. A rank is a field's (see {@link Order}), or else how far along the route an
 * item is. Nodes are read in the order of the best row that their summaries and boxes allow, until none can beat the Nth so far.
 *
 * <p>Any part may hold the best, so the answered spans tile the area as those of a page do. The rows are the first N of those spans.
 */
final class RankedSearch {
    /** Parts are searched together until they have so many rows. All of them may have to be read, which takes about 3 ms. */
    private static final int BATCH_ROWS = 300_000;

    /** In blocks that are taken whole. After this much the page ends with its batch. */
    private static final int MAX_WORK = 4096;

    /** Only a shape with a great many edges in one place takes so much. The client then reads it in pages, which can end at any block. */
    private static final int MAX_BATCH_WORK = 32 * MAX_WORK;

    /**
     * A child that has yet to be read, and the best that a row of it can be.
     *
     * @param rows unless 0, it is a block of this hit, and these of its rows count and are left
     */
    private record Unread(
            double rank,
            double meters,
            Source source,
            Branch parent,
            int slot,
            boolean straddles,
            boolean inside,
            int hit,
            long rows)
            implements Comparable<Unread> {
        @Override
        public int compareTo(Unread other) {
            return rank != other.rank ? (rank < other.rank ? -1 : 1) : Double.compare(meters, other.meters);
        }
    }

    /** One row, which compares as in the answer. */
    private record Ranked(double rank, int rest, Pile row, Name name) implements Comparable<Ranked> {
        @Override
        public int compareTo(Ranked other) {
            if (rank != other.rank) {
                return rank < other.rank ? -1 : 1;
            }
            return rest != other.rest
                    ? Integer.compare(rest, other.rest)
                    : row == other.row ? 0 : row.compareTo(other.row);
        }
    }

    private record Name(Layer layer, Block block, int row) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Name name
                    && layer.name.equals(name.layer.name)
                    && block.hasSameId(row, name.block, name.row);
        }

        @Override
        public int hashCode() {
            return Long.hashCode(block.idHash(row) + layer.idHashOffset);
        }
    }

    private final Vicinity area;
    private final Circle circle;
    private final Corridor.@Nullable Gauge gauge;
    private final @Nullable Order order;
    private final long[] sketchName;
    private final int nameHash;
    private final Sieve sieve;
    private final Selection selection;
    private final Collection<String> layerNames;
    private final int limit;
    private final Hits hits;
    private final SpanSet answered;

    private final PriorityQueue<Unread> queue = new PriorityQueue<>(64);
    private final TreeSet<Ranked> best = new TreeSet<>();

    /** The Nth of those, once there are so many. */
    private @Nullable Ranked last;

    /** Those by name, from when a name may have come twice. */
    private @Nullable Map<Name, Ranked> named;

    private @Nullable GroundIndex firstIndex;
    private int work;

    RankedSearch(Search search, Vicinity area, Kernels kernels, Hits hits, SpanSet answered) {
        this.area = area;
        this.circle = area.circle();
        this.gauge = area instanceof ClippedCircle clipped && clipped.shape() instanceof Corridor along
                ? along.gauge()
                : null;
        this.order = search.order();
        this.sketchName = order == null ? new long[0] : Sketches.name(order.entry(), 0);
        this.nameHash = order == null ? 0 : Attributes.nameHash(order.entry(), 0);
        this.sieve = Sieve.of(area, kernels);
        this.selection = Selection.of(search, kernels);
        this.layerNames = search.layers();
        this.limit = search.limit();
        this.hits = hits;
        this.answered = answered;
    }

    /** Returns false if the page's work ran out first. It also stops at the first absent keys in the area. */
    boolean run(Survey survey, List<Span> covering) {
        boolean whole = openAll(survey, covering);
        drain();
        for (Ranked ranked : best) {
            hits.rows[ranked.row.hit] |= ranked.row.rows;
        }
        hits.weigh();
        return whole;
    }

    boolean gaveUp() {
        return work() > MAX_BATCH_WORK;
    }

    private long work() {
        return work + selection.work() + (gauge == null ? 0 : gauge.edgesMeasured() / CorridorSieve.EDGES_PER_WORK);
    }

    private boolean openAll(Survey survey, List<Span> covering) {
        long rows = 0;
        for (Span covered : covering) {
            for (Ground.Part part = survey.next(covered); part != null; part = survey.next(covered)) {
                if (rows >= BATCH_ROWS) {
                    drain();
                    rows = 0;
                }
                if (work() >= MAX_WORK) {
                    return false;
                }
                GroundIndex index = part.index();
                if (index != null) {
                    for (Layer layer : part.layers(layerNames)) {
                        open(new Source(index, layer, part.span()), layer.root, index.straddles(part.span()), false);
                        rows += layer.root.count();
                    }
                } else if (survey.mayHold(part.span(), area)) {
                    survey.stoppedAt(part.span(), area);
                    return true;
                }
                answered.add(part.span());
            }
        }
        return true;
    }

    private void drain() {
        for (Unread next = queue.poll();
                next != null && !isBeaten(next.rank, next.meters) && !gaveUp();
                next = queue.poll()) {
            if (isLaterInPile(next) || selection.rulesOut(next.parent, next.slot)) {
                continue;
            }
            Node child = next.parent.children[next.slot];
            if (child instanceof Branch branch) {
                open(next.source, branch, next.straddles, next.inside);
            } else if (next.rows == 0) {
                read(next, (Block) child);
            } else {
                take(next, next.hit, next.rows & mayBeatLast((Block) child));
            }
        }
        queue.clear();
    }

    private boolean isBeaten(double rank, double meters) {
        return last != null
                && (rank > last.rank || (rank == last.rank && meters > last.row.meters && !Order.isRounded(rank)));
    }

    /** Rows on one position and of one rank go by their keys. */
    private boolean isLaterInPile(Unread child) {
        return last != null
                && child.rank == last.rank
                && child.meters == last.row.meters
                && !Order.isRounded(child.rank)
                && last.row.key().isBefore(child.parent.key(child.slot));
    }

    private void open(Source source, Branch branch, boolean straddles, boolean inside) {
        work++;
        Prefetch.branch(branch);
        long wanted = straddles ? source.entries(branch) : RowSets.first(branch.size);
        long straddling = straddles ? Long.lowestOneBit(wanted) | Long.highestOneBit(wanted) : 0;
        long met = inside ? wanted : sieve.notMissed(branch.boxes, wanted);
        if (order != null) {
            fetchSummaries(branch, met);
        }
        for (; met != 0; met &= met - 1) {
            int slot = Long.numberOfTrailingZeros(met);
            double rank = order == null ? 0 : Summaries.leastRank(branch.children[slot].summary, nameHash, order);
            if (order == null || !isBeaten(rank, 0)) {
                Corridor.Offset least = leastOffset(branch.boxes, slot);
                rank = order == null ? least.alongMeters() : rank;
                if (!isBeaten(rank, least.distanceMeters())) {
                    queue.add(new Unread(
                            rank,
                            least.distanceMeters(),
                            source,
                            branch,
                            slot,
                            RowSets.has(straddling, slot),
                            inside || sieve.holds(branch.boxes, slot),
                            0,
                            0));
                }
            }
        }
    }

    private static void fetchSummaries(Branch branch, long slots) {
        Prefetch.objects(branch.children, slots);
        int sum = 0;
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            long[] summary = branch.children[Long.numberOfTrailingZeros(rest)].summary;
            sum += summary == null ? 0 : summary.length;
        }
        Prefetch.keep(sum);
    }

    /** Exact for a box that is a point. */
    private Corridor.Offset leastOffset(double[] boxes, int slot) {
        double south = Boxes.south(boxes, slot);
        double west = Boxes.west(boxes, slot);
        if (Boxes.isPoint(boxes, slot)) {
            return offsetOf(south, west);
        }
        return gauge != null
                ? CorridorSieve.at(gauge, boxes, slot).least()
                : new Corridor.Offset(
                        circle.minDistanceMeters(south, west, Boxes.north(boxes, slot), Boxes.east(boxes, slot)), 0);
    }

    private Corridor.Offset offsetOf(double lat, double lon) {
        return gauge != null ? gauge.offsetOf(lat, lon) : new Corridor.Offset(circle.distanceMeters(lat, lon), 0);
    }

    private void read(Unread at, Block block) {
        Layer layer = at.source.layer();
        long rows = at.straddles ? at.source.entries(block) : RowSets.first(block.size);
        rows = selection.select(layer, at.parent, at.slot, rows & mayBeatLast(block));
        work += at.inside ? Block.FILTER_WORK : sieve.work();
        if (!at.inside && rows != 0) {
            rows = sieve.select(at.parent, at.slot, rows);
        }
        if (rows == 0) {
            return;
        }
        noteRepeats(at.source.index());
        hits.append(layer, block);
        take(at, hits.size - 1, rows);
    }

    /** Offers the rows that look best. The others wait for their turn, which for most never comes. */
    private void take(Unread at, int hit, long rows) {
        long next = seemBest(hits.blocks[hit], rows);
        double rank = Order.LAST;
        for (long rest = next; rest != 0; rest &= rest - 1) {
            rank = offer(hit, Long.numberOfTrailingZeros(rest));
        }
        if (rows != next) {
            queue.add(new Unread(
                    Math.nextUp(rank), at.meters, at.source, at.parent, at.slot, false, true, hit, rows ^ next));
        }
    }

    /** The rows whose codes are no worse than that of the Nth. */
    private long mayBeatLast(Block block) {
        if (order == null || last == null || last.rank == Order.LAST) {
            return -1;
        }
        long[] sketch = block.sketch;
        int column = Sketches.find(sketch, sketchName);
        if (sketch == null || column < 0) {
            return sketch != null && Sketches.isFull(sketch) ? -1 : 0;
        }
        int code = Sketches.code(order.signed(last.rank));
        return sketch[column + Sketches.NUMBERS]
                & (order.isDescending()
                        ? Sketches.above(sketch, column, code - 1)
                        : ~Sketches.above(sketch, column, code));
    }

    /** Some of these rows, and at least one. Each has a lesser rank than any of the others. */
    private long seemBest(Block block, long rows) {
        long[] sketch = block.sketch;
        int column = order == null ? -1 : Sketches.find(sketch, sketchName);
        long numbers = sketch == null || column < 0 ? 0 : rows & sketch[column + Sketches.NUMBERS];
        return numbers == 0
                ? rows
                : Sketches.extreme(
                        requireNonNull(sketch),
                        column,
                        numbers,
                        requireNonNull(order).isDescending());
    }

    private void noteRepeats(GroundIndex index) {
        firstIndex = firstIndex == null ? index : firstIndex;
        if (named == null && (index != firstIndex || index.mayRepeat())) {
            named = new HashMap<>();
            for (Ranked ranked : best) {
                named.put(ranked.name, ranked);
            }
        }
    }

    /** Returns its rank by the field. */
    private double offer(int hit, int row) {
        Block block = hits.blocks[hit];
        double rank = Order.LAST;
        int rest = 0;
        byte[] attributes = block.attributes;
        if (order != null && attributes != null) {
            int at = order.find(
                    attributes,
                    AttributeColumn.start(attributes, block.size, row),
                    AttributeColumn.start(attributes, block.size, row + 1));
            rank = order.rank(attributes, at);
            rest = order.rest(attributes, at);
        }
        if (order != null && isBeaten(rank, 0)) {
            return rank;
        }
        Corridor.Offset offset = offsetOf(block.lat(row), block.lon(row));
        Ranked ranked = new Ranked(
                order == null ? offset.alongMeters() : rank,
                rest,
                new Pile(hits, hit, 1L << row, offset.distanceMeters()),
                new Name(hits.layers[hit], block, row));
        if (last == null || ranked.compareTo(last) < 0) {
            keep(ranked);
        }
        return rank;
    }

    /** Each name by its best copy. */
    private void keep(Ranked ranked) {
        Ranked twin = named == null ? null : named.putIfAbsent(ranked.name, ranked);
        if (twin != null && twin.compareTo(ranked) < 0) {
            return;
        }
        best.add(ranked);
        if (twin != null) {
            best.remove(twin);
            requireNonNull(named).put(ranked.name, ranked);
        } else if (best.size() > limit) {
            Ranked dropped = best.removeLast();
            if (named != null) {
                named.remove(dropped.name);
            }
        }
        last = best.size() == limit ? best.last() : null;
    }
}
